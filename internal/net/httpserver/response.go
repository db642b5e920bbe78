package httpserver

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/net/tlsbatch"
)

// maxBufferedSize is the largest body that is copied in order to share a write with the headers.
const maxBufferedSize = 12 << 10

// outputBuffers are pooled so that an idle connection holds none.
type outputBuffers struct {
	// output is framed and ready to be written. content is body that is held back to learn its length.
	output, content []byte
	vectorArray     [2][]byte
	vector          net.Buffers
}

var buffersPool = sync.Pool{New: func() any { return new(outputBuffers) }}

// response is the http.ResponseWriter. WriteHeader encodes the handler's headers. The framing headers follow
// when the length of the body is known, or when it turns out that the body has to be streamed.
type response struct {
	// tracedOperation is empty for a request without a trace.
	tracedOperation string
	connection      *connection
	header          http.Header
	*outputBuffers

	isHead, isVersion10 bool
	closesConnection    bool
	status              int
	// declaredSize is negative without a Content-Length.
	declaredSize, writtenSize int64
	isFramed, isChunked       bool
	// isCommitted is set once a byte may have reached the socket.
	isCommitted bool
	// sentPrefixSize counts the bytes of statusLinePrefix that probes have sent. They commit to no status.
	sentPrefixSize int
	err            error
}

func (r *response) reset(c *connection, request *http.Request) {
	clear(r.header)
	*r = response{
		connection: c, header: r.header, declaredSize: -1,
		isHead: request.Method == http.MethodHead, isVersion10: request.ProtoMinor == 0, closesConnection: request.Close,
	}
}

func (r *response) Header() http.Header { return r.header }

func (r *response) WriteHeader(status int) {
	if status < http.StatusOK || status > 999 {
		panic(fmt.Sprintf("httpserver: status %d is not supported", status))
	}
	if r.status != 0 {
		return
	}
	r.status = status
	r.connection.admitted.EndRequest()
	if r.tracedOperation != "" {
		r.connection.server.config.SlowRequests.RecordRequest(r.connection.trace, r.tracedOperation)
	}
	r.outputBuffers = buffersPool.Get().(*outputBuffers)
	output := strconv.AppendInt(append(r.output[:0], statusLinePrefix[r.sentPrefixSize:]...), int64(status), 10)
	output = append(append(output, ' '), http.StatusText(status)...)
	output = append(append(output, "\r\nDate: "...), r.connection.getDate()...)
	for name, values := range r.header {
		for _, value := range values {
			if !r.absorbHeader(name, value) {
				output = appendHeader(output, name, value)
			}
		}
	}
	r.output, r.content = output, r.content[:0]
	if r.declaredSize >= 0 || !r.isBodyAllowed() {
		r.appendFraming()
	}
}

// absorbHeader returns true for a header that is invalid or that the server writes itself.
func (r *response) absorbHeader(name, value string) bool {
	switch name {
	case "Content-Length":
		if size, err := strconv.ParseUint(value, 10, 63); err == nil {
			r.declaredSize = int64(size)
		}
	case "Connection":
		r.closesConnection = r.closesConnection || value == "close"
	case "Date", "Transfer-Encoding", "":
	default:
		return !tokenBytes.containsAll(name)
	}
	return true
}

// appendHeader replaces control characters, so that a value cannot start another header.
func appendHeader(output []byte, name, value string) []byte {
	output = append(append(append(append(output, "\r\n"...), name...), ": "...), value...)
	encoded := output[len(output)-len(value):]
	for i, b := range encoded {
		if !valueBytes[b] {
			encoded[i] = ' '
		}
	}
	return output
}

func (r *response) isBodyAllowed() bool {
	return r.status != http.StatusNoContent && r.status != http.StatusNotModified
}

// appendFraming ends the headers, and appends the content that was held back.
func (r *response) appendFraming() {
	r.isFramed = true
	switch {
	case !r.isBodyAllowed():
	case r.declaredSize >= 0:
		r.output = strconv.AppendInt(append(r.output, "\r\nContent-Length: "...), r.declaredSize, 10)
	case r.isHead:
	case r.isVersion10:
		r.closesConnection = true
	default:
		r.isChunked = true
		r.output = append(r.output, "\r\nTransfer-Encoding: chunked"...)
	}
	c := r.connection
	r.closesConnection = r.closesConnection || !c.body.isDiscardable() || c.server.isClosing.Load()
	c.body.awaitsContinue = false // A "100 Continue" must not follow the response.
	if r.closesConnection {
		r.output = append(r.output, "\r\nConnection: close"...)
	} else if r.isVersion10 {
		r.output = append(r.output, "\r\nConnection: keep-alive"...)
	}
	r.output = append(r.output, "\r\n\r\n"...)
	r.appendContent(r.content)
}

func (r *response) Write(data []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	switch {
	case r.err != nil:
		return 0, r.err
	case !r.isBodyAllowed():
		return 0, http.ErrBodyNotAllowed
	case r.declaredSize >= 0 && int64(len(data)) > r.declaredSize-r.writtenSize:
		return 0, http.ErrContentLength
	}
	r.writtenSize += int64(len(data))
	switch {
	case r.isHead:
	case r.isFramed:
		r.appendContent(data)
	case r.writtenSize <= maxBufferedSize:
		r.content = append(r.content, data...)
	default:
		r.appendFraming()
		r.appendContent(data)
	}
	if r.err != nil {
		return 0, r.err
	}
	return len(data), nil
}

// appendContent buffers data if it is small. Otherwise it sends the buffer and data with one writev.
func (r *response) appendContent(data []byte) {
	if len(data) == 0 || r.err != nil {
		return
	}
	if r.isChunked {
		r.output = append(strconv.AppendInt(r.output, int64(len(data)), 16), "\r\n"...)
	}
	if len(r.output)+len(data) <= maxBufferedSize {
		r.output = append(r.output, data...)
	} else {
		c := r.connection
		r.vector = append(r.vectorArray[:0], r.output, data)
		c.beginWrite()
		r.err = tlsbatch.Write(c.socket, &r.vector)
		c.endWrite()
		r.output, r.vectorArray, r.isCommitted = r.output[:0], [2][]byte{}, true
	}
	if r.isChunked {
		r.output = append(r.output, "\r\n"...)
	}
}

// FlushError is called by http.ResponseController.
func (r *response) FlushError() error {
	r.WriteHeader(http.StatusOK)
	if !r.isFramed {
		r.appendFraming()
	}
	if r.err == nil && len(r.output) > 0 {
		r.err = r.connection.write(r.output)
		r.output, r.isCommitted = r.output[:0], true
	}
	return r.err
}

// Flush implements http.Flusher.
func (r *response) Flush() { _ = r.FlushError() }

// Retract discards the status and the body, so that the handler can respond anew. It returns false if a part has been sent.
func (r *response) Retract() bool {
	if r.isCommitted || r.err != nil {
		return false
	}
	r.status, r.declaredSize, r.writtenSize, r.isFramed, r.isChunked = 0, -1, 0, false, false
	return true
}

// finish sends the rest of the response.
func (r *response) finish() error {
	r.WriteHeader(http.StatusOK)
	if !r.isFramed && (!r.isHead || r.writtenSize > 0) {
		r.declaredSize = r.writtenSize
	}
	if r.isChunked {
		r.output = append(r.output, "0\r\n\r\n"...)
	}
	if r.writtenSize < r.declaredSize && !r.isHead && r.isBodyAllowed() {
		r.closesConnection = true // Only the close tells the client that the body is short.
	}
	err := r.FlushError()
	buffersPool.Put(r.outputBuffers)
	r.outputBuffers = nil
	return err
}

// SetReadDeadline is called by http.ResponseController. It does not affect a call in progress.
func (r *response) SetReadDeadline(expiry time.Time) error {
	r.connection.readDeadline.Pin(expiry)
	return nil
}

// Hijack implements http.Hijacker.
func (r *response) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	c := r.connection
	if r.status != 0 || c.isHijacked {
		return nil, nil, errors.New("httpserver: Hijack after the response has started")
	}
	c.isHijacked, r.err = true, http.ErrHijacked
	c.admitted.EndRequest()
	c.server.removeConnection(c)
	return c.socket, bufio.NewReadWriter(c.reader, bufio.NewWriter(c.socket)), c.socket.SetDeadline(time.Time{})
}
