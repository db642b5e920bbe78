package indexnode

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzIdentity(f *testing.F) {
	text := []byte("format 1 of cluster test")
	valid := binary.BigEndian.AppendUint32(text, crc32.ChecksumIEEE(text))
	f.Add(valid)
	f.Add(make([]byte, crc32.Size))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		require.Equal(t, bytes.Equal(encoded, valid), Config{ClusterID: "test"}.checkIdentity(encoded) == nil)
	})
}
