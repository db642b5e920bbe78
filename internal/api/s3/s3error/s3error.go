// Package s3error has S3's error codes. Only the message of such an error is sent to clients, since any
// other error may name a file id.
package s3error

import (
	"fmt"
	"net/http"
)

// Code is a kind of error. It is a target for errors.Is.
type Code struct {
	Name   string
	Status int
}

// The codes that Smalti returns.
var (
	AccessDenied                      = Code{"AccessDenied", http.StatusForbidden}
	AccessForbidden                   = Code{"AccessForbidden", http.StatusForbidden}
	AuthorizationHeaderMalformed      = Code{"AuthorizationHeaderMalformed", http.StatusBadRequest}
	AuthorizationQueryParametersError = Code{"AuthorizationQueryParametersError", http.StatusBadRequest}
	BadDigest                         = Code{"BadDigest", http.StatusBadRequest}
	BadRequest                        = Code{"BadRequest", http.StatusBadRequest}
	BucketNotEmpty                    = Code{"BucketNotEmpty", http.StatusConflict}
	ContentSHA256Mismatch             = Code{"XAmzContentSHA256Mismatch", http.StatusBadRequest}
	EntityTooLarge                    = Code{"EntityTooLarge", http.StatusBadRequest}
	EntityTooSmall                    = Code{"EntityTooSmall", http.StatusBadRequest}
	IncompleteBody                    = Code{"IncompleteBody", http.StatusBadRequest}
	InsufficientStorage               = Code{"InsufficientStorage", http.StatusInsufficientStorage}
	InternalError                     = Code{"InternalError", http.StatusInternalServerError}
	InvalidAccessKeyID                = Code{"InvalidAccessKeyId", http.StatusForbidden}
	InvalidArgument                   = Code{"InvalidArgument", http.StatusBadRequest}
	InvalidBucketName                 = Code{"InvalidBucketName", http.StatusBadRequest}
	InvalidDigest                     = Code{"InvalidDigest", http.StatusBadRequest}
	InvalidLocationConstraint         = Code{"InvalidLocationConstraint", http.StatusBadRequest}
	InvalidPart                       = Code{"InvalidPart", http.StatusBadRequest}
	InvalidPartOrder                  = Code{"InvalidPartOrder", http.StatusBadRequest}
	InvalidPolicyDocument             = Code{"InvalidPolicyDocument", http.StatusBadRequest}
	InvalidRange                      = Code{"InvalidRange", http.StatusRequestedRangeNotSatisfiable}
	InvalidRequest                    = Code{"InvalidRequest", http.StatusBadRequest}
	InvalidTag                        = Code{"InvalidTag", http.StatusBadRequest}
	InvalidURI                        = Code{"InvalidURI", http.StatusBadRequest}
	KeyTooLong                        = Code{"KeyTooLongError", http.StatusBadRequest}
	MalformedPOSTRequest              = Code{"MalformedPOSTRequest", http.StatusBadRequest}
	MalformedTrailer                  = Code{"MalformedTrailerError", http.StatusBadRequest}
	MalformedXML                      = Code{"MalformedXML", http.StatusBadRequest}
	MaxMessageLengthExceeded          = Code{"MaxMessageLengthExceeded", http.StatusBadRequest}
	MaxPostPreDataLengthExceeded      = Code{"MaxPostPreDataLengthExceededError", http.StatusBadRequest}
	MetadataTooLarge                  = Code{"MetadataTooLarge", http.StatusBadRequest}
	MethodNotAllowed                  = Code{"MethodNotAllowed", http.StatusMethodNotAllowed}
	MissingContentLength              = Code{"MissingContentLength", http.StatusLengthRequired}
	NoSuchBucket                      = Code{"NoSuchBucket", http.StatusNotFound}
	NoSuchCORSConfiguration           = Code{"NoSuchCORSConfiguration", http.StatusNotFound}
	NoSuchKey                         = Code{"NoSuchKey", http.StatusNotFound}
	NoSuchLifecycleConfiguration      = Code{"NoSuchLifecycleConfiguration", http.StatusNotFound}
	NoSuchTagSet                      = Code{"NoSuchTagSet", http.StatusNotFound}
	NoSuchUpload                      = Code{"NoSuchUpload", http.StatusNotFound}
	NotImplemented                    = Code{"NotImplemented", http.StatusNotImplemented}
	PreconditionFailed                = Code{"PreconditionFailed", http.StatusPreconditionFailed}
	RequestTimeTooSkewed              = Code{"RequestTimeTooSkewed", http.StatusForbidden}
	RequestTimeout                    = Code{"RequestTimeout", http.StatusBadRequest}
	ServiceUnavailable                = Code{"ServiceUnavailable", http.StatusServiceUnavailable}
	SignatureDoesNotMatch             = Code{"SignatureDoesNotMatch", http.StatusForbidden}
	SlowDown                          = Code{"SlowDown", http.StatusServiceUnavailable}
	UnsupportedArgument               = Code{"UnsupportedArgument", http.StatusBadRequest}
)

func (c Code) Error() string { return c.Name }

// Errorf returns an *Error with this code.
func (c Code) Errorf(format string, arguments ...any) error {
	return &Error{Code: c, Message: fmt.Sprintf(format, arguments...)}
}

// Error is an error that a client may see.
type Error struct {
	Code    Code
	Message string
}

func (e *Error) Error() string { return e.Code.Name + ": " + e.Message }
func (e *Error) Unwrap() error { return e.Code }
