package storage

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func TestWaitingReplicasAreWrittenAndThenSyncedTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const replicaCount, filesPerReplica, syncDuration = 4, 5, time.Second / 10
		memory := vfs.NewMemory(1)
		first := openReplica(t, memory)
		var mutex sync.Mutex
		var operations []vfs.Operation
		memory.SetHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationWrite || operation == vfs.OperationSync {
				mutex.Lock()
				operations = append(operations, operation)
				mutex.Unlock()
			}
			if operation == vfs.OperationSync {
				time.Sleep(syncDuration)
			}
			return nil
		})
		var uploads sync.WaitGroup
		start := time.Now()
		uploads.Go(func() { mustStore(t, first, 0, 100) })
		for key := range uint32(replicaCount * filesPerReplica) {
			time.Sleep(time.Millisecond)
			r, err := first.disk.CreateReplica(ReplicaID{Volume: key % replicaCount})
			require.NoError(t, err)
			uploads.Go(func() { mustStore(t, r, key, 100) })
		}
		uploads.Wait()
		require.Equal(t, 2*syncDuration, time.Since(start))
		write, sync := []vfs.Operation{vfs.OperationWrite}, []vfs.Operation{vfs.OperationSync}
		require.Equal(t, slices.Concat(write, sync, slices.Repeat(write, replicaCount), slices.Repeat(sync, replicaCount)), operations)
		memory.SetHook(nil)
	})
}
