package diskguard

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// badPageFS fails every write, and the reads of the second page of each file.
type badPageFS struct{ vfs.FS }

type badPageFile struct{ vfs.File }

func (b badPageFS) OpenFile(path string, flags int) (vfs.File, error) {
	file, err := b.FS.OpenFile(path, flags)
	return badPageFile{file}, err
}

func (f badPageFile) ReadAt(output []byte, offset int64) (int, error) {
	if offset/vfs.PageSize == 1 {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(output, offset)
}

func (badPageFile) WriteAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestWriteThatExtendsAnUnreadableLastPageDoesNotFailTheDisk(t *testing.T) {
	for end, expected := range map[int]error{vfs.PageSize + 200: ErrBadSector, 2*vfs.PageSize + 200: ErrFailed} {
		memory := vfs.NewMemory(1)
		require.NoError(t, memory.MkdirAll("/disk"))
		require.NoError(t, vfs.WriteFileAtomic(memory, "/disk/file", make([]byte, vfs.PageSize+100)))
		file, err := New(badPageFS{memory}, "/disk").OpenFile("/disk/file", os.O_CREATE)
		require.NoError(t, err)
		_, err = file.WriteAt(make([]byte, end), 0)
		require.ErrorIs(t, err, expected)
		require.NoError(t, file.Close())
	}
}
