package storage

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// assertDurableNames accepts a new index that a power loss removes, since that is rebuilt.
func assertDurableNames(t *testing.T, memory *vfs.Memory) {
	visible, _ := memory.Clone().ReadDir(testDirectory)
	durable, _ := crashClone(memory, vfs.DropUnsynced).ReadDir(testDirectory)
	assert.Subset(t, visible, durable)
	assert.Subset(t, append(durable, filepath.Base(testIndexPath)), visible)
}

func assertDurableLog(t *testing.T, memory *vfs.Memory) {
	visible, _ := vfs.ReadFile(memory.Clone(), testSegmentPath)
	durable, _ := vfs.ReadFile(crashClone(memory, vfs.DropUnsynced), testSegmentPath)
	assert.Equal(t, makeDigest(visible), makeDigest(durable), "the log has %d bytes, and %d after a power loss", len(visible), len(durable))
}

// A power loss during or after a start must not undo what a later step of that start has relied on.
func TestRecoveryReliesOnlyOnSyncedState(t *testing.T) {
	writeUnsynced := func(t *testing.T, memory *vfs.Memory, path string, offset int64) {
		file, err := memory.OpenFile(path, 0)
		require.NoError(t, err)
		defer file.Close()
		_, err = file.WriteAt(makeContent(1, 100), offset)
		require.NoError(t, err)
	}
	for name, damage := range map[string]func(*testing.T, *ReplicaStore, *vfs.Memory){
		"unsynced name": func(t *testing.T, _ *ReplicaStore, memory *vfs.Memory) {
			require.NoError(t, memory.Rename(testDirectory+"/"+lockFileName, testDirectory+"/renamed"))
		},
		"torn record": func(t *testing.T, r *ReplicaStore, memory *vfs.Memory) {
			writeUnsynced(t, memory, testSegmentPath, r.tail.offset())
		},
		"journal": func(t *testing.T, r *ReplicaStore, _ *vfs.Memory) {
			openJournal(t, r.disk)
			mustStore(t, r, 2, 100)
		},
		"corrupt index": func(t *testing.T, _ *ReplicaStore, memory *vfs.Memory) { writeUnsynced(t, memory, testIndexPath, 0) },
		"lost identity": func(t *testing.T, _ *ReplicaStore, memory *vfs.Memory) {
			require.NoError(t, memory.Remove(testIndexPath))
			require.NoError(t, memory.Remove(testDirectory+"/disk.json"))
			require.NoError(t, memory.Remove(testDirectory+"/disk.copy.json"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			memory := vfs.NewMemory(1)
			r := openReplica(t, memory)
			mustStore(t, r, 1, 100)
			require.NoError(t, r.checkpoint())
			damage(t, r, memory)

			killed := crashClone(memory, vfs.KeepUnsynced)
			killed.SetHook(func(operation vfs.Operation, path string) error {
				if operation == vfs.OperationRead && path == testSegmentPath {
					assertDurableLog(t, killed)
					assertDurableNames(t, killed)
				} else if operation == vfs.OperationOpen && strings.HasSuffix(path, vfs.TemporarySuffix) {
					assertDurableNames(t, killed)
				}
				return nil
			})
			disk, err := OpenDisk(makeOptions(killed))
			require.NoError(t, err)
			defer disk.Close()
			killed.SetHook(nil)
			assertDurableNames(t, killed)
			assertDurableLog(t, killed)
		})
	}
}
