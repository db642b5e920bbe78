package readstate

import "github.com/mosaic-lens/smalti/internal/cluster/replicaset"

// Evidence is what an initial voter shows about a key that has no commit.
type Evidence struct {
	Copy Copy
	// IsUnacknowledged is set if the voter's memory has every key that it has acknowledged, and lacks this one.
	IsUnacknowledged bool
}

// Copy is what a replica stores of a key.
type Copy uint8

const (
	// CopyUnknown is that of a replica that is silent, or was removed while it may have had uncommitted copies.
	CopyUnknown Copy = iota
	// CopyAbsent is that of a replica that stores nothing of the key, or whose loss was waived.
	CopyAbsent
	// CopyStored may be left from an upload that failed.
	CopyStored
	// CopyCommitted has a commit mark, or was seen committed.
	CopyCommitted
)

// MayBeSaved reports whether an upload of a key without a commit may have got 201.
func MayBeSaved(voters [replicaset.VoterCount]Evidence) bool {
	possibleCount, mayBeAcknowledged := 0, false
	for _, voter := range voters {
		if voter.Copy == CopyCommitted {
			return true
		}
		if voter.Copy != CopyAbsent {
			possibleCount++
		}
		mayBeAcknowledged = mayBeAcknowledged || !voter.IsUnacknowledged
	}
	return mayBeAcknowledged && replicaset.HasUploadQuorum(possibleCount)
}

// Commits has the facts about a volume that decide whether the log has all its commits.
type Commits struct {
	// KeepsUncommitted and IsRebuilt are as in protocol.Volume.
	KeepsUncommitted, IsRebuilt, IsImport bool
	// MayPrecedeRestart is set if a majority of the metadata nodes may have restarted since the volume's creation.
	MayPrecedeRestart bool
}

// MayBeLost reports whether only the replicas can tell that a key without a commit was never saved.
func (c Commits) MayBeLost() bool {
	return c.KeepsUncommitted && !c.IsImport && (c.MayPrecedeRestart || c.IsRebuilt)
}
