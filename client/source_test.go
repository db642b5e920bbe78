package client

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestRepeatedCallSavesTheWholeContent(t *testing.T) {
	content := newContent(1000)
	for name, reader := range map[string]io.Reader{
		"random access": bytes.NewReader(content), "seeker": struct{ io.ReadSeeker }{bytes.NewReader(content)}, "buffer": bytes.NewBuffer(content),
	} {
		t.Run(name, func(t *testing.T) {
			cluster, store := startMockCluster(t)
			cluster.refusedBelow, cluster.refusal = 1, rpc.PermissionDenied
			_, err := io.CopyN(io.Discard, reader, 10)
			require.NoError(t, err)
			assignment, err := store.Assign(t.Context())
			require.NoError(t, err)
			_, err = store.Put(t.Context(), assignment, reader, Attributes{})
			require.ErrorIs(t, err, ErrUnauthorized)

			info, err := store.Upload(t.Context(), reader, Attributes{})
			require.NoError(t, err)
			requireRange(t, store, info.ID, 0, -1, content[10:])
			if buffer, ok := reader.(*bytes.Buffer); ok {
				require.Zero(t, buffer.Len())
			}
		})
	}
}

func TestContentLengthOfZeroMeansUnknown(t *testing.T) {
	_, store := startMockCluster(t)
	for _, size := range []int{0, 100, maxHedgedSize + 1} {
		content := newContent(size)
		info, err := store.Upload(t.Context(), statedStream{bytes.NewReader(content), 0}, Attributes{})
		require.NoError(t, err)
		requireRange(t, store, info.ID, 0, -1, content)
	}
}

// wrongSizeFile reports a size that is not its length, as the files of sysfs do.
type wrongSizeFile struct {
	*os.File
	size int64
}

func (f wrongSizeFile) Seek(offset int64, whence int) (int64, error) {
	if whence == io.SeekEnd {
		offset, whence = f.size+offset, io.SeekStart
	}
	return f.File.Seek(offset, whence)
}

func TestFileWithAWrongSizeIsReadToItsEnd(t *testing.T) {
	_, store := startMockCluster(t)
	content, path := newContent(1000), filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	for _, size := range []int64{0, 999, 1000, 1001, 4096} {
		info, err := store.Upload(t.Context(), wrongSizeFile{file, size}, Attributes{})
		require.NoError(t, err, "size %d", size)
		requireRange(t, store, info.ID, 0, -1, content)
	}
	_, err = store.Upload(t.Context(), io.NewSectionReader(file, 0, 1001), Attributes{})
	require.Error(t, err, "a size that the caller states must be met")
}
