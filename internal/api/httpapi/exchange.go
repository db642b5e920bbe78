package httpapi

import (
	"encoding/json"
	"net/http"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// ExchangeJSON sends request to a node, with token if that is not empty, and decodes a successful reply into
// result. The rpc.Code of its error is the reply's status, or Unavailable if there is no complete reply.
func ExchangeJSON(client *http.Client, request *http.Request, token string, result any) error {
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := client.Do(request)
	if err != nil {
		return rpc.Errorf(rpc.Unavailable, "%w", err)
	}
	defer response.Body.Close()
	if response.StatusCode < http.StatusMultipleChoices {
		if err := json.NewDecoder(response.Body).Decode(result); err != nil {
			return rpc.Errorf(rpc.Unavailable, "decode the reply of %s: %w", request.Host, err)
		}
		return nil
	}
	cause := rpc.DecodeHTTPError(response)
	code := rpc.CodeOf(cause)
	if code == rpc.Misdirected {
		code = rpc.Unavailable // The node no longer has the replica, which the caller's client cannot act on.
	}
	return rpc.Errorf(code, "%s: %v", request.Host, cause)
}
