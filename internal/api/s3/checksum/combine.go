package checksum

import (
	"encoding/binary"
	"math/big"

	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// CombineParts returns the checksum of an object whose parts all have a checksum with this algorithm.
// Unless isComposite, the algorithm must be a CRC.
func CombineParts(algorithm schema.Checksum_Algorithm, isComposite bool, parts []*schema.Content) *schema.Checksum {
	sum, hash := &schema.Checksum{Algorithm: algorithm, IsComposite: isComposite}, NewHash(algorithm)
	if isComposite {
		for _, part := range parts {
			hash.Write(part.Checksum.Value)
		}
		sum.Value = hash.Sum(nil)
		return sum
	}
	ring := polynomialRing{modulus: algorithms[algorithm].polynomial, one: 1 << (8*hash.Size() - 1)}
	var crc uint64
	for _, part := range parts {
		crc = ring.shiftByBytes(crc, part.Size) ^ new(big.Int).SetBytes(part.Checksum.Value).Uint64()
	}
	sum.Value = binary.BigEndian.AppendUint64(nil, crc)[8-hash.Size():]
	return sum
}

// polynomialRing is GF(2)[x] modulo a CRC's polynomial, with the coefficient of x^0 in the highest bit. If a
// CRC's initial value equals its final XOR, then crc(A+B) = crc(A) * x^(8*len(B)) + crc(B).
type polynomialRing struct{ modulus, one uint64 }

func (r polynomialRing) multiplyElements(a, b uint64) (product uint64) {
	for bit := r.one; bit != 0; bit >>= 1 {
		if a&bit != 0 {
			product ^= b
		}
		b = b>>1 ^ r.modulus*(b&1)
	}
	return product
}

// shiftByBytes returns value * x^(8*byteCount).
func (r polynomialRing) shiftByBytes(value, byteCount uint64) uint64 {
	for power := r.one >> 8; byteCount != 0; byteCount >>= 1 {
		if byteCount&1 != 0 {
			value = r.multiplyElements(value, power)
		}
		power = r.multiplyElements(power, power)
	}
	return value
}
