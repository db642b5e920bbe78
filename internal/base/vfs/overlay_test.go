package vfs

import (
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOverlayEqualsARealFileAndLeavesItsSourceUnchanged(t *testing.T) {
	const maxSize = 6 * PageSize
	for seed := range uint64(20) {
		random, directory := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		drawContent := func(length int) []byte {
			content := make([]byte, length)
			for index := range content {
				content[index] = byte(1 + random.IntN(255))
			}
			return content
		}
		original, sourcePath, modelPath := drawContent(random.IntN(maxSize)), filepath.Join(directory, "source"), filepath.Join(directory, "model")
		require.NoError(t, os.WriteFile(sourcePath, original, 0o400))
		require.NoError(t, os.WriteFile(modelPath, original, 0o600))
		overlay, err := NewOverlay(NewReadOnlyOS(), directory)
		require.NoError(t, err)
		file, err := overlay.OpenFile(sourcePath, 0)
		require.NoError(t, err)
		model, err := OS{}.OpenFile(modelPath, 0)
		require.NoError(t, err)
		for range 60 {
			offset, content := random.Int64N(maxSize), drawContent(1+random.IntN(2*PageSize))
			switch random.IntN(6) {
			case 0:
				require.NoError(t, file.WriteVectorAt([][]byte{content}, offset))
				require.NoError(t, model.WriteVectorAt([][]byte{content}, offset))
			case 1:
				require.NoError(t, file.Truncate(offset))
				require.NoError(t, model.Truncate(offset))
			default:
				expected := make([]byte, len(content))
				expectedCount, expectedErr := model.ReadAt(expected, offset)
				count, err := file.ReadAt(content, offset)
				require.Equal(t, expectedErr, err, "seed %d", seed)
				require.Equal(t, expected[:expectedCount], content[:count], "seed %d", seed)
			}
		}
		for _, opened := range []io.Closer{file, model} {
			require.NoError(t, opened.Close())
		}
		require.NoError(t, WriteFileAtomic(overlay, sourcePath, []byte("replaced")))
		require.NoError(t, overlay.Remove(modelPath))
		replaced, err := ReadFile(overlay, sourcePath)
		require.NoError(t, err)
		require.Equal(t, "replaced", string(replaced))

		stored, err := os.ReadFile(sourcePath)
		require.NoError(t, err)
		require.Equal(t, original, stored, "seed %d", seed)
		names, err := OS{}.ReadDir(directory)
		require.NoError(t, err)
		require.Equal(t, []string{"model", "source"}, names)
	}
}
