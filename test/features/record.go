// Package features loads a cluster through collections, S3, tus and revocable credentials, records
// each request with its response, and checks the record against the promises of those features.
// It uses only HTTP and the binary. docs/testing.md maps each promise to its check.
package features

import (
	"fmt"
	"net/http"
	"time"
)

// Kind is the operation of an event. It determines the meaning of Event.Subject.
type Kind string

// The kinds whose subject is a file id.
const (
	Assign Kind = "assign"
	Upload Kind = "upload"
	Read   Kind = "read"
	Delete Kind = "delete"
	// Expire is no request: the file's ttl ends between Start and End.
	Expire Kind = "expiry"
	// ListFile has the status 200 if `smalti ls` printed the file, and otherwise 404.
	ListFile Kind = "ls"
	// FindBytes is a file whose bytes are on a disk. The status had reported all deletes before Start as erased.
	FindBytes Kind = "bytes on a disk"
)

// The kinds whose subject is a prefix of S3 keys.
const (
	PutObject      Kind = "S3 put"
	GetObject      Kind = "S3 get"
	DeleteObject   Kind = "S3 delete"
	ListObjects    Kind = "S3 listing"
	UploadPart     Kind = "S3 part"
	CompleteUpload Kind = "S3 completion"
	AbortUpload    Kind = "S3 abort"
)

// The kinds whose subject is the path of a tus upload.
const (
	CreateResumable    Kind = "tus creation"
	PatchResumable     Kind = "tus patch"
	DescribeResumable  Kind = "tus head"
	TerminateResumable Kind = "tus termination"
)

// The kinds whose subject is the name of a credential.
const (
	// Revoke invalidates a credential between Start and End.
	Revoke Kind = "revocation"
	// Authenticate is a request that is permitted exactly while its credential is valid.
	Authenticate Kind = "access"
)

// The kinds whose subject is a description.
const (
	// RequireService is the last attempt of an operation that was repeated until serviceTimeout.
	RequireService Kind = "required service"
	// CountLeaks has in Size the number of files or objects that must not exist.
	CountLeaks Kind = "leak count"
	// Outage is a period in which the cluster need not serve.
	Outage Kind = "outage"
)

// namesPerPrefix is the number of keys that one listing covers.
const namesPerPrefix = 3

// objectETags has the ETag of each key of a prefix, or "" if it has no object.
type objectETags [namesPerPrefix]string

// Event is a request and its response. All times come from one monotonic clock.
type Event struct {
	Kind Kind
	// Variant divides the events of a kind in the counts of a report.
	Variant    string
	Subject    string
	Start, End time.Duration
	Node       string
	// Status is 0 if no complete response arrived.
	Status int
	// Digest is the MD5 of the content that was sent or received.
	Digest string

	NameIndex int
	// ETag is the one that a write creates, or that a read returned.
	ETag string
	// Condition is an ETag for If-Match, or "*" for If-None-Match.
	Condition   string
	UploadID    string
	ListedETags objectETags

	// Offset is the Upload-Offset of a tus response, and Size the end of the bytes that a PATCH sent.
	Offset, Size int
	FileID       string
	// Detail is the transport error, or the body of an error response.
	Detail string
}

func (e Event) isSuccess() bool {
	return e.Status >= http.StatusOK && e.Status < http.StatusMultipleChoices
}

// isIndefinite reports whether a write may take effect at any later time, or never.
func (e Event) isIndefinite() bool {
	return e.Status == 0 || e.Status >= http.StatusInternalServerError
}

func (e Event) isDenied() bool {
	return e.Status == http.StatusUnauthorized || e.Status == http.StatusForbidden
}

func (e Event) getLabel() string {
	if e.Variant == "" {
		return string(e.Kind)
	}
	return string(e.Kind) + ", " + e.Variant
}

func (e Event) String() string {
	text := fmt.Sprintf("[%.4f, %.4f] %s %s at %s: %d", e.Start.Seconds(), e.End.Seconds(), e.getLabel(), e.Subject, e.Node, e.Status)
	switch e.Kind {
	case ListObjects:
		text += fmt.Sprintf(" %q", e.ListedETags)
	case PutObject, GetObject, DeleteObject, UploadPart, CompleteUpload, AbortUpload:
		text += fmt.Sprintf(" name=%d etag=%s condition=%s upload=%.12s", e.NameIndex, e.ETag, e.Condition, e.UploadID)
	case PatchResumable, DescribeResumable, CountLeaks:
		text += fmt.Sprintf(" offset=%d size=%d file=%s", e.Offset, e.Size, e.FileID)
	default:
	}
	return fmt.Sprintf("%s %.8s %s", text, e.Digest, e.Detail)
}
