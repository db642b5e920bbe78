package gateway

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
)

type submitFunc func(*blobapi.Upload)

func (f submitFunc) SubmitFile(_ context.Context, upload *blobapi.Upload) (blobapi.FileInfo, string, error) {
	f(upload)
	return blobapi.FileInfo{}, "", context.Canceled
}

func TestStreamStartsAtOnceIfTheReplicaTakesNoAnnouncements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		supported, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		u, startTime := uploader{buffers: bufferpool.NewBudget(64 << 20)}, time.Now()
		body, writer := io.Pipe()
		go func() {
			for range 3 {
				time.Sleep(2 * time.Second)
				_, _ = io.WriteString(writer, "x") // The content is compared.
			}
			_ = writer.Close()
		}()
		var received []byte
		var delay time.Duration
		handler := &blobapi.Handler{Buffers: u.buffers, MaxFileSize: 100, Metrics: blobapi.NewMetrics(prometheus.NewRegistry(), "gateway")}
		_, err := handler.ServeSubmit(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/submit", body), submitFunc(func(upload *blobapi.Upload) {
			content, err := upload.OpenContent()
			require.NoError(t, err)
			_, err = u.bufferOrStream(supported, content, time.Hour, func(source io.Reader) (info client.FileInfo, err error) {
				delay = time.Since(startTime)
				received, err = io.ReadAll(source)
				return info, err
			})
			require.NoError(t, err)
		}))
		require.ErrorIs(t, err, context.Canceled)
		require.Equal(t, time.Second, delay)
		require.Equal(t, "xxx", string(received))
	})
}
