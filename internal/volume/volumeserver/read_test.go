package volumeserver

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/disk/readcache"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func (s *testServer) isCached(id fileid.ID, index uint32) bool {
	block := s.readCache.Get(readcache.Key{Volume: id.Volume, File: id.Key(), Block: index})
	defer block.Release()
	return block != nil
}

// readUntilCached reads the block at index, and no other.
func (s *testServer) readUntilCached(id fileid.ID, content []byte, index int) {
	start, end := index*readcache.BlockSize, min((index+1)*readcache.BlockSize, len(content))
	for range 20 {
		body := s.get(id, "Range", fmt.Sprintf("bytes=%d-%d", start, end-1)).expect(http.StatusPartialContent, "").body
		require.True(s.cluster.t, bytes.Equal(content[start:end], body))
		if s.isCached(id, uint32(index)) {
			return
		}
	}
	s.cluster.t.Fatalf("block %d is not cached", index)
}

func TestCachedFileIsNotServedAfterItsDelete(t *testing.T) {
	forEachSize(t, func(t *testing.T, size int) {
		c := startCluster(t)
		content := makeContent(1, size)
		id := c.save(content)
		c.a.readUntilCached(id, content, 0)
		c.a.get(id).expectContent(content)
		c.b.delete(id).expect(http.StatusAccepted, "")
		c.a.get(id).expect(http.StatusNotFound, "deleted")
		require.True(t, c.a.isCached(id, 0))
	})
}

func TestCorruptBlockIsNotCached(t *testing.T) {
	c := startCluster(t)
	content := makeContent(1, largeSize)
	id := c.save(content)
	for _, server := range c.replicas {
		server.corrupt(content, readcache.BlockSize-1000)
	}
	for range 20 {
		body := c.a.get(id, "Range", "bytes=0-899999").expect(http.StatusPartialContent, "").body
		require.True(t, bytes.Equal(content[:900000], body))
	}
	require.False(t, c.a.isCached(id, 0))
}

func TestReadContinuesFromACachedBlockToAnotherReplica(t *testing.T) {
	c := startCluster(t)
	content := makeContent(1, largeSize)
	id := c.save(content)
	c.a.readUntilCached(id, content, 0)
	c.a.readUntilCached(id, content, 2)
	c.a.corrupt(content, readcache.BlockSize+1000)
	c.a.get(id).expectContent(content)
}

func TestReadThatLosesItsCopiesToADeleteIsNotFound(t *testing.T) {
	c := startCluster(t)
	content := makeContent(1, largeSize)
	id := c.save(content)
	c.a.corrupt(content, 1000)
	file, _, err := c.a.openFile(t.Context(), id, readAccess{})
	require.NoError(t, err)
	defer file.Close()
	c.b.delete(id).expect(http.StatusAccepted, "")
	c.waitUntil("the tombstones", func() bool { return !c.b.hasCopy(id, content) && !c.c.hasCopy(id, content) })
	_, err = file.Next(t.Context(), 0, largeSize)
	require.Equal(t, rpc.NotFound, rpc.CodeOf(err), err)
}
