package cluster

import (
	"io"
	"maps"
	"net/http"
	"strings"
)

// SendRequest returns the status and the body of the response, or 0 and the text of a transport error. header may be nil.
func SendRequest(method, url string, header http.Header, body string) (status int, content string) {
	request, err := http.NewRequest(method, url, strings.NewReader(body))
	if err != nil {
		return 0, err.Error()
	}
	maps.Copy(request.Header, header)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	received, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(received)
}
