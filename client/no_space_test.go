package client

import (
	"bytes"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPutReturnsNoSpaceOnlyIfNoAttemptCanTakeEffect(t *testing.T) {
	for firstStatus, expected := range map[int]error{http.StatusInsufficientStorage: ErrNoSpace, http.StatusServiceUnavailable: ErrSealed} {
		var requestCount atomic.Int32
		cluster, store := startMockCluster(t)
		cluster.serveHTTP.Store(new(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			if requestCount.Add(1) == 1 {
				w.WriteHeader(firstStatus)
			} else {
				w.WriteHeader(http.StatusInsufficientStorage)
			}
		})))
		assignment, err := store.Assign(t.Context())
		require.NoError(t, err)
		_, err = store.Put(t.Context(), assignment, bytes.NewReader(make([]byte, maxHedgedSize+1)), Attributes{})
		require.ErrorIs(t, err, expected)
	}
}
