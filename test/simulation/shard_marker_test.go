package simulation

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/erasure/shard"
)

func TestSerialInAShardSkipsTheChecksumsOfABlock(t *testing.T) {
	const serial = 0x0102030405060708
	checksums := bytes.Repeat([]byte{0xff}, shard.BlockSize-shard.PayloadSize)
	for offset := shard.PayloadSize - markerLength; offset <= shard.PayloadSize-len(markerPrefix); offset++ {
		payloads := make([]byte, 2*shard.PayloadSize)
		copy(payloads[offset:], (&content{serial: serial, size: 64}).getBytes())
		data := slices.Concat(payloads[:shard.PayloadSize], checksums, payloads[shard.PayloadSize:], checksums)
		require.EqualValues(t, serial, readShardSerial(data, offset), "offset %d", offset)
	}
}
