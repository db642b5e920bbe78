package rpc

import (
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"strings"
)

const maxErrorReplySize = 64 << 10

// ErrorReply is the body of every HTTP error.
type ErrorReply struct {
	Error string `json:"error"`
	// Code is stable between releases, unlike Error.
	Code string `json:"code"`
}

// codeNames also has the HTTP statuses that no procedure returns.
var codeNames = map[Code]string{
	InvalidArgument:  "invalid_argument",
	Unauthenticated:  "unauthenticated",
	PermissionDenied: "permission_denied",
	NotFound:         "not_found",
	Conflict:         "conflict",
	Gone:             "deleted",
	TooLarge:         "too_large",
	Misdirected:      "misdirected",
	Internal:         "internal",
	Unimplemented:    "unimplemented",
	Unavailable:      "unavailable",
	NoSpace:          "no_space",
	Sealed:           "sealed",
	Overloaded:       "overloaded",

	http.StatusMethodNotAllowed:             "method_not_allowed",
	http.StatusRequestTimeout:               "request_timeout",
	http.StatusPreconditionFailed:           "precondition_failed",
	http.StatusRequestedRangeNotSatisfiable: "invalid_range",
	http.StatusExpectationFailed:            "unimplemented",
	http.StatusRequestHeaderFieldsTooLarge:  "too_large",
	http.StatusHTTPVersionNotSupported:      "unimplemented",
}

// NewErrorReply returns the body that reports an error.
func NewErrorReply(code Code, message string) ErrorReply {
	return ErrorReply{Error: message, Code: cmp.Or(codeNames[code], codeNames[Internal])}
}

// DecodeHTTPError returns the error that a node reported in response. A redirect is Misdirected.
func DecodeHTTPError(response *http.Response) error {
	reply := ErrorReply{Error: response.Status}
	_ = json.NewDecoder(io.LimitReader(response.Body, maxErrorReplySize)).Decode(&reply) // Another server's body leaves the status.
	code := Code(response.StatusCode)
	switch {
	case response.StatusCode < http.StatusBadRequest:
		code = Misdirected
	case code == Unavailable && strings.Contains(reply.Error, SealedMarker):
		code = Sealed
	}
	return decodeError(code, reply.Error)
}
