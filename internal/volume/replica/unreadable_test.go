package replica

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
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

func TestReadFaultDelaysTheErasureOfACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, m := vfs.NewMemory(1), &Manager{}
		store, volume := createStoreWithFile(t, memory, []byte("the only copy")), &protocol.Volume{Id: 7, Secret: make([]byte, fileid.SecretSize)}
		memory.SetHook(failReads)
		require.ErrorIs(t, m.keepDisplacedCopy(nil, store, nil, 1), syscall.EIO)
		require.ErrorIs(t, m.keepUniqueCopies(new(disk), store, volume, []uint32{1}), syscall.EIO)
		time.Sleep(5 * time.Minute)
		require.NoError(t, m.keepDisplacedCopy(nil, store, nil, 1))
		require.NoError(t, m.keepUniqueCopies(new(disk), store, volume, []uint32{1}))
	})
}

func TestDisplacedCopyHasTheBlocksAfterACorruptOne(t *testing.T) {
	memory, content := vfs.NewMemory(1), make([]byte, 100_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	store := createStoreWithFile(t, memory, content)
	file, err := memory.OpenFile("/disk/7-1.1.data", 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("corrupt"), 20_000)
	require.NoError(t, err)
	reader, err := store.Open(1)
	require.NoError(t, err)
	defer reader.Close()
	var kept bytes.Buffer
	require.NoError(t, writeIntactBlocks(&kept, reader, func(err error) bool { return errors.Is(err, storage.ErrCorrupt) }))
	clear(content[16<<10 : 32<<10])
	require.Equal(t, content, kept.Bytes())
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
