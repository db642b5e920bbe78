package importer

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
)

func TestReopeningReaderAllowsAnyOrder(t *testing.T) {
	content, openCount := []byte("0123456789abcdefghij"), 0
	reader := &reopeningReader{open: func() (io.ReadCloser, error) {
		openCount++
		return io.NopCloser(bytes.NewReader(content)), nil
	}}
	for _, offset := range []int{0, 4, 2, 13, 16, 0} {
		buffer := make([]byte, 4)
		_, err := reader.ReadAt(buffer, int64(offset))
		require.NoError(t, err)
		require.Equal(t, content[offset:offset+4], buffer)
	}
	require.Equal(t, 4, openCount)
	require.Equal(t, crc32.Checksum(content, castagnoli), reader.getChecksum())
	_, err := reader.ReadAt(make([]byte, 4), 18)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.ErrorIs(t, reader.close(), io.ErrUnexpectedEOF)
}

func TestStampKeepsItsStoredForm(t *testing.T) {
	version := stamp{Revision: 1, DeleteCount: 2, WriteCount: 3, IsInferred: true, Time: 4, Checksum: 5, NameChecksum: 6}
	encoded := importclient.Stamp{1: 1, 3: 2, 5: 3, 7: 1, 15: 4, 19: 5, 23: 6}
	require.Equal(t, len(encoded), binary.Size(version))
	require.Equal(t, encoded, version.encode())
	require.Equal(t, version, decodeStamp(encoded))
}
