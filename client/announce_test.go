package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestPutAnnouncesAStreamThatItStillBuffers(t *testing.T) {
	reader, writer := io.Pipe()
	server := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{}, nil })
	new(mockCluster).register(server)
	protocol.AnnounceUpload.Handle(server, func(context.Context, *protocol.PutRequest) (*protocol.Empty, error) {
		return new(protocol.Empty), writer.Close()
	})
	listener := httptest.NewServer(server)
	t.Cleanup(listener.Close)
	t.Cleanup(server.Close)
	_, store := startMockCluster(t)
	assignment, err := store.Assign(t.Context())
	require.NoError(t, err)
	store.locations.set(1, store.connect([]Location{{Address: listener.Listener.Addr().String()}}))

	defer time.AfterFunc(20*time.Second, func() { writer.CloseWithError(errors.New("no replica got an announcement")) }).Stop()
	_, err = store.Put(t.Context(), assignment, reader, Attributes{})
	require.NoError(t, err)
}

// pacedReader returns up to bytesPerSecond bytes in each second.
type pacedReader struct {
	stream         io.Reader
	bytesPerSecond int
}

func (r pacedReader) Read(buffer []byte) (int, error) {
	time.Sleep(time.Second)
	return r.stream.Read(buffer[:min(len(buffer), r.bytesPerSecond)])
}

func TestPutStreamsSlowContentBeforeItsTokenEnds(t *testing.T) {
	for bytesPerSecond, isStreamed := range map[int]bool{8 << 10: true, 512: false} {
		synctest.Test(t, func(t *testing.T) {
			content, startTime := newContent(3<<20), time.Now()
			// Without an id, the announcements fail before they need a connection.
			body, err := (&Client{core: new(core)}).newAnnouncedSource(t.Context(), Assignment{}, pacedReader{bytes.NewReader(content), bytesPerSecond})
			require.NoError(t, err)
			defer body.close()
			require.Equal(t, isStreamed, time.Since(startTime) < 5*time.Minute)
			require.Equal(t, isStreamed, body.tail != nil)
			sent, err := io.ReadAll(&sourceReader{source: body})
			require.NoError(t, err)
			require.True(t, bytes.Equal(content, sent))
		})
	}
}

func TestPutThatStreamsEarlyKeepsItsFirst8MiBWithoutASpool(t *testing.T) {
	for size, spoolLimit := range map[int]int64{maxHedgedSize: -1, maxHedgedSize + 1<<20: 1 << 20} {
		synctest.Test(t, func(t *testing.T) {
			content, store := newContent(size), &Client{core: &core{spoolBudget: spoolBudget{limitBytes: spoolLimit}}}
			body, err := store.newAnnouncedSource(t.Context(), Assignment{}, pacedReader{bytes.NewReader(content), 10_000})
			require.NoError(t, err)
			defer body.close()
			require.NotNil(t, body.tail)
			for range 2 {
				sent, err := io.ReadAll(&sourceReader{source: body})
				require.NoError(t, err)
				require.True(t, bytes.Equal(content, sent))
			}
		})
	}
}
