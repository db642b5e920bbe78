package quarantine

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

func TestQuarantinedCopyHasTheBlocksAfterACorruptOne(t *testing.T) {
	memory, content := vfs.NewMemory(1), make([]byte, 100_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	disk, err := storage.OpenDisk(storage.Options{FS: memory, Directory: "/disk", ClusterID: "test", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer disk.Close()
	store, err := disk.CreateReplica(storage.ReplicaID{Volume: 7, Replica: 1})
	require.NoError(t, err)
	_, err = store.Append(storage.Upload{Key: 1}, content)
	require.NoError(t, err)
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
