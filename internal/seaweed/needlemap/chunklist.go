package needlemap

import (
	"encoding/binary"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

// chunkIDSize is the length of an id in a chunk list: volume (4), key (8), cookie (4).
const chunkIDSize = 16

// EncodeChunkList returns the content of an Entry.ChunkList.
func EncodeChunkList(chunks []fileid.Needle) (encoded []byte) {
	order := binary.LittleEndian
	for _, chunk := range chunks {
		encoded = order.AppendUint32(order.AppendUint64(order.AppendUint32(encoded, chunk.Volume), chunk.Key), chunk.Cookie)
	}
	return encoded
}

// DecodeChunkList is the inverse of EncodeChunkList. It ignores an incomplete last id.
func DecodeChunkList(encoded []byte) (chunks []fileid.Needle) {
	order := binary.LittleEndian
	for id := range slices.Chunk(encoded[:len(encoded)-len(encoded)%chunkIDSize], chunkIDSize) {
		chunks = append(chunks, fileid.Needle{Volume: order.Uint32(id), Key: order.Uint64(id[4:]), Cookie: order.Uint32(id[12:])})
	}
	return chunks
}
