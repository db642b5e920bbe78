package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// To a gateway whose clock is slow, an id seems to expire minutes later than it does.
func TestBufferedUploadIsAnnouncedLongBeforeItsExpiry(t *testing.T) {
	body, writer := io.Pipe()
	procedures := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleClient}, nil })
	listener := httptest.NewServer(procedures)
	t.Cleanup(listener.Close)
	t.Cleanup(procedures.Close)
	address := listener.Listener.Addr().String()
	protocol.Lookup.Handle(procedures, func(context.Context, *protocol.LookupRequest) (*protocol.LookupResponse, error) {
		return &protocol.LookupResponse{Locations: []*protocol.Location{{Address: address}}}, nil
	})
	protocol.AnnounceUpload.Handle(procedures, func(context.Context, *protocol.PutRequest) (*protocol.Empty, error) {
		return new(protocol.Empty), writer.Close()
	})
	protocol.Put.Handle(procedures, func(context.Context, *protocol.PutRequest) (*protocol.FileInfo, error) {
		return new(protocol.FileInfo), nil
	})
	store, err := client.New(client.Config{Addresses: []string{address}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	s := &Server{client: store, authorizer: newAuthorizer(Config{}, store), uploader: uploader{bufferpool.NewBudget(64 << 20)}}
	handler := &blobapi.Handler{Backend: s, Buffers: s.uploader.buffers, MaxFileSize: 100, Metrics: blobapi.NewMetrics(prometheus.NewRegistry(), "gateway")}

	id := fileid.ID{Volume: 1, BaseKey: 1, BatchCount: 1, MAC: 1}
	request, recorder := httptest.NewRequest(http.MethodPut, "/"+id.String(), body), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+auth.UploadKeys{Volume: 1, Count: 1}.FormatUnsignedToken(time.Now().Add(5*time.Minute)))
	defer time.AfterFunc(20*time.Second, func() { writer.CloseWithError(errors.New("no replica got an announcement")) }).Stop()
	require.NoError(t, handler.ServeFile(recorder, request))
	require.Equal(t, http.StatusCreated, recorder.Code, recorder.Body.String())
}
