package workload

import (
	"encoding/binary"
	"hash/maphash"
	"math"
	"math/rand/v2"
	"sync"
)

const (
	minPhotoSize, maxPhotoSize = 200 << 10, 8 << 20
	maxVideoSize               = 40 << 20
)

// Content consists of blocks. Each begins with two copies of a marker, by which a scan
// finds it on a disk in any format, even if one byte is corrupt:
//
//	markerPrefix (6) | seed (8) | index of the block (2)
const (
	blockSize    = 64 << 10
	markerPrefix = "\xf5\x8bblk\xc1"
	markerSize   = 16
)

// xxh3BlockSize is the period of the secret of XXH3. A collision there leaves the markers intact.
const xxh3BlockSize = 1024

// content stands for pseudo-random bytes, which are generated on demand.
type content struct {
	seed uint64
	size int
	// collisionIndex is 1 or 2 for two contents with one XXH3 digest, and otherwise 0.
	collisionIndex uint8
}

// pickContent draws a size from a heavy-tailed distribution.
func pickContent(random *rand.Rand, maxSize int) content {
	var size int
	switch draw := random.IntN(1000); {
	case draw < 5:
		size = random.IntN(2)
	case draw < 930:
		size = 16 + random.IntN(4<<10)
	case draw < 998:
		size = random.IntN(64 << 10)
	default:
		size = random.IntN(maxSize + 1)
	}
	return content{seed: random.Uint64(), size: min(size, maxSize)}
}

// pickMediaContent draws a photo, whose mean is 2 MB, or a video.
func pickMediaContent(random *rand.Rand) content {
	var size int
	switch draw := random.IntN(100); {
	case draw < 85:
		size = int(minPhotoSize * math.Pow(float64(maxPhotoSize)/minPhotoSize, random.Float64()))
	case draw < 95: // around the powers of two, at which formats and protocols change
		size = 256<<10<<random.IntN(7) + random.IntN(3) - 1
	default:
		size = maxPhotoSize + random.IntN(maxVideoSize-maxPhotoSize)
	}
	return content{seed: random.Uint64(), size: size}
}

// countMarkedBlocks leaves out a last block that is too short for its markers.
func (c content) countMarkedBlocks() int { return (c.size + blockSize - 2*markerSize) / blockSize }

func (c content) generateBytes() []byte { return c.generateRange(byteRange{length: c.size}) }

// generateRange returns the given part, which must be inside the content.
func (c content) generateRange(part byteRange) []byte {
	firstBlock, endBlock := part.offset/blockSize, (part.offset+part.length+blockSize-1)/blockSize
	data := make([]byte, min(c.size, endBlock*blockSize)-firstBlock*blockSize)
	for offset := 0; offset < len(data); offset += blockSize {
		c.fillBlock(data[offset:min(len(data), offset+blockSize)], firstBlock+offset/blockSize)
	}
	return data[part.offset%blockSize:][:part.length]
}

func (c content) fillBlock(block []byte, index int) {
	var markers [2 * markerSize]byte
	marker := binary.LittleEndian.AppendUint64(append(markers[:0], markerPrefix...), c.seed)
	copy(markers[markerSize:], binary.LittleEndian.AppendUint16(marker, uint16(index)))
	_, _ = rand.NewChaCha8(markers).Read(block) // never fails
	if len(block) >= len(markers) {
		copy(block, markers[:])
	}
	if c.collisionIndex > 0 {
		// XXH3 multiplies the halves of each word XOR its secret. These halves make both
		// products 0, so only the sum of the two words counts.
		binary.LittleEndian.PutUint64(block[xxh3BlockSize:], 0x396cfeb8|uint64(c.collisionIndex)<<32)
		binary.LittleEndian.PutUint64(block[xxh3BlockSize+64:], 0x2c81017c|uint64(3-c.collisionIndex)<<32)
	}
}

// digestSeed differs between processes, whose digests are never compared.
var digestSeed = maphash.MakeSeed()

// computeDigest never returns 0, which a history reads as "no bytes seen".
func computeDigest(data []byte) uint64 { return maphash.Bytes(digestSeed, data) | 1 }

// digestSet is safe for concurrent use.
type digestSet struct{ digests sync.Map }

func (s *digestSet) add(digest uint64) { s.digests.Store(digest, true) }

func (s *digestSet) contains(digest uint64) bool {
	_, exists := s.digests.Load(digest)
	return exists
}
