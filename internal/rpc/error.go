package rpc

import (
	"context"
	"errors"
	"fmt"
	"net/http"
)

// Code classifies an error. Its value is the HTTP status that reports it.
type Code uint16

// The codes. After Unavailable, Misdirected or Internal, the same request may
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
)

// SealedMarker is in the text of every Sealed error. Over HTTP, only it tells Sealed from Unavailable.
const SealedMarker = "assign a new file id"

// HTTPStatus returns the status that reports c.
func (c Code) HTTPStatus() int {
	if c == Sealed {
		return int(Unavailable)
	}
	return int(c)
}

// IsNodeSpecific reports whether another node may answer the request differently.
func (c Code) IsNodeSpecific() bool { return c == Unavailable || c == Misdirected || c == Internal }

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

// CodeOf returns the code of the first *Error in err's tree. Without one, it
// returns 0 for nil, Unavailable for an ended context, and otherwise Internal.
func CodeOf(err error) Code {
	if err == nil {
		return 0
	}
	if coded, found := errors.AsType[*Error](err); found {
		return coded.Code
	}
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return Unavailable
	}
	return Internal
}
