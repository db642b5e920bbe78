package storage

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/vfs"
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

func TestDirectBatchLongerThanItsStagingBuffers(t *testing.T) {
	options := makeOptions(vfs.OS{})
	options.Directory = t.TempDir()
	r := openReplicaWith(t, options)
	files := map[uint32][]byte{100: mustStore(t, r, 100, 1000)}
	var appends []*request
	for key := range uint32(stagingBuffersPerWrite + 1) {
		files[key] = makeContent(key, ExtentSize+int(key))
		appends = append(appends, &request{header: encodeHeader(&headerFields{kind: kindFile, key: key}, files[key]), payload: [][]byte{files[key]}})
	}
	require.NoError(t, r.committer.commitAll(appends))
	require.Zero(t, r.tail%vfs.PageSize)
	files[101] = mustStore(t, r, 101, 1000)
	requireFiles(t, r, files)

	// A rebuild of the index steps over the padding.
	require.NoError(t, r.Disk().Close())
	require.NoError(t, vfs.OS{}.Remove(r.index.path))
	requireFiles(t, openReplicaWith(t, options), files)
}
