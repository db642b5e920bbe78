package volumeserver

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

// corrupt flips a byte of the stored content, at an offset that is not near a record boundary.
func (s *testServer) corrupt(content []byte, offset int) {
	t := s.cluster.t
	names, err := s.disk.ReadDir("/disk")
	require.NoError(t, err)
	for _, name := range names {
		stored, err := vfs.ReadFile(s.disk, "/disk/"+name)
		require.NoError(t, err)
		if position := bytes.Index(stored, content[offset:offset+32]); position >= 0 {
			file, err := s.disk.OpenFile("/disk/"+name, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{^stored[position]}, int64(position))
			require.NoError(t, err)
			require.NoError(t, file.Close())
			return
		}
	}
	t.Fatal("the disk does not have the content")
}

func (s *testServer) hasIntactCopy(id fileid.ID, size int) bool {
	reader, err := s.getStore().Open(id.Key())
	if err != nil {
		return false
	}
	defer reader.Close()
	_, err = reader.WriteRange(io.Discard, 0, int64(size))
	return err == nil
}

func TestCorruptCopyIsServedFromAnotherReplicaAndRepaired(t *testing.T) {
	forEachSize(t, func(t *testing.T, size int) {
		c := startCluster(t)
		content := makeContent(1, size)
		id := c.save(content)
		c.a.corrupt(content, size*3/4)
		c.b.corrupt(content, size*3/4)
		c.a.get(id).expectContent(content)
		c.waitUntil("the repair", func() bool { return c.a.hasIntactCopy(id, size) })
	})
}

func TestCorruptBytesAreNeverReturned(t *testing.T) {
	c := startCluster(t)
	content := makeContent(1, largeSize)
	id := c.save(content)
	for _, server := range c.replicas {
		server.corrupt(content, 1<<20+1000)
	}
	require.Equal(t, content[:100], c.a.get(id, "Range", "bytes=0-99").expect(http.StatusPartialContent, "").body)
	c.a.get(id, "Range", "bytes=1049000-").expect(http.StatusServiceUnavailable, "intact copy")

	response, err := c.http.Get("http://" + c.a.address + "/" + id.String())
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.True(t, bytes.HasPrefix(content, body))
}

func TestPausedThirdReplicaCatchesUp(t *testing.T) {
	c := startCluster(t)
	c.save(makeContent(0, protocol.MaxInlineSize+1)) // Opens the connections.
	c.metadata.update(func() { c.metadata.showsCommitted = true })
	resume := c.c.pause()
	contents := map[fileid.ID][]byte{}
	// The largest exceeds the window and the socket buffers.
	for index, size := range []int{14 << 20, smallSize, largeSize} {
		id, content := c.assign(), makeContent(byte(index), size)
		c.a.put(id, content).expect(http.StatusCreated, "")
		contents[id] = content
	}
	c.waitUntil("released memory", func() bool { return c.a.uploadBuffers.GetUsedBytes() == 0 })
	resume()
	for id, content := range contents {
		c.waitForHolders(id, 3)
		require.True(t, c.c.hasCopy(id, content))
	}
}

func TestUploadNeedsTwoReplicas(t *testing.T) {
	forEachSize(t, func(t *testing.T, size int) {
		c := startCluster(t)
		id, content := c.assign(), makeContent(1, min(size, protocol.MaxInlineSize+1))
		c.c.stop()
		c.a.put(c.assign(), content).expect(http.StatusCreated, "")
		c.b.stop()
		c.a.put(id, content).expect(http.StatusServiceUnavailable, "fewer than two replicas")
		c.a.get(id).expect(http.StatusNotFound, "never saved")
	})
}

func TestFullDisks(t *testing.T) {
	c := startCluster(t)
	content := makeContent(1, smallSize*10)
	saved := c.save(content)
	fill := func(server *testServer) {
		server.disk.SetHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationWrite {
				return syscall.ENOSPC
			}
			return nil
		})
	}
	fill(c.a)
	c.a.put(c.assign(), content).expect(http.StatusCreated, "")
	fill(c.b)
	c.a.put(c.assign(), content).expect(http.StatusServiceUnavailable, `"code":"sealed"`).expect(http.StatusServiceUnavailable, "no space")
	c.a.get(saved).expectContent(content)
	c.a.delete(saved).expect(http.StatusServiceUnavailable, "repeat the delete")
	c.b.disk.SetHook(nil)
	c.a.delete(saved).expect(http.StatusAccepted, "")
	fill(c.b)
	fill(c.c)
	for _, size := range []int{smallSize, 1 << 20} {
		c.a.put(c.assign(), makeContent(1, size)).expect(http.StatusInsufficientStorage, "no space")
	}
}

func TestFailedDiskLeavesTheOtherInService(t *testing.T) {
	c := startCluster(t, func(config *Config) { config.Directories = []string{"/disk", "/second"} })
	content := makeContent(1, smallSize)
	id := c.save(content)
	c.a.disk.SetHook(func(operation vfs.Operation, name string) error {
		if operation == vfs.OperationSync && strings.HasPrefix(name, "/disk") {
			return syscall.EIO
		}
		return nil
	})
	c.a.put(c.assign(), content).expect(http.StatusCreated, "")
	c.waitUntil("a registration with one disk", func() (isRegistered bool) {
		c.metadata.update(func() { isRegistered = len(c.metadata.servers[0].Disks) == 1 })
		return isRegistered
	})
	// A disk that fails during a heartbeat keeps its replicas open until the next one.
	c.waitUntil("a closed replica", func() bool { return c.a.manager.Get(testVolume) == nil })
	c.a.get(id).expect(http.StatusTemporaryRedirect, "")
	c.a.send(http.MethodGet, "status", nil).expect(http.StatusOK, "input/output error")

	c.metadata.update(func() {
		c.metadata.setState(sealing)
		c.metadata.removeReplica(c.a.address)
		c.metadata.addReplica(c.a.address)
	})
	c.a.synchronize()
	c.a.get(id).expectContent(content)
	c.waitUntil("a copy on the second disk", func() bool { return c.a.hasCopy(id, content) })
	require.Equal(t, []*storage.Disk{c.a.getStore().Disk()}, c.a.disks.ListDisks())
}

func TestStalledUploaderTimesOut(t *testing.T) {
	forEachSize(t, func(t *testing.T, size int) {
		c := startCluster(t, func(config *Config) { config.ClientTimeout = 200 * time.Millisecond })
		id := c.assign()
		c.a.beginPut(id, size, makeContent(1, size-100)).readResponse().expect(http.StatusBadRequest, "stalled")
		c.requireNothingStored(id)
		for _, server := range c.replicas {
			c.waitUntil("released memory", func() bool { return server.uploadBuffers.GetUsedBytes() == 0 })
		}
	})
}

func TestStalledUploadsLeaveMemoryForReadsAndSmallUploads(t *testing.T) {
	const limit = 16 << 20
	c := startCluster(t, func(config *Config) { config.MemoryLimit = limit })
	content := makeContent(1, smallSize)
	photo := makeContent(2, largeSize)
	photoID := c.save(photo)
	for range 16 {
		c.a.beginPut(c.assign(), largeSize, make([]byte, 600_000))
	}
	c.waitUntil("the streams' share", func() bool { return !c.a.uploadBuffers.HasRoom(bufferpool.ShareStream) })
	c.a.beginPut(c.assign(), largeSize, nil).readResponse().expect(http.StatusServiceUnavailable, "overloaded")
	c.a.get(photoID).expectContent(photo)
	id := c.assign()
	c.a.put(id, content).expect(http.StatusCreated, "")
	c.a.get(id).expectContent(content)
}

func TestOverloadIsRefusedWithinTheMemoryLimit(t *testing.T) {
	// Encoding megabytes under the race detector can delay the pings past their timeouts.
	const limit, size = 64 << 10, 6 << 10
	c := startCluster(t, func(config *Config) { config.MemoryLimit = limit })
	content := makeContent(1, size)
	gate := make(chan struct{})
	for _, server := range c.replicas {
		server.disk.SetHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationSync {
				<-gate
			}
			return nil
		})
	}
	var outcomes []<-chan error
	for range 40 {
		outcomes = append(outcomes, c.a.startPut(c.assign(), content))
	}
	refusal := <-outcomes[39]
	usedBytes := c.a.uploadBuffers.GetUsedBytes()
	close(gate)
	require.ErrorContains(t, refusal, "overloaded")
	require.Less(t, usedBytes, int64(limit+2*size))
	require.NoError(t, <-outcomes[0])
}

// listReportedMissingCounts returns the missing counts that heartbeats carried for the replica of server a.
func (c *testCluster) listReportedMissingCounts() (missingCounts []uint32) {
	c.metadata.update(func() {
		for _, status := range c.metadata.reportedStatuses {
			if status.Replica == 1 {
				missingCounts = append(missingCounts, status.MissingCount)
			}
		}
	})
	return missingCounts
}

func (c *testCluster) waitForMissingCount(expected uint32) {
	c.t.Helper()
	c.waitUntil(fmt.Sprint("a missing count of ", expected), func() bool { return slices.Contains(c.listReportedMissingCounts(), expected) })
}

func (c *testCluster) clearReportedStatuses() {
	c.metadata.update(func() { c.metadata.reportedStatuses = nil })
}

func TestRestartedReplicaIsReportedAsUnknownUntilItIsCompared(t *testing.T) {
	c := startCluster(t)
	c.save(makeContent(1, smallSize))
	releaseComparison := c.metadata.delayCalls("GetFileStates")
	c.a.restartOn(c.a.disk)
	c.waitForMissingCount(protocol.UnknownMissingCount)
	c.clearReportedStatuses()
	releaseComparison()
	c.waitForMissingCount(0)
}

func TestReplicaThatIsCreatedOnARetryIsReportedAsUnknown(t *testing.T) {
	c := startCluster(t)
	content := makeContent(1, smallSize)
	id := c.save(content)
	c.waitForHolders(id, 3)
	require.NoError(t, c.a.getStore().Erase()) // as on a disk from before the volume's creation
	c.a.stop()
	c.a.disk.SetHook(func(operation vfs.Operation, name string) error {
		if operation == vfs.OperationOpen && strings.HasPrefix(name, fmt.Sprintf("/disk/%d-", testVolume)) {
			return syscall.ENOSPC
		}
		return nil
	})
	c.a.start()
	require.Nil(t, c.a.manager.Get(testVolume))

	releaseComparison := c.metadata.delayCalls("GetFileStates")
	c.clearReportedStatuses()
	c.a.disk.SetHook(nil)
	c.waitForMissingCount(protocol.UnknownMissingCount)
	c.metadata.update(func() { c.metadata.showsCommitted = true })
	releaseComparison()
	c.waitUntil("a repaired copy", func() bool { return c.a.hasCopy(id, content) })
}

func TestUnchangedReplicaIsReportedAgainAfterAnotherDiskFails(t *testing.T) {
	c := startCluster(t, func(config *Config) { config.Directories = []string{"/disk", "/second"} })
	c.waitForMissingCount(0)
	c.waitUntil("a heartbeat without statuses", func() (isEmpty bool) {
		c.metadata.update(func() { isEmpty = len(c.metadata.heartbeats[1].Replicas) == 0 })
		return isEmpty
	})
	c.clearReportedStatuses()

	store, err := c.a.disks.ListDisks()[1].CreateReplica(storage.ReplicaID{Volume: testVolume + 1, Replica: 1})
	require.NoError(t, err)
	c.a.disk.SetHook(func(operation vfs.Operation, name string) error {
		if operation == vfs.OperationSync && strings.HasPrefix(name, "/second") {
			return syscall.EIO
		}
		return nil
	})
	_, err = store.Append(storage.Upload{}, makeContent(1, smallSize))
	require.ErrorIs(t, err, storage.ErrDiskFailed)
	c.waitForMissingCount(0)
}

func TestDrainAnnouncesLeavingAndKeepsServing(t *testing.T) {
	c := startCluster(t)
	c.a.Drain(t.Context())
	c.waitUntil("a leaving heartbeat", func() (isLeaving bool) {
		c.metadata.update(func() { isLeaving = c.metadata.heartbeats[1].GetLeaving() })
		return isLeaving
	})
	c.a.put(c.assign(), nil).expect(http.StatusCreated, "")
}

func TestUploadDoesNotWaitForSilentReplicas(t *testing.T) {
	forEachSize(t, func(t *testing.T, size int) {
		c := startCluster(t)
		c.save(makeContent(1, size))
		contested := c.assign()
		c.b.plant(contested, []byte("other"))
		c.c.pause()
		c.a.put(contested, makeContent(1, size)).expect(http.StatusServiceUnavailable, "no answer for 700ms")
	})
}

func TestUploadWaitsForSlowDisks(t *testing.T) {
	c := startCluster(t)
	for _, server := range c.replicas {
		delay := sync.OnceFunc(func() { time.Sleep(time.Second) })
		server.disk.SetHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationSync {
				delay()
			}
			return nil
		})
	}
	c.a.put(c.assign(), nil).expect(http.StatusCreated, "")
}

func TestContestedUploadDoesNotWaitForAStalledDisk(t *testing.T) {
	c := startCluster(t)
	id := c.assign()
	c.b.plant(id, []byte("other"))
	gate := make(chan struct{})
	defer close(gate)
	c.c.disk.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationSync {
			<-gate
		}
		return nil
	})
	c.a.put(id, nil).expect(http.StatusServiceUnavailable, "no answer for 700ms")
}

// A server that reaches its peers but no metadata node counts the votes toward the timeout of the commit.
func TestSlowVotesDoNotPostponeARefusal(t *testing.T) {
	forEachSize(t, func(t *testing.T, size int) {
		c := startCluster(t)
		id, content := c.assign(), makeContent(1, size)
		for _, server := range c.replicas {
			delay := sync.OnceFunc(func() { time.Sleep(timeouts.Promised - timeouts.Request + 20*time.Millisecond) })
			server.disk.SetHook(func(operation vfs.Operation, _ string) error {
				if operation == vfs.OperationSync {
					delay()
				}
				return nil
			})
		}
		defer c.metadata.delayCalls("Commit")()
		// The commit's own timeout has another message.
		c.a.put(id, content).expect(http.StatusServiceUnavailable, "no commit of this server")
	})
}

func TestStreamDoesNotWaitForSilentReplicas(t *testing.T) {
	c := startCluster(t)
	c.save(makeContent(1, largeSize))
	c.b.pause()
	c.c.pause()
	// The content exceeds the socket buffers, so it never ends.
	upload := c.a.beginPut(c.assign(), 1<<30, nil)
	go func() { _, _ = io.Copy(upload.conn, io.LimitReader(rand.NewChaCha8([32]byte{}), 1<<30)) }()
	upload.readResponse().expect(http.StatusServiceUnavailable, "no answer for 700ms")
}
