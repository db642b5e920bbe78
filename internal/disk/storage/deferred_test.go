package storage

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

const deferredTestFileCount = 2 * maxDeferredTombstoneCount

func openSealedReplica(t *testing.T, memory *vfs.Memory) *ReplicaStore {
	r := openReplica(t, memory)
	storeFiles(t, r, deferredTestFileCount, 100)
	r.ReleaseTombstones()
	time.Sleep(time.Hour)
	return r
}

func TestDeletesOfASealedReplicaShareTheirSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const deleteCount, deleteInterval = 240, 150 * time.Second
		memory := vfs.NewMemory(1)
		r := openSealedReplica(t, memory)
		var syncCount atomic.Int32
		memory.SetHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationSync {
				syncCount.Add(1)
			}
			return nil
		})
		for key := range uint32(deleteCount) {
			previous := r.GetStats()
			r.StartDelete([]uint32{key + 1, key + 1})
			time.Sleep(deleteInterval)
			synctest.Wait()
			require.Equal(t, previous.FileCount-1, r.GetStats().FileCount)
			require.Greater(t, r.GetStats().GarbageBytes, previous.GarbageBytes)
		}
		time.Sleep(maxTombstoneDeferral)
		t.Logf("%d syncs for %d deletes", syncCount.Load(), deleteCount)
		require.LessOrEqual(t, int(syncCount.Load()), deleteCount/6)
		require.Equal(t, deferredTestFileCount-deleteCount, openReplica(t, crashClone(memory, vfs.DropUnsynced)).GetStats().FileCount)
	})
}

func TestDeferredTombstoneIsWrittenWithOtherWork(t *testing.T) {
	for name, work := range map[string]func(*testing.T, *ReplicaStore){
		"delete":     func(t *testing.T, r *ReplicaStore) { require.NoError(t, r.Delete(nil)) },
		"compaction": func(t *testing.T, r *ReplicaStore) { require.NoError(t, r.Compact(t.Context(), nil)) },
		"repair": func(t *testing.T, r *ReplicaStore) {
			_, err := storeFile(r, Upload{Key: 1, Mode: Replace}, makeContent(1, 100))
			require.ErrorIs(t, err, ErrDeleted)
		},
		"purge": func(_ *testing.T, r *ReplicaStore) {
			for key := range uint32(maxDeferredTombstoneCount - 1) {
				r.StartDelete([]uint32{key + 2})
			}
			synctest.Wait()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := openSealedReplica(t, vfs.NewMemory(1))
				r.StartDelete([]uint32{1})
				synctest.Wait()
				work(t, r)
				stored, _, err := r.ListKeys()
				require.NoError(t, err)
				require.False(t, stored.Contains(1))
				require.Equal(t, stored.Count(), r.GetStats().FileCount)
			})
		})
	}
}
