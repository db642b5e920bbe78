package rpc

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
)

// Code classifies an error. Its value is the HTTP status that reports it.
type Code uint16

// The codes. After Unavailable, Overloaded, Misdirected or Internal, the same request may
// succeed at another node.
const (
	InvalidArgument  Code = http.StatusBadRequest
	Unauthenticated  Code = http.StatusUnauthorized
	PermissionDenied Code = http.StatusForbidden
	NotFound         Code = http.StatusNotFound
	Conflict         Code = http.StatusConflict
	Gone             Code = http.StatusGone
	TooLarge         Code = http.StatusRequestEntityTooLarge
	Misdirected      Code = http.StatusMisdirectedRequest
	Internal         Code = http.StatusInternalServerError
	Unimplemented    Code = http.StatusNotImplemented
	Unavailable      Code = http.StatusServiceUnavailable
	NoSpace          Code = http.StatusInsufficientStorage

	// Sealed means that a file id can no longer be uploaded to, and that the
	// client assigns a new one. HTTP reports it as Unavailable.
	Sealed Code = 1000
	// Overloaded means that a node refused a request for lack of capacity. It is sent as
	// Unavailable, with a text that starts with overloadedPrefix, which every release understands.
	Overloaded Code = 1001
)

// SealedMarker is in the text of every Sealed error. Over HTTP, only it tells Sealed from Unavailable.
const SealedMarker = "assign a new file id"

// DeletedMarker ends the text of a NotFound error only if a committed delete is its cause.
const DeletedMarker = "the file is deleted"

// ImportableMarker is in the text of a NotFound error if the file is not known to be deleted, and the import of its volume is not finished.
const ImportableMarker = "an import may still bring the file"

const overloadedPrefix = "overloaded: "

// HTTPStatus returns the status that reports c.
func (c Code) HTTPStatus() int {
	if c == Sealed || c == Overloaded {
		return int(Unavailable)
	}
	return int(c)
}

// IsNodeSpecific reports whether another node may answer the request differently.
func (c Code) IsNodeSpecific() bool {
	return c == Unavailable || c == Overloaded || c == Misdirected || c == Internal
}

// Error is an error whose code and text cross the wire.
type Error struct {
	Code  Code
	cause error
}

// Errorf returns an *Error with a cause that is formatted by fmt.Errorf.
func Errorf(code Code, format string, arguments ...any) error {
	return &Error{Code: code, cause: fmt.Errorf(format, arguments...)}
}

func (e *Error) Error() string { return e.cause.Error() }
func (e *Error) Unwrap() error { return e.cause }

// encodeError returns the tag and the payload of the frame that reports err.
func encodeError(err error) (tag uint16, text Bytes) {
	if code := CodeOf(err); code != Overloaded {
		return uint16(code), Bytes(err.Error())
	}
	return uint16(Unavailable), Bytes(overloadedPrefix + strings.TrimPrefix(err.Error(), overloadedPrefix))
}

// decodeError returns the error that a node reported with code and text.
func decodeError(code Code, text string) error {
	if code == Unavailable && strings.HasPrefix(text, overloadedPrefix) {
		code = Overloaded
	}
	return &Error{Code: code, cause: errors.New(text)}
}

// CodeOf returns the code of the first *Error in err's tree. Without one, it
// returns 0 for nil, Unavailable for an ended context or an exhausted memory limit, and otherwise Internal.
func CodeOf(err error) Code {
	if err == nil {
		return 0
	}
	if coded, found := errors.AsType[*Error](err); found {
		return coded.Code
	}
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) || errors.Is(err, bufferpool.ErrExhausted) {
		return Unavailable
	}
	return Internal
}
