package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"math/rand/v2"
)

// markerPrefix and a serial number start each content, so that a scan of the disks finds its copies.
const (
	markerPrefix = "<content>"
	markerLength = len(markerPrefix) + 8
)

// content is the body of an upload. Its bytes are a function of serial and size.
type content struct {
	serial uint64
	size   int
	// openUploadCount has the uploads that may have saved it: all but those with a definite refusal.
	openUploadCount int
}

// newContent draws mostly thumbnails, some photos, and rarely a file that is stored in chunks.
func (s *simulation) newContent() *content {
	s.contentCount++
	size := markerLength + 16 + s.random.IntN(4<<10)
	if s.drawOneIn(60) {
		size += s.random.IntN(1 << 20)
	} else if s.drawOneIn(1500) {
		size += 8 << 20
	}
	return &content{serial: s.contentCount, size: size}
}

func (c *content) getBytes() []byte {
	data := binary.BigEndian.AppendUint64(append(make([]byte, 0, c.size), markerPrefix...), c.serial)[:c.size]
	_, _ = rand.NewChaCha8([32]byte(data)).Read(data[markerLength:])
	return data
}

func (c *content) String() string {
	if c == nil {
		return "no content"
	}
	return fmt.Sprintf("content %d of %d bytes", c.serial, c.size)
}

// findMarkers yields the offset and the serial number of each marker in data.
func findMarkers(data []byte) iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		for offset := 0; ; offset += markerLength {
			index := bytes.Index(data[offset:], []byte(markerPrefix))
			offset += index
			if index < 0 || offset+markerLength > len(data) || !yield(offset, binary.BigEndian.Uint64(data[offset+len(markerPrefix):])) {
				return
			}
		}
	}
}
