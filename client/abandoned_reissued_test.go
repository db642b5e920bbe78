package client

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestSavedFileUnderAnAbandonedIDIsNotDeleted(t *testing.T) {
	t.Parallel()
	for _, size := range []int{100, maxHedgedSize + 1} {
		content := newContent(size)
		otherContent := append(bytes.Clone(content[:size-1]), ^content[size-1])
		for name, newReader := range map[string]func() io.Reader{
			"file":          func() io.Reader { return bytes.NewReader(content) },
			"stream":        func() io.Reader { return io.MultiReader(bytes.NewReader(content)) },
			"long stream":   func() io.Reader { return statedStream{bytes.NewReader(content), -1} },
			"stated length": func() io.Reader { return statedStream{bytes.NewReader(content), int64(size)} },
		} {
			t.Run(fmt.Sprint(name, " of ", size), func(t *testing.T) {
				t.Parallel()
				require.False(t, deletesSavedFile(t, newReader(), otherContent), "the client has deleted a file with other content")
				require.True(t, deletesSavedFile(t, newReader(), content), "the client has kept its own content")
			})
		}
	}
}

func TestEveryDeleteOfAnAbandonedIDNamesItsContent(t *testing.T) {
	for _, isRemoveDenied := range []bool{false, true} {
		const deleteCount = 6 // The later ones follow a 404.
		summaries := make(chan *protocol.ContentSummary, deleteCount)
		recordDelete := func(summary *protocol.ContentSummary) (*protocol.RemoveResponse, error) {
			if summaries <- summary; len(summaries) < deleteCount {
				return nil, errNoReplica
			}
			return nil, rpc.Errorf(rpc.Conflict, "other content")
		}
		server, address := startMockReplica(t)
		protocol.Get.Handle(server, func(context.Context, *protocol.GetRequest) (*protocol.GetResponse, error) {
			return nil, rpc.Errorf(rpc.NotFound, "never saved")
		})
		protocol.Remove.Handle(server, func(_ context.Context, request *protocol.FileID) (*protocol.RemoveResponse, error) {
			if isRemoveDenied {
				return nil, rpc.Errorf(rpc.PermissionDenied, "an assign token")
			}
			return recordDelete(request.ExpectedContent)
		})
		protocol.Abandon.Handle(server, func(_ context.Context, request *protocol.AbandonRequest) (*protocol.RemoveResponse, error) {
			return recordDelete(request.ExpectedContent)
		})
		store, err := New(Config{Addresses: []string{address}, RetryTimeout: time.Millisecond})
		require.NoError(t, err)
		body, err := store.newSource(t.Context(), strings.NewReader("photo"))
		require.NoError(t, err)
		store.abandon(fileid.ID{Volume: 1, BatchCount: 1}, "token", body)
		require.Eventually(t, func() bool { return len(summaries) == deleteCount }, 20*time.Second, time.Millisecond)
		require.NoError(t, store.Close())
		for range deleteCount {
			summary := <-summaries
			require.EqualValues(t, len("photo"), summary.GetSize())
			require.Equal(t, crc32.Checksum([]byte("photo"), castagnoli), summary.GetChecksum())
		}
	}
}

// A late commit of the abandoned upload gives the client the same answers.
func TestEqualFileOfAnotherClientUnderAnAbandonedIDIsNotDeleted(t *testing.T) {
	isDeleted := deletesSavedFile(t, strings.NewReader("photo"), []byte("photo"))
	const title = "The Go client can delete a saved file that has an id which it abandoned"
	knownbug.ExpectFailure(t, title, "deleted the file of another client", func(t require.TestingT) {
		require.False(t, isDeleted, "the client has deleted the file of another client")
	})
}

func TestClientSkipsAnAbandonedIDThatIsIssuedAgain(t *testing.T) {
	cluster, store := startMockCluster(t)
	cluster.refusesDeletes.Store(true)
	store.abandon(fileid.ID{Volume: 1, BatchCount: 1}, "", &source{size: maxHedgedSize + 1})
	saved, err := store.Upload(t.Context(), strings.NewReader("photo"), Attributes{})
	cluster.refusesDeletes.Store(false)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	id, err := fileid.Parse(saved.ID)
	require.NoError(t, err)
	_, isDeleted := cluster.deleted.Load(id.Key())
	require.False(t, isDeleted, "the client has deleted the file that it has saved")
}

// startMockReplica returns a server that is the only location of every volume.
func startMockReplica(t *testing.T) (_ *rpc.Server, address string) {
	server := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleClient}, nil })
	listener := httptest.NewServer(server)
	t.Cleanup(listener.Close)
	t.Cleanup(server.Close)
	address = listener.Listener.Addr().String()
	protocol.Lookup.Handle(server, func(context.Context, *protocol.LookupRequest) (*protocol.LookupResponse, error) {
		return &protocol.LookupResponse{Locations: []*protocol.Location{{Address: address}}}, nil
	})
	return server, address
}

// deletesSavedFile abandons the id of abandonedContent during an outage, after which that id has savedContent.
// It reports whether the client deletes the id after the outage.
func deletesSavedFile(t *testing.T, abandonedContent io.Reader, savedContent []byte) bool {
	var isOutageOver, isDeleted atomic.Bool
	server, address := startMockReplica(t)
	checksum := crc32.Checksum(savedContent, crc32.MakeTable(crc32.Castagnoli))
	protocol.Get.Handle(server, func(context.Context, *protocol.GetRequest) (*protocol.GetResponse, error) {
		isOutageOver.Store(true)
		return &protocol.GetResponse{Info: &protocol.FileInfo{Size: uint64(len(savedContent)), Checksum: checksum}}, nil
	})
	protocol.Remove.Handle(server, func(context.Context, *protocol.FileID) (*protocol.RemoveResponse, error) {
		if !isOutageOver.Load() {
			return nil, errNoReplica
		}
		isDeleted.Store(true)
		return &protocol.RemoveResponse{}, nil
	})
	store, err := New(Config{Addresses: []string{address}, RetryTimeout: time.Millisecond})
	require.NoError(t, err)
	body, err := store.newSource(t.Context(), abandonedContent)
	require.NoError(t, err)
	defer body.close()
	// The first attempt breaks, and the second sends the whole content in reads of another size.
	_, err = io.CopyN(io.Discard, &sourceReader{source: body}, 3)
	require.NoError(t, err)
	_, err = io.Copy(io.Discard, &sourceReader{source: body})
	require.NoError(t, err)
	store.abandon(fileid.ID{Volume: 1, BatchCount: 1}, "", body, store.pool.Client(address))
	require.Eventually(t, isOutageOver.Load, 20*time.Second, time.Millisecond)
	require.NoError(t, store.Close()) // It waits for the round in progress.
	return isDeleted.Load()
}
