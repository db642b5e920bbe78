package client

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/rpc"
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
