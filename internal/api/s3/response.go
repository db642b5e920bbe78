package s3

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3xml"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/index/indexclient"
	"github.com/mosaic-lens/smalti/internal/net/httpserver"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// earlyStatusDelay exceeds the default time after which a request fails in an outage or on full disks, which is
	// 20 s. It is below the read timeouts of clients and proxies, of which the shortest common one is 30 s.
	earlyStatusDelay  = 25 * time.Second
	keepAliveInterval = 10 * time.Second
)

// responsePhase is how much of a response has been sent.
type responsePhase int

const (
	phaseUnstarted responsePhase = iota
	// phaseAwaitingDocument follows the status 200 and the XML declaration. The document may still be an error.
	phaseAwaitingDocument
	// phaseSendingContent can report an error only by a body that is shorter than its Content-Length.
	phaseSendingContent
	// phaseAborted follows an error in phaseAwaitingDocument. The connection must be closed within the body.
	phaseAborted
)

type response struct {
	writer    http.ResponseWriter
	requestID string
	phase     responsePhase
	// earlyWriteMutex orders the writes of runWithKeepAlive and those of its operation's probes.
	earlyWriteMutex sync.Mutex
	// headerValues backs the values of several headers with one allocation.
	headerValues []string
}

func (r *response) initialize(w http.ResponseWriter) {
	r.writer, r.requestID, r.headerValues = w, hex.EncodeToString(binary.BigEndian.AppendUint64(nil, rand.Uint64())), make([]string, 0, 8)
	r.setHeader("X-Amz-Request-Id", r.requestID)
}

// setHeader keeps the case of name.
func (r *response) setHeader(name, value string) {
	r.headerValues = append(r.headerValues, value)
	count := len(r.headerValues)
	r.writer.Header()[name] = r.headerValues[count-1 : count : count]
}

// writeStatus responds without a body, unless err is set. It returns err.
func (r *response) writeStatus(status int, err error) error {
	if err == nil {
		r.writer.WriteHeader(status)
	}
	return err
}

// writeDocument returns nil. A write fails only if the client has left, which the server notices itself.
func (r *response) writeDocument(status int, document *s3xml.Writer) error {
	document.FinishDocument(func(text []byte) {
		if r.phase == phaseUnstarted {
			r.setHeader("Content-Length", strconv.Itoa(len(s3xml.Declaration)+len(text)))
			r.startDocument(status)
		}
		_, _ = r.writer.Write(text)
	})
	return nil
}

func (r *response) startDocument(status int) {
	r.phase = phaseAwaitingDocument
	r.setHeader("Content-Type", "application/xml")
	r.writer.WriteHeader(status)
	_, _ = io.WriteString(r.writer, s3xml.Declaration)
}

// runWithKeepAlive sends white space while operation, which may use only sendProbe, takes long.
func (r *response) runWithKeepAlive(operation func()) {
	var sender sync.WaitGroup
	defer sender.Wait()
	isDone := make(chan struct{})
	defer close(isDone)
	sender.Go(func() {
		for delay := earlyStatusDelay; ; delay = keepAliveInterval {
			select {
			case <-isDone:
				return
			case <-time.After(delay):
			}
			r.earlyWriteMutex.Lock()
			if r.phase == phaseUnstarted {
				r.startDocument(http.StatusOK)
			}
			_ = r.sendWhiteSpace()
			r.earlyWriteMutex.Unlock()
		}
	})
	operation()
}

// sendWhiteSpace requires phaseAwaitingDocument.
func (r *response) sendWhiteSpace() error {
	_, _ = io.WriteString(r.writer, " ") // Flush repeats its error.
	return http.NewResponseController(r.writer).Flush()
}

// sendProbe sends one byte that does not change the meaning of the response.
func (r *response) sendProbe(probe httpserver.Probe) error {
	r.earlyWriteMutex.Lock()
	defer r.earlyWriteMutex.Unlock()
	if r.phase == phaseUnstarted {
		return probe.SendPrefixByte()
	}
	return r.sendWhiteSpace()
}

func (r *response) writeError(err *s3error.Error, resource string) {
	if r.phase == phaseSendingContent {
		return
	}
	if r.phase == phaseAwaitingDocument {
		// Some clients take the status 200 with any well-formed document for a success.
		s3xml.EncodeError(err, resource, r.requestID).FinishDocument(func(text []byte) {
			_, _ = r.writer.Write(bytes.TrimSuffix(text, []byte("</Error>")))
		})
		_ = http.NewResponseController(r.writer).Flush()
		r.phase = phaseAborted
		return
	}
	r.setHeader("Cache-Control", "no-store")
	if err.Code.Status == http.StatusServiceUnavailable {
		r.setHeader("Retry-After", "1")
	}
	_ = r.writeDocument(err.Code.Status, s3xml.EncodeError(err, resource, r.requestID))
}

// reportError responds with err, and returns the status that stands for it.
func (r *request) reportError(err error) int {
	public, hidesCause := convertError(err)
	if hidesCause {
		r.handler.failureLog.Do(func() {
			r.handler.config.Logger.Warn("an S3 request failed", "request_id", r.requestID, "method", r.Method, "bucket", r.path.Bucket, "error", err)
		})
	}
	r.writeError(public, r.URL.EscapedPath())
	return public.Code.Status
}

// convertError hides the text of an error from the cluster, which may name a file id or a node.
func convertError(err error) (public *s3error.Error, hidesCause bool) {
	if public, isPublic := errors.AsType[*s3error.Error](err); isPublic {
		return public, false
	}
	code, message := s3error.InternalError, "the request failed"
	switch rpcCode := rpc.CodeOf(err); {
	case errors.Is(err, indexclient.ErrNoIndex):
		code, message = s3error.ServiceUnavailable, indexclient.ErrNoIndex.Error()
	case rpcCode == rpc.Overloaded || errors.Is(err, client.ErrOverloaded) || errors.Is(err, bufferpool.ErrExhausted):
		code, message = s3error.SlowDown, "the gateway or the cluster is overloaded"
	case rpcCode == rpc.Unavailable || errors.Is(err, client.ErrUnavailable):
		code, message = s3error.ServiceUnavailable, "the gateway or the cluster is unavailable, and a write may still take effect"
	case errors.Is(err, client.ErrNoSpace):
		code, message = s3error.InsufficientStorage, "the disks of the cluster are full"
	case errors.Is(err, client.ErrTooLarge):
		code, message = s3error.EntityTooLarge, "the content exceeds the volume servers' --max-file-size"
	}
	return &s3error.Error{Code: code, Message: message + "; the gateway's log has details"}, true
}
