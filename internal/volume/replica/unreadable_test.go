package replica

import (
	"log/slog"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

func openMemoryDisk(t *testing.T, memory *vfs.Memory) *storage.Disk {
	opened, err := storage.OpenDisk(storage.Options{FS: memory, Directory: "/disk", ClusterID: "test", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = opened.Close() })
	return opened
}

func createStoreWithFile(t *testing.T, memory *vfs.Memory, content []byte) *storage.ReplicaStore {
	store, err := openMemoryDisk(t, memory).CreateReplica(storage.ReplicaID{Volume: 7, Replica: 1})
	require.NoError(t, err)
	_, err = store.Append(storage.Upload{Key: 1}, content)
	require.NoError(t, err)
	return store
}

func failReads(operation vfs.Operation, _ string) error {
	if operation == vfs.OperationRead {
		return syscall.EIO
	}
	return nil
}

func TestRecoveryGetsNoListingThatAReadFaultHasShortened(t *testing.T) {
	memory := vfs.NewMemory(1)
	createStoreWithFile(t, memory, []byte("saved"))
	killed := memory.Clone()
	killed.SetHook(func(operation vfs.Operation, name string) error {
		if name != "/disk/7-1.1.data" {
			return nil
		}
		return failReads(operation, name)
	})
	store := openMemoryDisk(t, killed).ListReplicas()[0]
	_, _, err := listEvidenceKeys(store)
	require.ErrorContains(t, err, "cannot all be listed")
	killed.SetHook(nil)
	stored, _, err := listEvidenceKeys(store)
	require.NoError(t, err)
	require.True(t, stored.Contains(1))
}
