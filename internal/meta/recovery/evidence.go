package recovery

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
)

// Evidence is all that the sources have of one volume id. Its functions are lookups without side effects.
type Evidence struct {
	// Reports are those of the disks and of the metadata nodes, in any order.
	Reports []*protocol.Evidence
	// IsPresent reports whether a disk is a source.
	IsPresent func(disk uint64) bool
	// HaveSameServer reports whether two disks are sources at one server. With nil, none are.
	HaveSameServer func(disk, other uint64) bool
	// HasEveryServer is set if no server is absent that the sources or the operator know, with or without replicas.
	HasEveryServer bool
	// MayLackDeletes is set if enough servers are absent to be the only ones with an acknowledged delete.
	MayLackDeletes bool
	// MinLossEpoch is that of the last declaration of loss that a source knows, or 0.
	MinLossEpoch uint64
	// RecoveryCount is that of the rebuilt log.
	RecoveryCount uint32
	// HasDiverged reports whether the source of other has seen commands that the history of report's source lacks.
	HasDiverged func(report, other *protocol.Evidence) bool
	// Comparison has the copies that PlanComparison asks for.
	Comparison Comparison
}

// sortReports returns the reports in an order that depends only on their disks and volumes.
func (e Evidence) sortReports() []*protocol.Evidence {
	return slices.SortedFunc(slices.Values(e.Reports), func(a, b *protocol.Evidence) int {
		if order := cmp.Compare(a.Disk, b.Disk); order != 0 {
			return order
		}
		first, _ := a.Volume.MarshalVT() // Generated proto3 code does not fail.
		second, _ := b.Volume.MarshalVT()
		return bytes.Compare(first, second)
	})
}

// ComparisonPlan names the copies whose digests Merge needs.
type ComparisonPlan struct {
	Volume       *protocol.Volume
	Keys, Pinned bitmap.Bitmap
	// Replicas have, in Stored, those of Keys of which they have or had a copy.
	Replicas []*protocol.StoredReplica
}

// Copy is what one replica has under a key.
type Copy struct {
	Replica uint32
	Disk    uint64
	// Digest is empty if the copy is unreadable.
	Digest []byte
	// Mark is the commit mark on the replica's disk, or 0.
	Mark catalog.Mark
}

// Comparison has the copies of the keys of a ComparisonPlan. A key whose copies contradict nothing takes two bits.
type Comparison struct {
	// equal has the keys whose copies are all readable and equal, and marked those of them with a commit mark.
	equal, marked bitmap.Bitmap
	others        map[uint32][]Copy
}

// Add records all copies of key.
func (c *Comparison) Add(key uint32, copies []Copy, isPinned bool) {
	isEqual, isMarked := !isPinned, false
	for _, found := range copies {
		isEqual = isEqual && len(found.Digest) > 0 && bytes.Equal(found.Digest, copies[0].Digest) &&
			(found.Mark == 0 || found.Mark == catalog.ComputeMark(found.Digest))
		isMarked = isMarked || found.Mark != 0
	}
	if !isEqual {
		if c.others == nil {
			c.others = map[uint32][]Copy{}
		}
		c.others[key] = slices.Clone(copies)
		return
	}
	if c.equal.Add(key); isMarked {
		c.marked.Add(key)
	}
}
