package proxy

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const writeToken = "BEARER token"

// malformedHeadStatus selects a server that accepts deletes, and answers a HEAD with a control character in a header.
const malformedHeadStatus = 999

// startServer answers with status, or closes the connection if that is 0. A delete needs writeToken.
// With a negated status, it answers only reads.
func startServer(t *testing.T, status int) *httptest.Server {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if status == 0 {
			panic(http.ErrAbortHandler)
		} else if status == hangingStatus || status < 0 && r.Method == http.MethodDelete {
			<-r.Context().Done()
			return
		} else if r.Method == http.MethodDelete && r.Header.Get("Authorization") != writeToken {
			w.WriteHeader(http.StatusUnauthorized)
			return
		} else if status == malformedHeadStatus {
			if r.Method == http.MethodHead {
				w.Header().Set("Content-Type", "a/\x01")
			}
			w.WriteHeader(http.StatusAccepted)
			return
		}
		w.WriteHeader(max(status, -status))
		_, _ = io.WriteString(w, "content")
	}))
	t.Cleanup(server.Close)
	return server
}

// startMasters returns a broken master and one that lists the servers of the last call of place.
func startMasters(t *testing.T) (masters []string, place func(statuses ...int)) {
	var listed atomic.Pointer[[]map[string]string]
	master := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("fileId") == (fileid.Needle{Volume: 2}).String() {
			w.Header().Set("Authorization", writeToken)
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"volumeOrFileId": "2", "locations": listed.Load()})
	}))
	t.Cleanup(master.Close)
	return []string{startServer(t, http.StatusNotFound).URL, master.URL}, func(statuses ...int) {
		var locations []map[string]string
		for _, status := range statuses {
			locations = append(locations, map[string]string{"url": startServer(t, status).Listener.Addr().String()})
		}
		listed.Store(&locations)
	}
}

func TestReadFollowsMovesAndOutlastsTheMasters(t *testing.T) {
	masters, place := startMasters(t)
	c := New()
	defer c.Close()
	read := func(masters []string) error {
		file, err := c.Open(t.Context(), masters, fileid.Needle{Volume: 2}, blobapi.Range{Length: 7})
		if err == nil {
			defer file.Close()
			content, _ := file.Next(t.Context(), 0, 7)
			require.Equal(t, "content", string(content))
		}
		return err
	}
	require.Equal(t, rpc.Unavailable, rpc.CodeOf(read(masters[:1])))
	place(http.StatusNotFound)
	require.Equal(t, rpc.NotFound, rpc.CodeOf(read(masters)))
	require.Equal(t, rpc.Unavailable, rpc.CodeOf(read(masters[:1])), "the cached server may have lost the volume")
	place(0, http.StatusInternalServerError, http.StatusOK)
	require.NoError(t, read(masters))
	require.NoError(t, read(masters[:1]))
}

func TestDeleteSucceedsOnlyIfNoReplicaKeepsTheFile(t *testing.T) {
	masters, place := startMasters(t)
	c := New()
	defer c.Close()
	for _, test := range []struct {
		statuses []int
		expected rpc.Code
	}{
		{[]int{0, http.StatusNotFound, http.StatusAccepted}, 0},
		{[]int{http.StatusNotFound, http.StatusNotFound}, 0},
		{[]int{0, http.StatusNotFound}, rpc.Unavailable},
		{[]int{http.StatusUnauthorized}, rpc.Unavailable},
		{[]int{http.StatusBadRequest}, rpc.InvalidArgument},
	} {
		place(test.statuses...)
		_, err := c.Delete(t.Context(), masters, fileid.Needle{Volume: 2})
		require.Equal(t, test.expected, rpc.CodeOf(err), test.statuses)
		require.NotErrorIs(t, err, ErrRefused)
	}
	place(http.StatusNotFound, http.StatusInternalServerError)
	_, err := c.Delete(t.Context(), masters, fileid.Needle{Volume: 2})
	require.ErrorIs(t, err, ErrRefused)
}

// hangingStatus makes a server of startServer answer no request.
const hangingStatus = -1

func TestReadNeedsMostReplicasToDenyAFile(t *testing.T) {
	masters, place := startMasters(t)
	for _, test := range []struct {
		statuses []int
		expected rpc.Code
	}{
		{[]int{http.StatusNotFound, http.StatusNotFound, http.StatusOK}, 0},
		{[]int{hangingStatus, http.StatusOK}, 0},
		{[]int{http.StatusNotFound, 0, 0}, rpc.Unavailable},
		{[]int{http.StatusNotFound, 0, http.StatusNotFound}, rpc.NotFound},
	} {
		place(test.statuses...)
		ctx, cancel := context.WithTimeout(t.Context(), replyTimeout)
		c := New()
		_, err := c.Open(ctx, masters, fileid.Needle{Volume: 2}, blobapi.Range{})
		cancel()
		c.Close()
		require.Equal(t, test.expected, rpc.CodeOf(err), test.statuses)
	}
}

func TestDeleteAtHangingServersIsUnansweredOnlyWithACheckedCookie(t *testing.T) {
	var group sync.WaitGroup
	for _, test := range []struct {
		statuses  []int
		isChecked bool
	}{
		{[]int{hangingStatus, -http.StatusOK, -http.StatusOK}, true},
		{[]int{hangingStatus, http.StatusNotFound}, true},
		{[]int{hangingStatus, hangingStatus}, false},
		{[]int{0, 0}, false},
		{[]int{-http.StatusNotFound, -http.StatusNotFound}, false},
		{[]int{http.StatusNotFound, hangingStatus, hangingStatus}, false},
	} {
		masters, place := startMasters(t)
		place(test.statuses...)
		group.Go(func() {
			c := New()
			defer c.Close()
			_, err := c.Delete(t.Context(), masters, fileid.Needle{Volume: 2})
			assert.Equal(t, rpc.Unavailable, rpc.CodeOf(err), test.statuses)
			assert.Equal(t, test.isChecked, errors.Is(err, ErrUnanswered), "statuses %v: %v", test.statuses, err)
		})
	}
	group.Wait()
}

func TestDeleteNeedsNoParsableReplyToItsHead(t *testing.T) {
	masters, place := startMasters(t)
	c := New()
	defer c.Close()
	place(malformedHeadStatus)
	_, err := c.Delete(t.Context(), masters, fileid.Needle{Volume: 2})
	require.NoError(t, err)
}
