package volumeserver

import (
	"bytes"
	"net/http"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const sealing = protocol.VolumeState_VOLUME_STATE_SEALING

func TestFilesAreImmutable(t *testing.T) {
	forEachSize(t, func(t *testing.T, size int) {
		c := startCluster(t)
		x, y := makeContent(1, size), makeContent(2, size)
		id := c.save(x)
		for _, server := range c.replicas {
			server.put(id, x).expect(http.StatusCreated, "")
			server.put(id, y).expect(http.StatusConflict, "other content")
			server.get(id).expectContent(x)
		}
	})
}

func TestAtMostOneOfRacingContentsIsSaved(t *testing.T) {
	c := startCluster(t)
	for range 100 {
		id := c.assign()
		var outcomes []<-chan error
		for index, server := range c.replicas {
			outcomes = append(outcomes, server.startPut(id, []byte{byte(index)}))
		}
		var saved []byte
		for index, outcome := range outcomes {
			if err := <-outcome; err == nil {
				saved = append(saved, byte(index))
			}
		}
		require.LessOrEqual(t, len(saved), 1)
		for _, server := range c.replicas {
			if len(saved) == 0 {
				server.get(id).expect(http.StatusNotFound, "never saved")
			} else {
				server.get(id).expectContent(saved)
			}
		}
	}
}

func TestFileIsSavedOnlyAfterTwoFsyncsAndTheCommit(t *testing.T) {
	c := startCluster(t)
	var blockedCount atomic.Int32
	var resumeSyncs []func()
	for _, server := range c.replicas[1:] {
		gate := make(chan struct{})
		resume := sync.OnceFunc(func() { close(gate) })
		t.Cleanup(resume)
		resumeSyncs = append(resumeSyncs, resume)
		server.disk.SetHook(func(operation vfs.Operation, name string) error {
			if operation == vfs.OperationSync && strings.HasSuffix(name, ".data") {
				blockedCount.Add(1)
				<-gate
			}
			return nil
		})
	}
	releaseCommit := c.metadata.delayCalls("Commit")
	defer releaseCommit()
	id, content := c.assign(), makeContent(1, smallSize)
	outcome := c.a.startPut(id, content)
	c.waitUntil("one fsync done and two blocked", func() bool { return c.a.hasCopy(id, content) && blockedCount.Load() >= 2 })
	c.a.get(id).expect(http.StatusNotFound, "never saved")
	require.Zero(t, c.metadata.getCallCount("Commit"))

	resumeSyncs[0]()
	c.waitUntil("the commit call", func() bool { return c.metadata.getCallCount("Commit") > 0 })
	require.Empty(t, outcome)
	releaseCommit()
	require.NoError(t, <-outcome)

	// A power loss at the instant of the reply, after which one of the two holders stays down.
	diskB, diskC := c.b.copyDisk(), c.c.copyDisk()
	resumeSyncs[1]()
	c.a.stop()
	c.b.restartOn(diskB)
	c.c.restartOn(diskC)
	c.b.get(id).expectContent(content)
	c.c.get(id).expectContent(content)
}

func TestSeal(t *testing.T) {
	forEachSize(t, func(t *testing.T, size int) {
		c := startCluster(t)
		x := makeContent(1, size)
		saved, unsaved := c.save(x), c.assign()
		c.c.get(saved).expectContent(x) // Verifies c's copy.
		c.metadata.update(func() { c.metadata.setState(sealing) })
		// First the commit is refused, and then, once the replicas know of the seal, the content.
		for _, id := range []fileid.ID{unsaved, c.assign()} {
			response := c.a.put(id, x[:min(size, protocol.MaxInlineSize+1)]).expect(http.StatusServiceUnavailable, "assign a new file id")
			require.NotEmpty(t, response.Header.Get("Retry-After"))
			for _, server := range c.replicas {
				server.get(id).expect(http.StatusNotFound, "never saved")
			}
		}
		c.b.put(saved, x).expect(http.StatusCreated, "")
		c.a.stop()
		c.b.stop()
		c.c.put(saved, x).expect(http.StatusCreated, "")
		c.c.put(saved, makeContent(2, size)).expect(http.StatusConflict, "other content")
	})
}

// X is on a and b and its commit is delayed. b is rolled back, and Y is sent to b and c.
func TestRolledBackReplicaDoesNotVoteTwice(t *testing.T) {
	c := startCluster(t)
	id, x, y := c.assign(), makeContent(1, smallSize), makeContent(2, smallSize)
	c.c.plant(id, y)
	emptyDisk := c.b.copyDisk()
	releaseCommit := c.metadata.delayCalls("Commit")
	defer releaseCommit()
	c.a.startPut(id, x)
	c.waitUntil("the commit of X", func() bool { return c.metadata.getCallCount("Commit") > 0 })
	c.b.restartOn(emptyDisk)

	for _, server := range []*testServer{c.b, c.c} {
		require.Equal(t, rpc.Sealed, rpc.CodeOf(<-server.startPut(id, y)))
	}
	require.False(t, c.b.hasCopy(id, y))
	releaseCommit()
	c.waitForHolders(id, 2)
	for _, server := range c.replicas {
		server.get(id).expectContent(x)
	}
	// Keys that were granted after the restart are not affected.
	c.a.stop()
	c.b.put(c.assign(), y).expect(http.StatusCreated, "")
}

func TestLosingContentIsNeverServed(t *testing.T) {
	forEachSize(t, func(t *testing.T, size int) {
		c := startCluster(t)
		id, x, y := c.assign(), makeContent(1, size), makeContent(2, size)
		c.c.plant(id, y)
		diskWithY := c.c.copyDisk()
		c.c.put(id, x).expect(http.StatusCreated, "")

		// The repair has started, and cannot replace Y before it has pinned X's digest.
		releasePin := c.metadata.delayCalls("ReportHeld")
		defer releasePin()
		c.c.get(id).expectContent(x)
		c.waitUntil("the pin", func() bool { return c.metadata.getCallCount("ReportHeld") > 0 })
		c.c.get(id).expectContent(x)
		require.False(t, c.c.hasCopy(id, x))
		releasePin()
		// On a slow machine, the pin has timed out by now. The model has no background repair, so a read starts it again.
		c.waitUntil("3 holders", func() bool {
			c.c.get(id).expectContent(x)
			return c.metadata.countHolders(id.Key()) == 3
		})
		require.True(t, c.c.hasCopy(id, x))

		// The metadata now lists c as a holder, but its disk has Y again.
		c.a.stop()
		c.b.stop()
		c.c.restartOn(diskWithY)
		c.c.get(id).expect(http.StatusServiceUnavailable, "no reachable replica has an intact copy")
		request := &protocol.ReadCopyRequest{Volume: testVolume, Key: id.Key(), Length: 1, Holders: []uint32{3}}
		_, err := protocol.ReadCopy.Call(t.Context(), c.c.getClient(), request)
		require.ErrorContains(t, err, "not known to be the saved content")
		c.a.start()
		c.c.get(id).expectContent(x)
	})
}

func TestReadThatOpenedLosingContentDoesNotServeItAfterTheRepair(t *testing.T) {
	c := startCluster(t)
	id, x, y := c.assign(), makeContent(1, smallSize), makeContent(2, smallSize)
	c.c.plant(id, y)
	c.a.put(id, x).expect(http.StatusCreated, "")

	// The read has found the location of Y, and gets its record only after the repair.
	repaired := make(chan struct{})
	releaseRead := sync.OnceFunc(func() { close(repaired) })
	defer releaseRead()
	var hasRead atomic.Bool
	c.c.disk.SetHook(func(operation vfs.Operation, name string) error {
		isRequest := bytes.Contains(debug.Stack(), []byte("openHedged")) // The background repair reads too.
		if isRequest && operation == vfs.OperationRead && strings.HasSuffix(name, ".data") && !hasRead.Swap(true) {
			<-repaired
		}
		return nil
	})
	content := make(chan []byte, 1)
	request := &protocol.GetRequest{Id: protocol.EncodeFileID(id), Length: smallSize}
	protocol.Get.Start(c.c.getClient(), request, func(response *protocol.GetResponse, _ error) { content <- response.GetContent() })
	c.waitUntil("the read of Y", hasRead.Load)
	require.NoError(t, c.c.newMaintainedReplica(c.c.manager.Get(testVolume)).Repair(t.Context(), []uint32{id.Key()}, nil))
	releaseRead()
	require.Equal(t, x, <-content)
}

func TestNoticeForAnEarlierProcessIsIgnored(t *testing.T) {
	c := startCluster(t)
	id, x := c.assign(), makeContent(1, smallSize)
	c.c.plant(id, makeContent(2, smallSize))
	c.a.put(id, x).expect(http.StatusCreated, "")
	notice := &protocol.NotifyRequest{Incarnation: 1, NamedFiles: []uint64{protocol.PackFile(testVolume, id.Key())}}
	_, err := protocol.Notify.Call(t.Context(), c.c.getClient(), notice)
	require.NoError(t, err)
	c.c.get(id).expectContent(x)
}

func TestFileSurvivesTheReplacementOfBothHolders(t *testing.T) {
	c := startCluster(t)
	id, content := c.assign(), makeContent(1, smallSize)
	c.c.plant(id, content)
	c.c.stop()
	c.a.put(id, content).expect(http.StatusCreated, "")
	c.metadata.update(func() {
		c.metadata.showsCommitted = true
		c.metadata.setState(protocol.VolumeState_VOLUME_STATE_SEALED)
	})
	for _, replaced := range []*testServer{c.a, c.b} {
		added := c.addServer()
		c.metadata.update(func() { c.metadata.addReplica(added.address) })
		added.get(id).expectContent(content)
		c.waitForHolders(id, 3)
		release, resolved := c.metadata.delayCalls("Heartbeat"), replaced.manager.Get(testVolume)
		c.metadata.update(func() { c.metadata.removeReplica(replaced.address) })
		file, err := replaced.reads.NewReader(resolved).Open(t.Context(), id.Key()) // The server learns of its removal during this read, or just before.
		require.NoError(t, err)
		var read bytes.Buffer
		require.NoError(t, file.WriteRange(t.Context(), &read, 0, file.Info.Size))
		file.Close()
		require.Equal(t, content, read.Bytes())
		replaced.get(id).expect(http.StatusTemporaryRedirect, "")
		release()
	}
	c.c.start()
	c.c.get(id).expectContent(content)
	c.waitForHolders(id, 3)
}

func TestUnverifiedCopyIsNotServedWithoutAHolder(t *testing.T) {
	c := startCluster(t)
	id, content := c.assign(), makeContent(1, smallSize)
	c.c.plant(id, content)
	c.c.stop()
	c.a.put(id, content).expect(http.StatusCreated, "")
	c.a.stop()
	c.b.stop()
	c.c.start()
	c.c.get(id).expect(http.StatusServiceUnavailable, "no reachable replica")
}

func TestStalledCoordinatorDoesNotBlockARetry(t *testing.T) {
	forEachSize(t, func(t *testing.T, size int) {
		c := startCluster(t)
		id, content := c.assign(), makeContent(1, size)
		stalled := c.a.beginPut(id, size, content[:size-100])
		c.waitUntil("the stalled upload", func() bool { return c.a.uploadBuffers.GetUsedBytes() > 0 })
		resume := c.a.pause()
		c.b.put(id, content).expect(http.StatusCreated, "")
		resume()
		stalled.write(content[size-100:])
		stalled.readResponse().expect(http.StatusCreated, "")
		c.a.get(id).expectContent(content)
	})
}

func TestUploadAfterDeleteIsGone(t *testing.T) {
	forEachSize(t, func(t *testing.T, size int) {
		c := startCluster(t)
		id, content := c.assign(), makeContent(1, size)
		// No replica learns of the delete before the upload.
		defer c.metadata.delayCalls("Heartbeat")()
		c.metadata.update(func() { c.metadata.deleteKey(id.Key()) })
		c.b.put(id, content).expect(http.StatusGone, "deleted")
		for _, server := range c.replicas {
			server.get(id).expect(http.StatusNotFound, "deleted")
		}
		c.b.put(id, content[:smallSize]).expect(http.StatusGone, "deleted")
	})
}

func TestReadReflectsEveryAcknowledgedDelete(t *testing.T) {
	for name, deliver := range map[string]func(m *fakeMetadata, key uint32){
		"as a tombstone":      func(*fakeMetadata, uint32) {},
		"as a pending delete": func(m *fakeMetadata, key uint32) { m.pendingDeletes[key] = true },
		"by a feed reset":     func(m *fakeMetadata, _ uint32) { m.truncatedIndex = m.index },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			content := makeContent(1, smallSize)
			id := c.save(content)
			c.a.get(id).expectContent(content)
			defer c.metadata.delayCalls("Heartbeat")()
			c.metadata.update(func() {
				c.metadata.deleteKey(id.Key())
				deliver(c.metadata, id.Key())
			})
			c.a.get(id).expect(http.StatusNotFound, "deleted")
		})
	}
}

// A server that has listed a volume must not trust a node that has not applied the volume's placement.
func TestReadIgnoresANodeBehindTheVolumeList(t *testing.T) {
	c := startCluster(t)
	content := makeContent(1, smallSize)
	id := c.save(content)
	defer c.metadata.delayCalls("Heartbeat")()
	// The list is read at a later index than the registration, and the cursor stays there.
	c.metadata.update(func() { c.metadata.laggingSyncCount = 1 << 30 })
	releaseList := c.metadata.delayCalls("ListVolumes")
	listCount := c.metadata.getCallCount("ListVolumes")
	c.a.stop()
	c.a.launch()
	c.waitUntil("the list call", func() bool { return c.metadata.getCallCount("ListVolumes") > listCount })
	c.metadata.update(func() { c.metadata.index++ })
	releaseList()
	c.waitUntil("the replica", func() bool { return c.a.manager.Get(testVolume) != nil })
	_, err := c.a.manager.Get(testVolume).LoadStates(t.Context())
	require.ErrorContains(t, err, "no majority", "a barrier succeeded at a node that is behind the list")

	c.metadata.update(func() {
		c.metadata.deleteKey(id.Key())
		c.metadata.laggingSyncCount = 3
	})
	c.a.get(id).expect(http.StatusNotFound, "deleted")
}

func TestRolledBackReplicaIsRightFromItsFirstRead(t *testing.T) {
	c := startCluster(t)
	content := makeContent(1, smallSize)
	deleted := c.save(content)
	oldDisk := c.c.copyDisk()
	saved := c.save(content)
	c.c.delete(deleted).expect(http.StatusAccepted, "")
	c.c.stop()
	c.c.disk = oldDisk
	c.c.launch()
	c.c.get(deleted).expect(http.StatusNotFound, "deleted")
	c.c.get(saved).expectContent(content)
	c.waitUntil("the repair", func() bool { return c.c.hasCopy(saved, content) })
}

func TestServerWithAWipedDiskRedirects(t *testing.T) {
	c := startCluster(t)
	id := c.save(makeContent(1, smallSize))
	c.a.restartOn(vfs.NewMemory(2))
	require.Contains(t, c.a.get(id).expect(http.StatusTemporaryRedirect, "").Header.Get("Location"), c.b.address)
}

func TestNothingIsAnsweredWithoutTheMetadataMajority(t *testing.T) {
	c := startCluster(t)
	content := makeContent(1, smallSize)
	id := c.save(content)
	c.a.get(id).expectContent(content)
	c.metadata.update(func() { c.metadata.isUnavailable = true })
	c.a.get(id).expect(http.StatusServiceUnavailable, "no majority")
	c.a.put(c.assign(), content).expect(http.StatusServiceUnavailable, "no majority")
	c.a.delete(c.assign()).expect(http.StatusServiceUnavailable, "no majority")
	c.metadata.update(func() { c.metadata.isUnavailable = false })
	c.a.get(id).expectContent(content)
}
