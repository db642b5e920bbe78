package storage

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// limitedFS fails as a process does that has maxOpenFiles descriptors.
type limitedFS struct {
	*countingFS
	maxOpenFiles int64
}

func (l limitedFS) OpenFile(name string, flags int) (vfs.File, error) {
	if l.openCount.Load() >= l.maxOpenFiles {
		return nil, syscall.EMFILE
	}
	return l.countingFS.OpenFile(name, flags)
}

func TestFileCacheEvictsAFileWhenDescriptorsRunOut(t *testing.T) {
	const maxOpenFiles = 32
	options := makeOptions(limitedFS{&countingFS{FS: vfs.NewMemory(1)}, maxOpenFiles})
	options.MaxOpenFiles, options.DisableJournal = DefaultMaxOpenFiles, true
	disk := openReplicaWith(t, options).Disk()
	var err error
	for volume := uint32(100); volume < 100+2*maxOpenFiles && err == nil; volume++ {
		var replica *ReplicaStore
		if replica, err = disk.CreateReplica(ReplicaID{Volume: volume}); err == nil {
			_, err = storeFile(replica, Upload{Key: 1}, makeContent(1, 100))
		}
	}
	require.NoError(t, err)
}
