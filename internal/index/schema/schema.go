// Package schema defines the commands, results, queries and row values of the name index, and their
// limits. Package names has the row keys and the semantics.
//
// Two kinds of id are byte strings, with big-endian integers:
//
//	file id    | volume 4 | base key 3 | batch count 1 | batch index 1 | MAC 8 |
//	upload id  | number 8 | nonce 16 |
//
// No message has a map, so equal messages have equal encodings, which the state digest requires.
package schema

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// BaseVersion is the first cluster version with a name index.
const BaseVersion = uint32(version.Cluster4)

// Sizes of ids, in bytes.
const (
	FileIDSize      = 17
	UploadNonceSize = 16
	UploadIDSize    = 8 + UploadNonceSize
)

// KeysPerOwnedRow is the number of bits in OwnedKeys.
const KeysPerOwnedRow = 1024

// NewCommand returns a command of this kind, with the cluster version that it requires.
func NewCommand(kind isCommand_Kind) *Command {
	return &Command{ClusterVersion: BaseVersion, Kind: kind}
}

// EncodeFileID returns the binary form of an assigned id. Imported ids have none.
func EncodeFileID(id fileid.ID) []byte {
	encoded := binary.BigEndian.AppendUint32(make([]byte, 0, FileIDSize), id.Volume)
	encoded = binary.BigEndian.AppendUint32(encoded, id.BaseKey<<8|uint32(id.BatchCount))
	return binary.BigEndian.AppendUint64(append(encoded, id.BatchIndex), id.MAC)
}

// DecodeFileID is the inverse of EncodeFileID.
func DecodeFileID(encoded []byte) (fileid.ID, error) {
	if len(encoded) != FileIDSize {
		return fileid.ID{}, fmt.Errorf("file_id has %d bytes, expected %d", len(encoded), FileIDSize)
	}
	return fileid.New(binary.BigEndian.Uint32(encoded), binary.BigEndian.Uint32(encoded[4:])>>8,
		uint32(encoded[7]), uint32(encoded[8]), binary.BigEndian.Uint64(encoded[9:]))
}

// HasCondition reports whether the upload was created with a condition. t may be nil.
func (t *MultipartTarget) HasCondition() bool {
	return t.GetIfMatch() != "" || t.GetIfNoneMatch() != ""
}

// FormatETag returns the object's S3 ETag, without quotes.
func (o *Object) FormatETag() string {
	if len(o.ContentMd5) > 0 {
		return hex.EncodeToString(o.ContentMd5)
	} else if o.PartCount == 0 {
		return hex.EncodeToString(o.Md5)
	}
	return hex.EncodeToString(o.Md5) + "-" + strconv.FormatUint(uint64(o.PartCount), 10)
}
