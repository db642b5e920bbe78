package workload

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/zeebo/xxh3"
)

// content stands for pseudo-random bytes, which are generated on demand.
type content struct {
	seed uint64
	size int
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

func (c content) generateBytes() []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], c.seed)
	data := make([]byte, c.size)
	_, _ = rand.NewChaCha8(seed).Read(data) // never fails
	return data
}

// computeDigest never returns 0, which a history reads as "no bytes seen".
func computeDigest(data []byte) uint64 { return xxh3.Hash(data) | 1 }
