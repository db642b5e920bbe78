package simulation

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"time"

	"github.com/mosaic-lens/smalti/client"
)

// goClientRoute stands for the Go client where a route is expected. Any other route is an HTTP address.
const goClientRoute = "the Go client"

// drawRoute returns the Go client, the gateway, or a volume server, which is mostly a replica of f.
func (s *simulation) drawRoute(f *file) string {
	server := drawElement(s, s.listMachines(volumeRole)).address
	if locations := f.assignment.Locations; len(locations) > 0 && !s.drawOneIn(4) {
		server = drawElement(s, locations).Address
	}
	return drawElement(s, []string{goClientRoute, gatewayAddress, server, server, server})
}

// sendHTTP sends a request to a.route, follows one redirect, and sets the status and the error of a.
func (s *simulation) sendHTTP(a *answer, method, path string, body []byte) (reply []byte) {
	s.runUnlocked(func() {
		var location string
		a.status, reply, location = s.exchangeHTTP(method, "http://"+a.route+"/"+path, a.header, body)
		if a.status == http.StatusTemporaryRedirect {
			a.status, reply, _ = s.exchangeHTTP(method, location, a.header, body)
		}
	})
	if !a.isSuccess() {
		var failure struct{ Error string }
		_ = json.Unmarshal(reply, &failure) // A transport error is not JSON.
		a.errorText = cmp.Or(failure.Error, string(reply))
	}
	return reply
}

// exchangeHTTP must run unlocked. After a transport error, it returns the status 0 and the error's text.
func (s *simulation) exchangeHTTP(method, url string, header http.Header, body []byte) (status int, reply []byte, location string) {
	request, err := http.NewRequest(method, url, bytes.NewReader(body))
	if err != nil {
		return 0, []byte(err.Error()), ""
	}
	maps.Copy(request.Header, header)
	response, err := s.httpClient.Do(request)
	if err != nil {
		return 0, []byte(err.Error()), ""
	}
	defer response.Body.Close()
	if reply, err = io.ReadAll(response.Body); err != nil {
		return 0, []byte(err.Error()), ""
	}
	return response.StatusCode, reply, response.Header.Get("Location")
}

var clientErrorStatuses = map[error]int{
	client.ErrInvalid: http.StatusBadRequest, client.ErrNotFound: http.StatusNotFound,
	client.ErrConflict: http.StatusConflict, client.ErrDeleted: http.StatusGone, client.ErrUnauthorized: http.StatusUnauthorized,
}

// callGoClient sets the status and the error of a from the result of call, which runs unlocked.
func (s *simulation) callGoClient(a *answer, successStatus int, call func(ctx context.Context) error) {
	ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
	defer cancel()
	var err error
	s.runUnlocked(func() { err = call(ctx) })
	if a.status = successStatus; err != nil {
		a.status, a.errorText = http.StatusServiceUnavailable, err.Error()
	}
	for kind, status := range clientErrorStatuses {
		if errors.Is(err, kind) {
			a.status = status
		}
	}
}
