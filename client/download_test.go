package client

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// uploadAndWarmUp saves content, and reads it until a read needs no frame.
func uploadAndWarmUp(t *testing.T, cluster *mockCluster, store *Client, content []byte) (id string) {
	t.Helper()
	info, err := store.Upload(t.Context(), bytes.NewReader(content), Attributes{})
	require.NoError(t, err)
	for range 1000 {
		countBefore := cluster.framedGetCount.Load()
		requireRange(t, store, info.ID, 0, -1, content)
		if cluster.framedGetCount.Load() == countBefore {
			return info.ID
		}
	}
	t.Fatal("every read starts with a frame")
	return ""
}

func TestStreamedReadsAreClampedLikeFramedOnes(t *testing.T) {
	cluster, store := startMockCluster(t)
	content := newContent(100_000)
	id := uploadAndWarmUp(t, cluster, store, content)
	for _, offset := range []int64{1, 99_999, 100_000, 200_000} {
		for _, length := range []int64{-1, 50_000} {
			store.readSizes.level.Store(maxPredictorLevel)
			expected := content[min(offset, 100_000):]
			if length >= 0 {
				expected = expected[:min(int(length), len(expected))]
			}
			requireRange(t, store, id, offset, length, expected)
		}
	}
}

func TestStripesOfAFileAreReadFromDifferentReplicas(t *testing.T) {
	cluster, store := startMockCluster(t)
	store.getHedger.MinDelay = time.Hour // A hedge would make the client avoid a replica.
	const rangeLength = 2 * maxFramedLength
	content := newContent(3 * stripeLength)
	id := uploadAndWarmUp(t, cluster, store, content)
	findReplica := func(offset int64) any {
		for range 1000 { // A read uses a frame until its replica has an idle connection.
			countBefore := cluster.framedGetCount.Load()
			requireRange(t, store, id, offset, rangeLength, content[offset:][:rangeLength])
			if cluster.framedGetCount.Load() == countBefore {
				return cluster.lastHTTPHost.Load()
			}
		}
		t.Fatalf("every read at offset %d starts with a frame", offset)
		return nil
	}
	hosts := map[any]bool{}
	for offset := int64(0); offset < int64(len(content)); offset += stripeLength {
		host := findReplica(offset)
		require.Equal(t, host, findReplica(offset+stripeLength-rangeLength))
		hosts[host] = true
	}
	require.Len(t, hosts, 3)
}

func TestStreamedReadOfAStalledServerFallsBackToFrames(t *testing.T) {
	cluster, store := startMockCluster(t)
	content := newContent(100_000)
	id := uploadAndWarmUp(t, cluster, store, content)
	cluster.stallsHTTP.Store(true)
	requireRange(t, store, id, 0, -1, content)
}

func TestDownloadReplacesIdleConnectionsThatTheServerClosed(t *testing.T) {
	cluster, store := startMockCluster(t)
	content := newContent(protocol.MaxInlineSize + 1)
	id := uploadAndWarmUp(t, cluster, store, content)
	for _, server := range cluster.servers {
		server.CloseClientConnections()
	}
	requireRange(t, store, id, 0, -1, content)
}

func TestReadFailsAfterCloseOrCancellation(t *testing.T) {
	cluster, store := startMockCluster(t)
	id := uploadAndWarmUp(t, cluster, store, newContent(32<<20)) // More than the socket buffers hold.
	file, err := store.Get(t.Context(), id)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	_, err = io.Copy(io.Discard, file)
	require.ErrorIs(t, err, fs.ErrClosed)

	ctx, cancel := context.WithCancel(t.Context())
	file, err = store.Get(ctx, id)
	require.NoError(t, err)
	cancel()
	_, err = io.Copy(io.Discard, file)
	require.ErrorIs(t, err, context.Canceled)
	require.NoError(t, file.Close())
}

func TestIdleConnectionsAreClosed(t *testing.T) {
	cluster, store := startMockCluster(t)
	uploadAndWarmUp(t, cluster, store, newContent(protocol.MaxInlineSize+1))
	store.connections.discardIdle(time.Hour)
	require.Positive(t, store.connections.openCount.Load())
	require.Eventually(t, func() bool {
		store.connections.discardIdle(0)
		return store.connections.openCount.Load() == 0
	}, time.Minute, time.Millisecond)
}

func TestFileInfoHasOnlyStoredAttributes(t *testing.T) {
	response := &http.Response{StatusCode: http.StatusPartialContent, ContentLength: 10, Header: http.Header{
		"Content-Range": {"bytes 5-14/100"}, "Etag": {`"0000002a"`}, "Content-Type": {"image/png"},
		"Content-Disposition": {"inline; filename*=utf-8''caf%C3%A9.png"},
	}}
	info, start := parseFileInfo(response)
	require.Equal(t, FileInfo{Attributes: Attributes{Name: "café.png", ContentType: "image/png"}, Size: 100, ETag: "0000002a"}, info)
	require.EqualValues(t, 5, start)
	response.Header.Set(protocol.GuessedTypeHeader, "true")
	info, _ = parseFileInfo(response)
	require.Empty(t, info.ContentType)
}
