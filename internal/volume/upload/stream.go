package upload

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// A stream is a connection that carries uploads one after another. Each frame is a
// little-endian 32-bit length and that many bytes:
//
//	coordinator   │ ReplicateRequest │ content │ ... │ content │ empty │ digest, checksum │
//	replica                                                              │ ReplicateResponse │
//
// Before any content frame or the empty one, the length probeLength is a probe. The replica
// echoes it once it has written the content before it.
//
// The replica responds early if it cannot store the content, and the coordinator then closes
// the stream. Closing it before the digest aborts the upload.
const (
	lengthSize  = 4
	probeLength = math.MaxUint32
	// maxMessageSize bounds the frames other than content.
	maxMessageSize = 16 << 10
)

// errProbe is what readMessage returns for a probe.
var errProbe = errors.New("unexpected probe")

func appendLength(buffer []byte, length uint32) []byte {
	return binary.LittleEndian.AppendUint32(buffer, length)
}

func encodeFrame(message rpc.Message) []byte {
	frame := make([]byte, lengthSize+message.SizeVT())
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-lengthSize))
	_, _ = message.MarshalToSizedBufferVT(frame[lengthSize:]) // Fails only for a buffer of another size.
	return frame
}

// encodeTrailer returns the frames after the content. A weak scheme has no checksum there:
// its replicas compute the digest again.
func encodeTrailer(scheme *digest.Scheme, sum digest.Sum) []byte {
	payload := rpc.Bytes(sum.Digest[:])
	if !scheme.IsWeak() {
		payload = binary.LittleEndian.AppendUint32(payload, sum.Checksum)
	}
	return append(appendLength(nil, 0), encodeFrame(&payload)...)
}

// readTrailer reads the frame after the empty one. It sets Digest and, if the frame has it, Checksum.
func readTrailer(source io.Reader) (sum digest.Sum, err error) {
	var payload rpc.Bytes
	if err := readMessage(source, &payload); err != nil {
		return sum, err
	}
	if len(payload) < len(sum.Digest) {
		return sum, fmt.Errorf("digest has %d bytes, expected %d", len(payload), len(sum.Digest))
	}
	if checksum := payload[copy(sum.Digest[:], payload):]; len(checksum) >= 4 {
		sum.Checksum = binary.LittleEndian.Uint32(checksum)
	}
	return sum, nil
}

func readLength(source io.Reader) (uint32, error) {
	var raw [lengthSize]byte
	_, err := io.ReadFull(source, raw[:])
	return binary.LittleEndian.Uint32(raw[:]), err
}

func readMessage(source io.Reader, message rpc.Message) error {
	length, err := readLength(source)
	switch {
	case err != nil:
		return err
	case length == probeLength:
		return errProbe
	case length > maxMessageSize:
		return fmt.Errorf("message of %d bytes exceeds the limit of %d", length, maxMessageSize)
	}
	payload := make([]byte, length)
	if _, err := io.ReadFull(source, payload); err != nil {
		return err
	}
	return message.UnmarshalVTUnsafe(payload)
}
