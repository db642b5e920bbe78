package catalog

import (
	"encoding/binary"
	"hash/crc32"
)

// A frame holds one protobuf message. Integers are little-endian.
//
//	| CRC-32C of the rest 4 | message length 4 | message |
const frameHeaderSize = 8

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT(encoded []byte) error
}

func encodeFrame(content message) []byte {
	encoded, _ := content.MarshalVT() // Generated proto3 code does not fail.
	frame := append(binary.LittleEndian.AppendUint32(make([]byte, 4), uint32(len(encoded))), encoded...)
	binary.LittleEndian.PutUint32(frame, crc32.Checksum(frame[4:], castagnoli))
	return frame
}

// decodeFrame returns the size of the frame at the start of data, or 0 if that is torn or damaged.
func decodeFrame(data []byte, content message) (frameSize int) {
	if len(data) < frameHeaderSize {
		return 0
	}
	frameSize = frameHeaderSize + int(binary.LittleEndian.Uint32(data[4:]))
	if frameSize > len(data) || binary.LittleEndian.Uint32(data) != crc32.Checksum(data[4:frameSize], castagnoli) ||
		content.UnmarshalVT(data[frameHeaderSize:frameSize]) != nil {
		return 0
	}
	return frameSize
}
