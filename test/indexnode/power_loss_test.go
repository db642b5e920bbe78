package indexnode

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
)

// crashImage is a disk after a power loss that followed acknowledgedCount writes.
type crashImage struct {
	disk              *vfs.Memory
	description       string
	acknowledgedCount uint64
}

// recordCrashImages simulates a power loss before each operation that makes a change durable or visible, until the result is called.
func recordCrashImages(disk *vfs.Memory, acknowledgedCount *atomic.Uint64) (stopRecording func() []crashImage) {
	var mutex sync.Mutex
	var images []crashImage
	disk.SetHook(func(operation vfs.Operation, name string) error {
		isStep := operation == vfs.OperationSync || operation == vfs.OperationSyncDir || operation == vfs.OperationRename || operation == vfs.OperationRemove
		if !isStep || operation == vfs.OperationSync && strings.HasSuffix(name, ".wal") { // The log's tests cover its commits.
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, mode := range []vfs.CrashMode{vfs.DropUnsynced, vfs.TearUnsynced} {
			count := acknowledgedCount.Load()
			image := crashImage{disk.Clone(), fmt.Sprintf("crash mode %d before %s of %s", mode, operation, name), count}
			image.disk.Crash(mode)
			images = append(images, image)
		}
		return nil
	})
	return func() []crashImage {
		disk.SetHook(nil)
		mutex.Lock()
		defer mutex.Unlock()
		return images
	}
}

// A single node has no peer that could hide a loss.
func TestPowerLossAtEachStepOfSingleNode(t *testing.T) {
	limits := smallLimits
	limits.JournalBytes = 1
	runSimulation(t, 1, 1, limits, func(t *testing.T, s *simulation) {
		h, bucketID := s.hosts[0], s.client.createBucket(t)
		session := s.client.openSession(t)
		var acknowledgedCount atomic.Uint64
		stopRecording := recordCrashImages(h.disk, &acknowledgedCount)
		for value := range uint64(120) {
			_, err := session.submitBatch(t.Context(), newPut(bucketID, fmt.Sprintf("%0500d", value), value))
			require.NoError(t, err)
			acknowledgedCount.Add(1)
			time.Sleep(10 * time.Millisecond)
		}
		require.Greater(t, h.node.GetStatus().FirstJournalSequence, uint64(50))
		images := stopRecording()
		for _, image := range images {
			h.restartOnDisk(image.disk)
			require.GreaterOrEqual(t, uint64(len(s.client.listValues(t, bucketID, ""))), image.acknowledgedCount, image.description)
		}
		t.Logf("verified %d images", len(images))
	})
}

func TestPowerLossAtEachStepOfCatchingUp(t *testing.T) {
	for _, source := range []string{"journal", "checkpoint"} {
		t.Run(source, func(t *testing.T) {
			limits := smallLimits
			if source == "journal" {
				limits.SegmentBytes = 1 << 20 // No full segment causes a sync.
			}
			runSimulation(t, 1, 3, limits, func(t *testing.T, s *simulation) {
				h, w := s.hosts[0], startWorkload(t, s.client, 50*time.Millisecond)
				h.crashNode(vfs.DropUnsynced)
				time.Sleep(2 * time.Second)
				if source == "checkpoint" {
					s.waitUntilTrimmed(h)
					h.disk = vfs.NewMemory(1)
				}
				stopRecording := recordCrashImages(h.disk, new(atomic.Uint64))
				h.startNode()
				w.stopAndVerify()
				images, status := stopRecording(), h.node.GetStatus()
				require.Equal(t, source == "checkpoint", status.CopiedCheckpointCount > 0)
				require.Positive(t, status.CopiedCheckpointCount+status.FetchedCommandCount)

				expected := s.client.listValues(t, w.bucketID, "")
				for _, image := range images {
					// The log opens without peers only if the state is whole, and its journal reaches the snapshot.
					s.isolateHost(h)
					h.restartOnDisk(image.disk)
					waitUntil(t, "the log opens after "+image.description, func() bool { return h.node.GetStatus().Phase >= indexrpc.NodeStatus_JOINING })
					s.network.RestoreLinks()
					require.Equal(t, expected, s.client.selectNode(0).listValues(t, w.bucketID, ""), image.description)
				}
				t.Logf("verified %d images", len(images))
			})
		})
	}
}
