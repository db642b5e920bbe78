package rpc

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"slices"
)

// A frame is a little-endian header and a payload:
//
//	0                4       6             14
//	│ payload length │  tag  │   call id   │ payload ...
//
// From the client, the tag is the procedure number, and call id 0 asks for no
// response. From the server, the tag is an error Code with its text as the
// payload, or 0 for success. Procedure 0 is Ping, which is always answered.
const (
	headerSize    = 14
	pingProcedure = 0

	// MaxPayloadSize bounds every message.
	MaxPayloadSize = 64 << 20
	// maxPublicPayloadSize bounds the requests of connections that are not from nodes.
	maxPublicPayloadSize = 1 << 20

	readBufferSize = 32 << 10
)

type header struct {
	tag    uint16
	callID uint64
}

// appendFrame appends a frame whose payload is message, which has size bytes.
func appendFrame(buffer []byte, h header, message Message, size int) []byte {
	if cap(buffer)-len(buffer) < headerSize+size {
		buffer = slices.Grow(buffer, len(buffer)+headerSize+size) // At append's factor of 1.25, each byte is copied four times.
	}
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(size))
	buffer = binary.LittleEndian.AppendUint16(buffer, h.tag)
	buffer = binary.LittleEndian.AppendUint64(buffer, h.callID)
	start := len(buffer)
	buffer = buffer[:start+size]
	if _, err := message.MarshalToSizedBufferVT(buffer[start:]); err != nil {
		panic(fmt.Sprintf("encode %T of %d bytes: %v", message, size, err))
	}
	return buffer
}

// readHeader returns the header of the next frame, and the size of its payload.
func readHeader(reader *bufio.Reader, maxSize uint32) (header, int, error) {
	raw, err := reader.Peek(headerSize)
	if err != nil {
		return header{}, 0, err
	}
	size := binary.LittleEndian.Uint32(raw)
	h := header{tag: binary.LittleEndian.Uint16(raw[4:]), callID: binary.LittleEndian.Uint64(raw[6:])}
	if size > maxSize {
		return header{}, 0, fmt.Errorf("frame of %d bytes exceeds the limit of %d", size, maxSize)
	}
	_, _ = reader.Discard(headerSize) // Cannot fail after Peek.
	return h, int(size), nil
}
