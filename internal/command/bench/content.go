package bench

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"sync"
)

const (
	stampSize = 8
	// patternSize is prime, so that no block of a large file repeats at a power of two.
	patternSize = 4194301
)

var getPattern = sync.OnceValue(func() []byte {
	pattern := make([]byte, patternSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pattern) // Never fails.
	return pattern
})

// content is incompressible and unique to its stamp, and costs one copy to
// produce or to verify: the stamp, then the pattern from an offset that the stamp picks.
type content struct {
	stamp uint64
	size  int64
}

// getRun returns at most limit of the bytes that start at offset.
func (c content) getRun(offset int64, limit int) []byte {
	var run []byte
	if offset < stampSize {
		run = binary.LittleEndian.AppendUint64(nil, c.stamp)[offset:]
	} else {
		run = getPattern()[(c.stamp%patternSize+uint64(offset))%patternSize:]
	}
	return run[:min(len(run), limit)]
}

// ReadAt fills buffer whatever c.size is; open applies the size.
func (c content) ReadAt(buffer []byte, offset int64) (int, error) {
	for count := 0; count < len(buffer); {
		count += copy(buffer[count:], c.getRun(offset+int64(count), len(buffer)-count))
	}
	return len(buffer), nil
}

func (c content) open() *io.SectionReader { return io.NewSectionReader(c, 0, c.size) }

// verifier is a writer that expects the bytes [offset, end) of a content.
type verifier struct {
	content     content
	offset, end int64
}

func (v *verifier) Write(actual []byte) (int, error) {
	if int64(len(actual)) > v.end-v.offset {
		return 0, newWrongAnswer("the content continues beyond offset %d", v.end)
	}
	for rest := actual; len(rest) > 0; {
		expected := v.content.getRun(v.offset, len(rest))
		if !bytes.HasPrefix(rest, expected) {
			return 0, newWrongAnswer("the content differs within %d bytes of offset %d", len(expected), v.offset)
		}
		rest, v.offset = rest[len(expected):], v.offset+int64(len(expected))
	}
	return len(actual), nil
}

func (v *verifier) finish() error {
	if v.offset != v.end {
		return newWrongAnswer("the content ends at offset %d, expected %d", v.offset, v.end)
	}
	return nil
}
