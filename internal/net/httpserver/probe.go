package httpserver

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/net/admission"
)

const (
	// statusLinePrefix starts every response. Unlike an interim response, which HTTP/1.0 lacks and which some
	// clients and proxies take for the final one, its bytes can be sent early without changing what a client reads.
	statusLinePrefix = "HTTP/1.1 "

	minProbePollInterval = 250 * time.Microsecond
	maxProbePollInterval = 20 * time.Millisecond
)

var errClientClosed = errors.New("the client has closed its connection")

// Probe finds out whether the client of a request is still connected. A partition hides a close, but only
// a socket that is open and reachable acknowledges new bytes. The zero value is not usable.
type Probe struct {
	// IdleTime is when the connection began to wait for the request.
	IdleTime time.Time
	admitted *admission.Conn
	response *response
}

// NewProbe returns false unless w is from a Server.
func NewProbe(w http.ResponseWriter) (Probe, bool) {
	r, isResponse := w.(*response)
	if !isResponse {
		return Probe{}, false
	}
	return Probe{IdleTime: r.connection.idleTime, admitted: r.connection.admitted, response: r}, true
}

// GetDataAge returns the time since the last byte arrived from the client. Any goroutine may call it.
func (p Probe) GetDataAge() time.Duration { return p.admitted.GetTraffic().DataAge }

// SendPrefixByte sends the next byte of the status line. It must precede WriteHeader.
func (p Probe) SendPrefixByte() error {
	r := p.response
	if r.sentPrefixSize == len(statusLinePrefix) {
		return fmt.Errorf("the request has used all of its %d probes", len(statusLinePrefix))
	}
	r.connection.body.awaitsContinue = false // A "100 Continue" must not follow.
	r.sentPrefixSize++
	return r.connection.write([]byte{statusLinePrefix[r.sentPrefixSize-1]})
}

// WaitForAcknowledgment returns the time at which the client acknowledged all bytes that were sent.
func (p Probe) WaitForAcknowledgment(ctx context.Context) (time.Time, error) {
	for interval := minProbePollInterval; ; interval = min(2*interval, maxProbePollInterval) {
		now, traffic := time.Now(), p.admitted.GetTraffic()
		switch {
		case p.admitted.HasClientClosed():
			return time.Time{}, errClientClosed
		case !traffic.HasUnacknowledgedBytes:
			return now.Add(-traffic.AcknowledgmentAge), nil
		case !async.Sleep(ctx, interval):
			return time.Time{}, fmt.Errorf("the client has not acknowledged a probe: %w", ctx.Err())
		}
	}
}
