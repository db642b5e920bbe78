// Package fileid parses, formats and authenticates file ids.
//
//	17,00002a03c4f1e9a07b3d5528_2
//	│  │     │ │                └ batch index, decimal; omitted when 0
//	│  │     │ └ MAC, 64 bits
//	│  │     └ batch count, 8 bits
//	│  └ base key, 24 bits
//	└ volume id, decimal
package fileid

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
)

const (
	// KeyLimit is the number of keys in a volume.
	KeyLimit = 1 << 24
	// MaxBatchCount is the largest number of files that one assigned id covers.
	MaxBatchCount = 255

	binarySize = 12
	// maxLeadingZeros are the hex digits before the last of the batch count, which is not 0.
	maxLeadingZeros = 7
)

// ID identifies one file. Its fields are in range if it comes from New, Parse or
// Signer.Sign; only Signer.Verify shows that it was issued.
type ID struct {
	Volume     uint32
	BaseKey    uint32
	BatchCount uint8
	BatchIndex uint8
	// IsNeedle is set if the text is no id of this system. The other fields then hold the bits of a Needle.
	IsNeedle bool
	MAC      uint64
}

// New returns the id with the given fields, or an error that names the one out of range.
func New(volume, baseKey, batchCount, batchIndex uint32, mac uint64) (ID, error) {
	switch {
	case batchCount == 0 || batchCount > MaxBatchCount:
		return ID{}, fmt.Errorf("batch count %d is not between 1 and %d", batchCount, MaxBatchCount)
	case batchIndex > 0 && batchCount == 1:
		return ID{}, fmt.Errorf(`batch index %d follows an id that is signed for one file: use the entries of the assign's "fids", `+
			"or set shared-batch-signatures on the metadata nodes and gateways", batchIndex)
	case batchIndex >= batchCount:
		return ID{}, fmt.Errorf("batch index %d is not below the assigned count %d", batchIndex, batchCount)
	case baseKey > KeyLimit-batchCount:
		return ID{}, fmt.Errorf("key %d with batch count %d exceeds the key limit %d", baseKey, batchCount, KeyLimit)
	}
	return ID{Volume: volume, BaseKey: baseKey, BatchCount: uint8(batchCount), BatchIndex: uint8(batchIndex), MAC: mac}, nil
}

// Parse parses the text form of an id. Hex digits may be in either case, and may lack their
// leading zeros, as when SeaweedFS's code prints the id.
func Parse(text string) (ID, error) {
	volumeText, rest, found := strings.Cut(text, ",")
	if !found {
		return ID{}, newSyntaxError(text, "expected <volume id>,<24 hex digits>")
	}
	volume, err := strconv.ParseUint(volumeText, 10, 32)
	if err != nil {
		return ID{}, newSyntaxError(text, "the volume id is not a 32-bit decimal number")
	}
	digits, indexText, hasIndex := strings.Cut(rest, "_")
	var batchIndex uint64
	if hasIndex {
		if batchIndex, err = strconv.ParseUint(indexText, 10, 32); err != nil {
			return ID{}, newSyntaxError(text, "the batch index after _ is not a decimal number")
		}
	}
	if missingCount := 2*binarySize - len(digits); 0 < missingCount && missingCount <= maxLeadingZeros && !strings.HasPrefix(digits, "00") {
		digits = strings.Repeat("0", missingCount) + digits
	}
	var raw [binarySize]byte
	if len(digits) != 2*binarySize {
		return ID{}, newSyntaxError(text, "expected 24 hex digits after the comma")
	}
	if _, err := hex.Decode(raw[:], []byte(digits)); err != nil {
		return ID{}, newSyntaxError(text, "expected only hex digits after the comma")
	}
	keyAndCount := binary.BigEndian.Uint32(raw[:])
	id, err := New(uint32(volume), keyAndCount>>8, keyAndCount&0xff, uint32(batchIndex), binary.BigEndian.Uint64(raw[4:]))
	if err != nil {
		return ID{}, newSyntaxError(text, err.Error())
	}
	return id, nil
}

func newSyntaxError(text, cause string) error {
	return fmt.Errorf("malformed file id %.64q: %s", text, cause)
}

// Key returns the file's key in its volume. For a needle, it returns the low bits of its key.
func (id ID) Key() uint32 {
	if id.IsNeedle {
		return uint32(id.Needle().Key) % KeyLimit
	}
	return id.BaseKey + uint32(id.BatchIndex)
}

// Append appends the text form of id to buffer.
func (id ID) Append(buffer []byte) []byte {
	var raw [binarySize]byte
	binary.BigEndian.PutUint32(raw[:], id.BaseKey<<8|uint32(id.BatchCount))
	binary.BigEndian.PutUint64(raw[4:], id.MAC)
	digits := raw[:]
	// SeaweedFS omits the leading zero bytes of a key.
	for id.IsNeedle && len(digits) > 1+cookieDigitCount/2 && digits[0] == 0 {
		digits = digits[1:]
	}
	buffer = strconv.AppendUint(buffer, uint64(id.Volume), 10)
	buffer = hex.AppendEncode(append(buffer, ','), digits)
	if id.BatchIndex > 0 {
		buffer = strconv.AppendUint(append(buffer, '_'), uint64(id.BatchIndex), 10)
	}
	return buffer
}

func (id ID) String() string { return string(id.Append(make([]byte, 0, 40))) }
