// Package codec has the Reed-Solomon codes of encoded volumes, and the rule that chooses one for a topology.
package codec

import (
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"
)

// MaxShardCount is the highest number of data and parity shards in a code.
const MaxShardCount = 32

// Code is RS(DataCount, ParityCount): any DataCount of its shards determine the others.
type Code struct {
	DataCount   int
	ParityCount int
}

// ShardCount returns the number of data and parity shards.
func (c Code) ShardCount() int { return c.DataCount + c.ParityCount }

// String returns the code as "RS(10,4)".
func (c Code) String() string { return fmt.Sprintf("RS(%d,%d)", c.DataCount, c.ParityCount) }

// Check fails unless the code has data and parity shards, and at most MaxShardCount of both.
func (c Code) Check() error {
	if c.DataCount < 1 || c.ParityCount < 1 || c.DataCount > MaxShardCount-c.ParityCount {
		return fmt.Errorf("code %s needs at least 1 data and 1 parity shard, and at most %d shards", c, MaxShardCount)
	}
	return nil
}

// Codec computes the shards of one code. It is safe for concurrent use, and starts no goroutine.
//
// Its matrix, the systematic Cauchy matrix over GF(256), is part of the stored format.
// A Codec cannot detect corrupt input: the caller verifies checksums before and after decoding.
type Codec struct {
	encoder reedsolomon.Encoder
}

// codecs maps a Code to its *Codec, which all stripes share because it caches inverted matrices.
var codecs sync.Map

// Get returns the codec of code.
func Get(code Code) (*Codec, error) {
	if shared, isFound := codecs.Load(code); isFound {
		return shared.(*Codec), nil
	}
	if err := code.Check(); err != nil {
		return nil, err
	}
	encoder, err := reedsolomon.New(code.DataCount, code.ParityCount, reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		return nil, fmt.Errorf("create the codec of %s: %w", code, err)
	}
	shared, _ := codecs.LoadOrStore(code, &Codec{encoder: encoder})
	return shared.(*Codec), nil
}

// Encode computes the parity shards from the data shards, which come first. All shards have one length.
func (c *Codec) Encode(shards [][]byte) error { return c.encoder.Encode(shards) }

// Reconstruct computes the missing shards for which isRequired is set. A missing shard has the length zero, and receives its
// content in its own memory if that has the capacity. Other missing shards may be computed too.
func (c *Codec) Reconstruct(shards [][]byte, isRequired []bool) error {
	return c.encoder.ReconstructSome(shards, isRequired)
}
