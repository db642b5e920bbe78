// Package httpapi holds the parts of the HTTP API that metadata nodes and volume servers share.
package httpapi

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// StallTimeout is how long a client may make no progress on a request body or a response.
const StallTimeout = 30 * time.Second

// Header values are shared between replies to avoid an allocation each. They are never modified.
var (
	jsonContentType = []string{"application/json"}
	noStore         = []string{"no-store"}
	noSniff         = []string{"nosniff"}
)

// WriteJSON replies with value as JSON, indented if the request has SeaweedFS's parameter pretty.
func WriteJSON(w http.ResponseWriter, r *http.Request, status int, value any) {
	body, err := json.Marshal(value)
	if IsPretty(r) {
		body, err = json.MarshalIndent(value, "", "  ")
	}
	if err != nil {
		WriteError(w, rpc.Errorf(rpc.Internal, "encode reply: %v", err))
		return
	}
	WriteEncodedJSON(w, status, append(body, '\n'))
}

// IsPretty reports whether the request asks for indented JSON.
func IsPretty(r *http.Request) bool {
	return strings.Contains(r.URL.RawQuery, "pretty") && r.URL.Query().Get("pretty") != ""
}

// WriteEncodedJSON replies with a body that a hot path has encoded itself. It does not retain body.
func WriteEncodedJSON(w http.ResponseWriter, status int, body []byte) {
	header := w.Header()
	header["Content-Type"] = jsonContentType
	header["Cache-Control"] = noStore
	header["X-Content-Type-Options"] = noSniff
	header["Content-Length"] = []string{strconv.Itoa(len(body))}
	w.WriteHeader(status)
	_, _ = w.Write(body) // A failed write means that the client is gone.
}

// WriteError replies with the status that err's rpc.Code maps to.
func WriteError(w http.ResponseWriter, err error) {
	code := rpc.CodeOf(err)
	if code == rpc.Unavailable && errors.Is(err, bufferpool.ErrExhausted) {
		code = rpc.Overloaded
	}
	writeErrorReply(w, code, err.Error())
}

// WriteErrorStatus replies with an error whose status has no rpc.Code, such as 405 or 416.
func WriteErrorStatus(w http.ResponseWriter, status int, message string) {
	writeErrorReply(w, rpc.Code(status), message)
}

// writeErrorReply removes headers that described the content which the error replaces.
func writeErrorReply(w http.ResponseWriter, code rpc.Code, message string) {
	header, status := w.Header(), code.HTTPStatus()
	for _, name := range []string{"Etag", "Last-Modified", "Content-Disposition", "Content-Encoding"} {
		delete(header, name)
	}
	switch status {
	case http.StatusServiceUnavailable:
		header.Set("Retry-After", "1")
	case http.StatusUnauthorized:
		header.Set("WWW-Authenticate", "Bearer")
	}
	body, _ := json.Marshal(rpc.NewErrorReply(code, message)) // A struct of strings always encodes.
	WriteEncodedJSON(w, status, append(body, '\n'))
}

// RequireMethod reports whether the request has one of the methods. If not, it replies with 405.
func RequireMethod(w http.ResponseWriter, r *http.Request, methods ...string) bool {
	if slices.Contains(methods, r.Method) {
		return true
	}
	allowed := strings.Join(methods, ", ")
	w.Header().Set("Allow", allowed)
	WriteErrorStatus(w, http.StatusMethodNotAllowed, "method "+r.Method+" is not allowed: use "+allowed)
	return false
}

// GetScheme returns the URL scheme of the request. All nodes of a cluster use the same scheme.
func GetScheme(r *http.Request) string {
	if r.TLS != nil {
		return "https"
	}
	return "http"
}
