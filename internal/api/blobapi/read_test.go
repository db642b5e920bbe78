package blobapi

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/admission"
	"github.com/mosaic-lens/smalti/internal/net/httpserver"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// deletedFile is a backend with one file of 1 MiB, which is deleted once its first readableSize bytes have been read.
type deletedFile struct {
	Backend
	readableSize int64
}

func (f deletedFile) OpenFile(*http.Request, fileid.ID, Range) (File, error) { return f, nil }
func (f deletedFile) GetInfo() FileInfo                                      { return FileInfo{Size: 1 << 20} }
func (f deletedFile) Close()                                                 {}

func (f deletedFile) Next(_ context.Context, offset, length int64) ([]byte, error) {
	if offset >= f.readableSize {
		return nil, rpc.Errorf(rpc.NotFound, "the file is deleted")
	}
	return bytes.Repeat([]byte{1}, int(min(length, f.readableSize-offset))), nil
}

func (f deletedFile) WriteRange(ctx context.Context, writer io.Writer, offset, length int64) error {
	for end := offset + length; offset < end; {
		content, err := f.Next(ctx, offset, end-offset)
		if err != nil {
			return err
		}
		count, _ := writer.Write(content)
		offset += int64(count)
	}
	return nil
}

// requestFile starts a server for backend, and returns its response to a GET.
func requestFile(t *testing.T, backend Backend, stallTimeout time.Duration, ranges string) *http.Response {
	handler := &Handler{Backend: backend, ClientTimeout: stallTimeout, Metrics: NewMetrics(prometheus.NewRegistry(), "test")}
	server := httpserver.New(httpserver.Config{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if err := handler.ServeFile(w, r); err != nil {
				httpapi.WriteError(w, err)
			}
		}),
		Logger: slog.New(slog.DiscardHandler), MaxHeaderBytes: 8 << 10,
		HeaderTimeout: time.Minute, IdleTimeout: time.Minute, StallTimeout: stallTimeout,
		Admission:  admission.NewController(admission.Config{MaxConnections: 10, ThreadCount: 1}),
		Prioritize: func(*http.Request) admission.Priority { return admission.PriorityDefault },
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener, admission.OriginCaller) }()
	t.Cleanup(func() { _ = server.Close() })

	request, err := http.NewRequest(http.MethodGet, "http://"+listener.Addr().String()+"/"+fileid.ID{Volume: 1, BatchCount: 1}.String(), nil)
	require.NoError(t, err)
	if ranges != "" {
		request.Header.Set("Range", ranges)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	return response
}

func TestFormatTimeAgreesWithTheStandardLibrary(t *testing.T) {
	for seconds := int64(0); seconds <= maxHTTPTime; seconds += 1 + seconds/1000 {
		require.Equal(t, time.Unix(seconds, 0).UTC().Format(http.TimeFormat), formatTime(seconds))
	}
	require.Equal(t, "Fri, 31 Dec 9999 23:59:59 GMT", formatTime(1<<40))
}

func TestReadThatRacesADeleteGetsAStatus(t *testing.T) {
	for _, ranges := range []string{"", "bytes=100-99999", "bytes=0-9,5000-5009", "bytes=5000-5009,6000-6009"} {
		response := readDeletedFile(t, sniffLength, ranges)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err, ranges)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusNotFound, response.StatusCode, ranges)
		require.JSONEq(t, `{"error": "the file is deleted", "code": "not_found"}`, string(body), ranges)
		require.Empty(t, response.Header.Get("Content-Range"), ranges)
	}
}

func TestReadThatFailsAfterItsStatusIsTruncated(t *testing.T) {
	response := readDeletedFile(t, 100<<10, "")
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	_, err := io.ReadAll(response.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func readDeletedFile(t *testing.T, readableSize int64, ranges string) *http.Response {
	return requestFile(t, deletedFile{readableSize: readableSize}, time.Minute, ranges)
}

// longFile is a backend with one file of 1 TiB. It reports the error that ends its download.
type longFile struct {
	deletedFile
	writeErr chan error
}

func (f longFile) OpenFile(*http.Request, fileid.ID, Range) (File, error) { return f, nil }
func (f longFile) GetInfo() FileInfo {
	return FileInfo{Size: 1 << 40, Attributes: Attributes{ContentType: "video/mp4"}}
}

func (f longFile) WriteRange(_ context.Context, writer io.Writer, _, _ int64) (err error) {
	for block := make([]byte, 1<<20); err == nil; {
		_, err = writer.Write(block)
	}
	f.writeErr <- err
	return err
}

func TestDownloadThatStallsAfterAFastStartIsClosed(t *testing.T) {
	backend := longFile{writeErr: make(chan error, 1)}
	response := requestFile(t, backend, time.Second, "")
	defer response.Body.Close()
	_, err := io.CopyN(io.Discard, response.Body, 4<<20)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return len(backend.writeErr) == 1 }, 20*time.Second, 10*time.Millisecond)
}
