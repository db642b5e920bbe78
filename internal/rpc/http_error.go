package rpc

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
)

const maxErrorReplySize = 64 << 10

// ErrorReply is the body of every HTTP error.
type ErrorReply struct {
	Error string `json:"error"`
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
