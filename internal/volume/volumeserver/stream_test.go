package volumeserver

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

// streamedUpload is an upload at server a whose extents are 1 MiB, because memory is short.
// For the same reason, a replica that is one extent behind has to catch up from a disk.
type streamedUpload struct {
	*partialUpload
	id              fileid.ID
	content, unsent []byte
}

const shortExtentSize = 1 << 20

// reserveMemory takes a fraction of the memory for uploads at server a.
func (c *testCluster) reserveMemory(fraction float64) {
	for c.a.uploadBuffers.GetUsedFraction() < fraction {
		require.NoError(c.t, c.a.uploadBuffers.Reserve(1<<20, bufferpool.ShareRequest))
		c.t.Cleanup(func() { c.a.uploadBuffers.Unreserve(1 << 20) })
	}
}

func (c *testCluster) beginStream(extentCount int) *streamedUpload {
	c.reserveMemory(0.7)
	id, content := c.assign(), makeContent(1, extentCount*shortExtentSize+17)
	return &streamedUpload{c.a.beginPut(id, len(content), nil), id, content, content}
}

// sendExtents returns when the given replicas have written that many further extents.
func (u *streamedUpload) sendExtents(count int, replicas ...*testServer) {
	u.write(u.unsent[:count*shortExtentSize])
	u.unsent = u.unsent[count*shortExtentSize:]
	for _, server := range replicas {
		u.cluster.waitUntil("the extents at "+server.address, func() bool {
			return server.replicator.GetStreamedBytes() == int64(len(u.content)-len(u.unsent))
		})
	}
}

func (u *streamedUpload) finish() {
	u.write(u.unsent)
	u.readResponse().expect(http.StatusCreated, "")
}

func (s *testServer) hangDisk() (resume func()) {
	gate := make(chan struct{})
	s.disk.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationWrite || operation == vfs.OperationOpen {
			<-gate
		}
		return nil
	})
	resume = sync.OnceFunc(func() { close(gate) })
	s.cluster.t.Cleanup(resume)
	return resume
}

func TestStreamSurvivesAPauseOfEachPeer(t *testing.T) {
	c := startCluster(t)
	upload := c.beginStream(6)
	upload.sendExtents(1, c.a, c.b, c.c)
	resume := c.b.pause()
	upload.sendExtents(3, c.a, c.c)
	resume()
	c.c.pause()
	upload.sendExtents(2, c.a, c.b)
	upload.finish()
	c.b.get(upload.id).expectContent(upload.content)
}

func TestCoordinatorsDiskCatchesUpFromAPeer(t *testing.T) {
	c := startCluster(t)
	upload := c.beginStream(4)
	resume := c.a.hangDisk()
	upload.sendExtents(3, c.b, c.c)
	resume()
	c.c.stop()
	upload.sendExtents(1, c.a, c.b)
	upload.finish()
	c.a.get(upload.id).expectContent(upload.content)
}

func TestDrainWaitsForIncomingStreams(t *testing.T) {
	c := startCluster(t)
	upload := c.beginStream(1)
	upload.sendExtents(1, c.a, c.b, c.c)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	c.b.replicator.Drain(ctx)
	require.Error(t, ctx.Err())
	upload.finish()
	c.b.Drain(t.Context())
}

func TestSlowPhotoHoldsOnlyItsBytesAtItsCoordinator(t *testing.T) {
	c := startCluster(t)
	const sentSize = 600_000
	id, content := c.assign(), makeContent(1, storage.MaxAppendSize)
	upload := c.a.beginPut(id, len(content), content[:sentSize])
	c.waitUntil("the content", func() bool { return c.a.uploadBuffers.GetUsedBytes() >= sentSize })
	require.Less(t, c.a.uploadBuffers.GetUsedBytes(), int64(800<<10))
	time.Sleep(50 * time.Millisecond) // The start was fast enough to be forwarded.
	c.waitUntil("free memory at the peers", func() bool { return c.b.uploadBuffers.GetUsedBytes()+c.c.uploadBuffers.GetUsedBytes() == 0 })
	upload.write(content[sentSize:])
	upload.readResponse().expect(http.StatusCreated, "")
	c.b.get(id).expectContent(content)
}

func TestHungDiskHoldsABoundedPartOfTheMemory(t *testing.T) {
	c := startCluster(t, func(config *Config) { config.MemoryLimit = 48 << 20 })
	c.a.hangDisk()
	content := makeContent(1, 4<<20)
	for range 6 {
		c.a.put(c.assign(), content).expect(http.StatusCreated, "")
	}
	const stagingBytes = storage.ExtentSize // Of the write that hangs.
	c.waitUntil("the disk's quota", func() bool { return c.a.uploadBuffers.GetUsedBytes() < 18<<20+stagingBytes })
}

func TestContentLengthAboveTheFreeSpaceIsRefusedAtOnce(t *testing.T) {
	c := startCluster(t, func(config *Config) { config.DiskCapacity = 1 << 30 })
	c.a.beginPut(c.assign(), 2<<30, nil).readResponse().expect(http.StatusInsufficientStorage, "no space")
}

func TestLongestPhotoIsStreamedFirstWhenMemoryGetsShort(t *testing.T) {
	c := startCluster(t)
	c.reserveMemory(0.62)
	content := makeContent(1, storage.MaxAppendSize)
	const shortSize, longSize = 2 << 20, 7 << 20
	initialBytes := c.a.uploadBuffers.GetUsedBytes()
	short := c.a.beginPut(c.assign(), len(content), content[:shortSize])
	c.waitUntil("the short photo", func() bool { return c.a.uploadBuffers.GetUsedBytes() >= initialBytes+shortSize })
	require.Zero(t, c.a.replicator.GetStreamedBytes())
	long := c.a.beginPut(c.assign(), len(content), content[:longSize])
	c.waitUntil("the stream", func() bool { return c.a.replicator.GetStreamedBytes() > shortSize })
	short.write(content[shortSize:])
	long.write(content[longSize:])
	short.readResponse().expect(http.StatusCreated, "")
	long.readResponse().expect(http.StatusCreated, "")
}

func TestStalledCoordinatorDoesNotHoldTheDiskQuota(t *testing.T) {
	c := startCluster(t, func(config *Config) { config.MemoryLimit = 48 << 20 })
	c.c.stop()
	// Two of these photos fill the quota.
	for range 24 {
		request := &protocol.ReplicateRequest{
			Volume: testVolume, Replica: c.b.manager.Get(testVolume).ID(), Key: c.assign().Key(), IsWhole: true, SizeHint: storage.MaxAppendSize,
		}
		message, err := request.MarshalVT()
		require.NoError(t, err)
		conn, err := protocol.ReplicateStream.Open(t.Context(), c.b.getClient())
		require.NoError(t, err)
		defer conn.Close()
		_, err = conn.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(message))), message...))
		require.NoError(t, err)
	}
	c.a.put(c.assign(), makeContent(1, largeSize)).expect(http.StatusCreated, "")
}

func TestStreamIsRepeatedIfPeersLoseItAfterItsLastExtent(t *testing.T) {
	c := startCluster(t)
	c.reserveMemory(0.7)
	id, content := c.assign(), makeContent(1, 2*shortExtentSize)
	header := fmt.Sprintf("PUT /%v HTTP/1.1\r\nHost: test\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n", id, len(content))
	upload := c.a.beginRequest(header + string(content) + "\r\n")
	for _, server := range c.replicas {
		c.waitUntil("the extents", func() bool { return server.replicator.GetStreamedBytes() == int64(len(content)) })
	}
	for _, server := range []*testServer{c.b, c.c} {
		for socket := range server.sockets.Range {
			_ = socket.(net.Conn).Close()
		}
		c.waitUntil("the loss of the extents", func() bool { return server.replicator.GetStreamedBytes() == 0 })
	}
	upload.write([]byte("0\r\n\r\n"))
	upload.readResponse().expect(http.StatusCreated, "")
	c.b.get(id).expectContent(content)
}
