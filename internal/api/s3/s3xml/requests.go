package s3xml

import (
	"bufio"
	"cmp"
	"encoding/hex"
	"errors"
	"io"
	"strings"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/api/s3/checksum"
	"github.com/mosaic-lens/smalti/internal/api/s3/objects"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

const (
	// NullVersionID is the version id of every object.
	NullVersionID = "null"
	// completionRootName stands for any name, since SDKs have sent several.
	completionRootName = "CompleteMultipartUpload"
	// checksumPrefix precedes the name of an algorithm in that of an element.
	checksumPrefix = "Checksum"
)

// CheckVersionID accepts an empty id and NullVersionID.
func CheckVersionID(id string) error {
	if id != "" && id != NullVersionID {
		return s3error.NotImplemented.Errorf("versioning is not implemented: the version id is %.100q, expected %s", id, NullVersionID)
	}
	return nil
}

// UnquoteETag returns the form that a schema.Condition has. That is empty only if etag is.
func UnquoteETag(etag string) string { return cmp.Or(strings.Trim(etag, `"`), etag) }

// ParseIfMatch returns Condition.IfMatch for a header or an element that is present. An empty etag matches
// no object, whereas an empty Condition.IfMatch is no condition.
func ParseIfMatch(etag string) string { return cmp.Or(UnquoteETag(etag), `""`) }

// DecodeLocationConstraint decodes a CreateBucketConfiguration, or an empty body.
func DecodeLocationConstraint(source io.Reader) (string, error) {
	buffered := bufio.NewReader(source)
	if _, err := buffered.Peek(1); errors.Is(err, io.EOF) {
		return "", nil
	}
	return decodeDocument(buffered, "CreateBucketConfiguration", func(root *element) string {
		if e := root.getChild("Tags"); e != nil && len(e.children) > 0 { // After this code, Terraform sets the tags separately.
			root.recordError(s3error.UnsupportedArgument, "CreateBucket does not support Tags: set them with PutBucketTagging")
		}
		for _, name := range []string{"Location", "Bucket"} {
			if e := root.getChild(name); e != nil && len(e.children) > 0 {
				root.recordError(s3error.NotImplemented, "the element %s of CreateBucketConfiguration is not implemented", name)
			}
		}
		return root.getChild("LocationConstraint").getToken()
	})
}

// DeleteRequest is the body of DeleteObjects.
type DeleteRequest struct {
	IsQuiet   bool
	Deletions []*objects.Deletion
	// VersionIDs has one element for each deletion.
	VersionIDs []string
}

// DecodeDelete sets the error of each deletion that has a version id other than NullVersionID.
func DecodeDelete(source io.Reader) (DeleteRequest, error) {
	return decodeDocument(source, "Delete", func(root *element) DeleteRequest {
		request := DeleteRequest{IsQuiet: root.getChild("Quiet").getBoolean()}
		for _, e := range root.listBoundedChildren("Object", schema.MaxItemCount) {
			versionID := e.getChild("VersionId").getToken()
			deletion := &objects.Deletion{Key: e.getRequiredChild("Key").getText(), Condition: readCondition(e), Err: CheckVersionID(versionID)}
			request.Deletions, request.VersionIDs = append(request.Deletions, deletion), append(request.VersionIDs, versionID)
		}
		return request
	})
}

func readCondition(e *element) *schema.Condition {
	condition := &schema.Condition{}
	if etag := e.getChild("ETag"); etag != nil {
		condition.IfMatch = ParseIfMatch(etag.getToken())
	}
	if size := e.getChild("Size"); size != nil {
		condition.Size = new(size.getNumber(63))
	}
	if timeElement := e.getChild("LastModifiedTime"); timeElement != nil {
		modifyTime, err := httpapi.ParseDate(timeElement.getToken())
		if err != nil {
			e.recordError(s3error.MalformedXML, "LastModifiedTime is %.100q, expected an HTTP date", timeElement.text)
		}
		condition.ModifyTimeSeconds = new(modifyTime.Unix())
	}
	return condition
}

// DecodeCompletion returns the parts of a CompleteMultipartUpload. Of parts with the same number, the last one counts.
func DecodeCompletion(source io.Reader) ([]objects.ListedPart, error) {
	return decodeDocument(source, completionRootName, func(root *element) (parts []objects.ListedPart) {
		for _, e := range root.listBoundedChildren("Part", schema.MaxPartNumber) {
			part := readListedPart(e)
			if last := len(parts) - 1; last >= 0 && part.Number == parts[last].Number {
				parts = parts[:last]
			} else if last >= 0 && part.Number < parts[last].Number {
				e.recordError(s3error.InvalidPartOrder, "part %d follows part %d, expected ascending order", part.Number, parts[last].Number)
			}
			parts = append(parts, part)
		}
		return parts
	})
}

func readListedPart(e *element) objects.ListedPart {
	part := objects.ListedPart{Number: uint32(e.getRequiredChild("PartNumber").getNumber(31))}
	if md5, err := hex.DecodeString(UnquoteETag(e.getRequiredChild("ETag").getToken())); err == nil {
		part.MD5 = md5 // A malformed ETag matches no part.
	}
	for _, child := range e.children {
		name, isChecksum := strings.CutPrefix(child.name, checksumPrefix)
		if !isChecksum {
			continue
		}
		algorithm, _ := checksum.ParseAlgorithm(name) // finishDecoding reports an unknown one.
		if child.isKnown = algorithm != schema.Checksum_NONE; child.getToken() == "" {
			continue
		} else if part.Checksum.Value != "" {
			e.recordError(s3error.InvalidRequest, "part %d has more than one checksum", part.Number)
		}
		part.Checksum = checksum.Declared{Algorithm: algorithm, Value: child.getToken()}
	}
	return part
}
