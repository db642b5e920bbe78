package tus

import (
	"context"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// exchange is the state of one request. It is also tusd's request body and http.ResponseWriter, so that
// the response gets the headers that tusd lacks, and an error gets the format of the HTTP API.
type exchange struct {
	request *http.Request
	body    io.Reader
	header  http.Header
	status  int
	message strings.Builder
	// upload is nil until the store has read or created one.
	upload    *schema.Upload
	savedSize int64
	// readSize counts the bytes that tusd has read from body, which include one past the Upload-Length.
	readSize int64
	// storeErr and bodyErr are the causes that tusd reports as status 500.
	storeErr, bodyErr error
}

type exchangeKey struct{}

func getExchange(ctx context.Context) *exchange { return ctx.Value(exchangeKey{}).(*exchange) }

// recordError returns err.
func (e *exchange) recordError(err error) error {
	if e.storeErr == nil {
		e.storeErr = err
	}
	return err
}

func (e *exchange) Read(buffer []byte) (int, error) {
	count, err := e.body.Read(buffer)
	e.readSize += int64(count)
	if err != io.EOF { // A wrapped io.EOF is a truncation.
		e.bodyErr = err
	}
	return count, err
}

// checkUnreadBody refuses the bytes of a PATCH at the end of a complete upload, which tusd accepts without reading them.
func (e *exchange) checkUnreadBody() {
	if e.status == http.StatusNoContent && getMethod(e.request) == http.MethodPatch && e.readSize == 0 && e.storeErr == nil &&
		(e.request.ContentLength > 0 || e.request.ContentLength < 0 && skipBytes(e.body, 1)) {
		e.storeErr = errLengthExceeded
	}
}

func (e *exchange) Close() error                   { return nil }
func (e *exchange) Header() http.Header            { return e.header }
func (e *exchange) WriteHeader(status int)         { e.status = status }
func (e *exchange) Write(data []byte) (int, error) { return e.message.Write(data) }

// SetReadDeadline and SetWriteDeadline do nothing, because the body and the HTTP server have their own deadlines.
func (e *exchange) SetReadDeadline(time.Time) error  { return nil }
func (e *exchange) SetWriteDeadline(time.Time) error { return nil }

// writeResponse sends tusd's response, or returns its error.
func (e *exchange) writeResponse(w http.ResponseWriter) error {
	switch {
	case e.storeErr != nil:
		return e.storeErr
	case e.bodyErr != nil: // Clients resume after 409, and give up after 400.
		return rpc.Errorf(rpc.Conflict, "%v; %d bytes of it are saved, so resume at the offset that HEAD returns", e.bodyErr, e.savedSize)
	case e.status >= http.StatusBadRequest:
		return rpc.Errorf(rpc.Code(e.status), "%s", strings.TrimSpace(e.message.String()))
	}
	if extensions := e.header.Get("Tus-Extension"); extensions != "" {
		e.header.Set("Tus-Extension", extensions+",expiration")
	}
	if err := e.describeUpload(); err != nil {
		return err
	}
	e.header.Set("Cache-Control", "no-store")
	w.WriteHeader(e.status)
	return nil
}

func (e *exchange) describeUpload() error {
	if e.upload == nil {
		return nil
	}
	e.header.Set("Upload-Expires", time.UnixMilli(e.upload.ExpireTimeMs).UTC().Format(http.TimeFormat))
	if metadata := getMetadataValue(e.upload.Resumable, metadataHeader); metadata != "" && getMethod(e.request) == http.MethodHead {
		e.header.Set(metadataHeader, metadata)
	}
	if len(e.upload.FinishedFileId) > 0 {
		id, err := schema.DecodeFileID(e.upload.FinishedFileId)
		if err != nil {
			return err
		}
		e.header.Set(fileIDHeader, id.String())
	}
	return nil
}
