package vfs

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadsOfPartlyCachedFilesAreComplete(t *testing.T) {
	content := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, flags := range []int{0, NoReadahead} {
		file, err := OS{}.OpenFile(filepath.Join(t.TempDir(), "content"), os.O_CREATE|flags)
		require.NoError(t, err)
		for offset := 0; offset < len(content); offset += PageSize { // Small writes make pages that can be evicted singly.
			_, err = file.WriteAt(content[offset:offset+PageSize], int64(offset))
			require.NoError(t, err)
		}
		require.NoError(t, file.Sync())
		for _, evictedFrom := range []int64{0, 64 << 10, 1 << 20} {
			require.NoError(t, file.EvictCache(evictedFrom, 0))
			output := make([]byte, len(content))
			count, err := file.ReadAt(output, 100)
			require.ErrorIs(t, err, io.EOF)
			require.True(t, bytes.Equal(content[100:], output[:count]), "evicted from offset %d", evictedFrom)
		}
		require.NoError(t, file.Close())
	}
}
