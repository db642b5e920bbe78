package client

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type mockFormStream struct{ statedStream }

func (mockFormStream) TrailerSize() int64 { return 0 }

// A server ends a raw body as stalled during a slow trailer, so the stream must be encoded as a form, or be repeatable.
func TestFormWhoseSpoolFailsCanOutlastASlowTrailer(t *testing.T) {
	const spoolLimit = 1 << 20
	_, store := startMockCluster(t)
	store.spoolBudget.limitBytes = spoolLimit
	body, err := store.newSource(t.Context(), mockFormStream{statedStream{bytes.NewReader(newContent(1000)), -1}})
	require.NoError(t, err)
	defer body.close()
	store.spoolBudget.usedBytes.Add(spoolLimit) // Other uploads fill the spool.
	_, err = io.Copy(io.Discard, &sourceReader{source: body})
	require.NoError(t, err)
	require.True(t, body.form != nil || body.isRepeatable(), "the body is raw, and its spool has failed: %v", body.tail.getLoss())
}

// endlessTrailerStream is a formStream whose trailer never ends.
type endlessTrailerStream struct {
	statedStream
	trailerSize int64
}

func (s *endlessTrailerStream) TrailerSize() int64 { return s.trailerSize }

func (s *endlessTrailerStream) Read(buffer []byte) (int, error) {
	count, err := s.statedStream.Read(buffer)
	if errors.Is(err, io.EOF) {
		time.Sleep(time.Millisecond)
		s.trailerSize, err = s.trailerSize+1000, nil
	}
	return count, err
}

func TestProgressInTheTrailerRenewsTheRetryTimeout(t *testing.T) {
	listener := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.CopyN(io.Discard, request.Body, 5000) // The request fails either way.
		panic(http.ErrAbortHandler)
	}))
	t.Cleanup(listener.Close)
	_, store := startMockCluster(t)
	body, err := store.newSource(t.Context(), &endlessTrailerStream{statedStream: statedStream{bytes.NewReader(newContent(1000)), -1}})
	require.NoError(t, err)
	defer body.close()
	to := target{destination: &destination{replicas: store.connect([]Location{{Address: listener.Listener.Addr().String()}})}}
	for attempt := range 2 * minSendCount {
		_, err := store.putOverHTTP(t.Context(), to, body, Attributes{})
		require.Error(t, err)
		require.True(t, body.sends.renewsRetryTimeout(), "attempt %d: %v", attempt, err)
	}
}
