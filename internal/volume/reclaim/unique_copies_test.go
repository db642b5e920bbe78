package reclaim

import (
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

func TestReadFaultDelaysTheErasureOfACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, m := vfs.NewMemory(1), new(replica.Manager)
		service := &Service{manager: m}
		disk, err := storage.OpenDisk(storage.Options{FS: memory, Directory: "/disk", ClusterID: "test", Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		defer disk.Close()
		store, err := disk.CreateReplica(storage.ReplicaID{Volume: 7, Replica: 1})
		require.NoError(t, err)
		_, err = store.Append(storage.Upload{Key: 1}, []byte("the only copy"))
		require.NoError(t, err)
		volume := &protocol.Volume{Id: 7, Secret: make([]byte, fileid.SecretSize)}
		memory.SetHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationRead {
				return syscall.EIO
			}
			return nil
		})
		require.ErrorIs(t, m.QuarantineCopy(nil, store, nil, 1), syscall.EIO)
		require.ErrorIs(t, service.keepUniqueCopies(new(replica.Disk), store, volume, []uint32{1}), syscall.EIO)
		time.Sleep(5 * time.Minute)
		require.NoError(t, m.QuarantineCopy(nil, store, nil, 1))
		require.NoError(t, service.keepUniqueCopies(new(replica.Disk), store, volume, []uint32{1}))
	})
}
