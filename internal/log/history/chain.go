// Package history identifies prefixes of the replicated log, so that a process can tell whether
// the log still has what it, or another process, saw earlier.
//
// Consensus keeps one log only while a majority of the disks keeps its votes. After a restore from
// a copy, the log continues from an earlier prefix with other batches. The continuation starts with
// a new process, and therefore with a new era. So the list of eras decides for a position of any
// age whether it is in the log. Recent positions are also compared by digest, which finds a
// divergence of any other cause.
package history

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"
)

const (
	// maxEraCount is the number of starts of metadata nodes for which old positions can be checked.
	maxEraCount = 1024
	// recentDigestCount covers several seconds at peak load, and most of an hour in an idle cluster.
	recentDigestCount = 1 << 16
)

// Chain follows the applied prefix of a log. It is safe for concurrent use, and its zero value is empty.
type Chain struct {
	mutex  sync.Mutex
	record Record
	// recent is a ring of the digests of the prefixes from the length recentStart on.
	recent      []uint64
	recentStart uint64
	// GetNextVolume, unless nil, supplies Position.NextVolume. It must be set before any concurrent use.
	GetNextVolume func() uint32
	// GetVolumeCeiling is the same for Position.VolumeCeiling.
	GetVolumeCeiling func() uint32
	// GetMaxOutageReadLease is the same for Position.MaxOutageReadLeaseNanoseconds.
	GetMaxOutageReadLease func() time.Duration
	// DescribeLoss, unless nil, sets the loss epochs and IsMigrating of a Position. It must be set before any concurrent use.
	DescribeLoss func(*Position)
}

// Append adds the batch at slot, which process proposed in lane. A process uses a slot once, so the two
// identify the batch.
func (c *Chain) Append(slot uint64, lane int, process [16]byte) {
	proposer := xxh3.Hash(process[:])
	c.mutex.Lock()
	defer c.mutex.Unlock()
	r := &c.record
	r.Length++
	r.Digest = extendDigest(r.Digest, slot, process)
	r.Incarnation = cmp.Or(r.Incarnation, r.Digest)
	for len(r.Proposers) <= lane {
		r.Proposers = append(r.Proposers, 0)
	}
	if r.Proposers[lane] != proposer {
		r.Proposers[lane] = proposer
		r.Eras = append(r.Eras[max(0, len(r.Eras)+1-maxEraCount):], &Era{Id: r.Digest, Start: r.Length})
	}
	if len(c.recent) == 0 {
		c.recentStart = r.Length
	}
	if len(c.recent) < recentDigestCount {
		c.recent = append(c.recent, 0)
	}
	c.recent[(r.Length-c.recentStart)%recentDigestCount] = r.Digest
}

func extendDigest(digest, slot uint64, process [16]byte) uint64 {
	return xxh3.HashSeed(process[:], digest+slot)
}

// ComputeIncarnation returns the incarnation of a chain whose first batch process proposed at slot.
func ComputeIncarnation(slot uint64, process [16]byte) uint64 { return extendDigest(0, slot, process) }

// GetIncarnation returns 0 for an empty chain.
func (c *Chain) GetIncarnation() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.record.Incarnation
}

// GetPosition returns the end of the chain, or nil if it has no incarnation yet.
func (c *Chain) GetPosition() *Position {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	r := &c.record
	if r.Incarnation == 0 {
		return nil
	}
	position := &Position{Incarnation: r.Incarnation, RecoveryCount: r.RecoveryCount, Length: r.Length, Digest: r.Digest, Era: c.getCurrentEra()}
	if c.DescribeLoss != nil {
		c.DescribeLoss(position)
	}
	if c.GetNextVolume != nil {
		position.NextVolume = c.GetNextVolume()
	}
	if c.GetVolumeCeiling != nil {
		position.VolumeCeiling = c.GetVolumeCeiling()
	}
	if c.GetMaxOutageReadLease != nil {
		position.MaxOutageReadLeaseNanoseconds = int64(c.GetMaxOutageReadLease())
	}
	return position
}

// HasMember reports whether the node of lane has proposed a batch, or has taken part in a recovery, which needs every node.
func (c *Chain) HasMember(lane int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.record.RecoveryCount > 0 || lane < len(c.record.Proposers) && c.record.Proposers[lane] != 0
}

func (c *Chain) getCurrentEra() uint64 {
	if eras := c.record.Eras; len(eras) > 0 {
		return eras[len(eras)-1].Id
	}
	return 0
}

// Relation is how a position compares with a Chain. A higher value is a greater difference.
type Relation uint8

const (
	// Contained is a prefix of the chain.
	Contained Relation = iota
	// Replaced is from a log that a recovery has replaced.
	Replaced
	// AheadInEra is longer than the chain, and in its current era.
	AheadInEra
	// Ahead is longer than the chain and in another era, or follows a later recovery.
	Ahead
	// Diverged has a batch that the chain will never have.
	Diverged
	// Foreign is from an incarnation that the chain does not know.
	Foreign
)

// Compare returns the greatest difference between one of positions and the chain. nil is contained in every chain.
func (c *Chain) Compare(positions ...*Position) (relation Relation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, position := range positions {
		relation = max(relation, c.comparePosition(position))
	}
	return relation
}

func (c *Chain) comparePosition(position *Position) Relation {
	r := &c.record
	switch {
	case position == nil:
		return Contained
	case position.RecoveryCount < r.RecoveryCount && slices.Contains(r.Predecessors, position.Incarnation):
		return Replaced
	case r.Incarnation != 0 && position.Incarnation != r.Incarnation:
		return Foreign
	case position.RecoveryCount > r.RecoveryCount:
		return Ahead
	case position.Length <= r.Length && c.hasPrefix(position):
		return Contained
	case position.Length <= r.Length:
		return Diverged
	case position.Era == c.getCurrentEra():
		return AheadInEra
	}
	return Ahead
}

// hasPrefix accepts a position that is older than every era, since nothing can refute it.
func (c *Chain) hasPrefix(position *Position) bool {
	r := &c.record
	if r.Length-position.Length < uint64(len(c.recent)) {
		return c.recent[(position.Length-c.recentStart)%recentDigestCount] == position.Digest
	}
	if position.Length == r.Length {
		return position.Digest == r.Digest
	}
	next, _ := slices.BinarySearchFunc(r.Eras, position.Length+1, func(era *Era, start uint64) int { return cmp.Compare(era.Start, start) })
	return next == 0 || r.Eras[next-1].Id == position.Era
}

// Encode returns the chain's Record.
func (c *Chain) Encode() []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	encoded, _ := c.record.MarshalVT() // Generated proto3 code does not fail.
	return encoded
}

// Restore replaces the chain with a copy of record.
func (c *Chain) Restore(record *Record) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.record.Reset()
	proto.Merge(&c.record, record)
	c.recent = nil
}
