// Package protocol declares the procedures that clients, volume servers and
// metadata nodes call on each other. The .proto files state their contracts.
package protocol

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

// MaxInlineSize is the largest content that travels in one frame between a
// client and a volume server. Larger content is streamed over HTTP, so that it
// does not delay the calls that share the connection.
const MaxInlineSize = 256 << 10

// PackFile returns the wire form of a file: volume<<32 | key.
func PackFile(volume, key uint32) uint64 { return uint64(volume)<<32 | uint64(key) }

// UnpackFile is the inverse of PackFile.
func UnpackFile(file uint64) (volume, key uint32) { return uint32(file >> 32), uint32(file) }

// HashReplica returns a replica's term of HeartbeatRequest.ReplicaDigest.
func HashReplica(volume, replica uint32) uint64 {
	return xxh3.Hash(binary.LittleEndian.AppendUint64(make([]byte, 0, 8), PackFile(volume, replica)))
}

// EncodeFileID returns the wire form of id.
func EncodeFileID(id fileid.ID) *FileID {
	return &FileID{
		Volume: id.Volume, BaseKey: id.BaseKey, Mac: id.MAC,
		BatchCount: uint32(id.BatchCount), BatchIndex: uint32(id.BatchIndex), IsNeedle: id.IsNeedle,
	}
}

// Decode returns the id, or an error if a field is out of range.
func (x *FileID) Decode() (fileid.ID, error) {
	if x.GetIsNeedle() {
		return fileid.ID{
			Volume: x.Volume, BaseKey: x.BaseKey % fileid.KeyLimit, BatchCount: uint8(x.BatchCount), BatchIndex: uint8(x.BatchIndex), MAC: x.Mac, IsNeedle: true,
		}, nil
	}
	return fileid.New(x.GetVolume(), x.GetBaseKey(), x.GetBatchCount(), x.GetBatchIndex(), x.GetMac())
}
