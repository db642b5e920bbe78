package client

import (
	"bytes"
	"context"
	"hash/crc32"
	"net/http"
	"net/http/httptest"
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
	const abandonedSize = maxHedgedSize + 1
	require.False(t, deletesSavedFile(t, make([]byte, abandonedSize), make([]byte, abandonedSize+1)), "a file of another size")
	isDeleted := deletesSavedFile(t, make([]byte, abandonedSize), bytes.Repeat([]byte{1}, abandonedSize))
	const title = "The Go client can delete a saved file that has an id which it abandoned"
	knownbug.ExpectFailure(t, title, "deleted a file with other content", func(t require.TestingT) {
		require.False(t, isDeleted, "the client has deleted a file with other content of the same size")
	})
}

// deletesSavedFile abandons the id of abandonedContent during an outage, after which that id has savedContent.
// It reports whether the client deletes the id after the outage.
func deletesSavedFile(t *testing.T, abandonedContent, savedContent []byte) bool {
	var isOutageOver, isDeleted atomic.Bool
	server := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleClient}, nil })
	listener := httptest.NewServer(server)
	t.Cleanup(listener.Close)
	t.Cleanup(server.Close)
	address := listener.Listener.Addr().String()
	protocol.Lookup.Handle(server, func(context.Context, *protocol.LookupRequest) (*protocol.LookupResponse, error) {
		return &protocol.LookupResponse{Locations: []*protocol.Location{{Address: address}}}, nil
	})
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
	body, err := store.newSource(t.Context(), bytes.NewReader(abandonedContent))
	require.NoError(t, err)
	defer body.close()
	store.abandon(fileid.ID{Volume: 1, BatchCount: 1}, "", body, store.pool.Client(address))
	require.Eventually(t, isOutageOver.Load, 20*time.Second, time.Millisecond)
	require.NoError(t, store.Close()) // It waits for the round in progress.
	return isDeleted.Load()
}
