package copystate

// Proof says what is known about the content of a local copy.
type Proof uint8

const (
	// Unverified content may be that of a failed upload. A held bit can verify it.
	Unverified Proof = iota
	// Verified content is the committed one, unless Table.HasSavedContent finds a contradiction.
	Verified
	// Distrusted means that the key's held bit may be that of another copy of the disk.
	Distrusted
	// Undetermined becomes Distrusted or Unverified with the first load.
	Undetermined
)

// Class is the state of one key.
type Class struct {
	Proof     Proof
	IsDeleted bool
	// IsSeenSaved is set if this process has learned of the key's commit, even if the metadata has lost it since.
	IsSeenSaved bool
}

// Classify returns the state of key.
func (t *Table) Classify(key uint32) Class {
	class := Class{IsDeleted: t.deleted.Contains(key), IsSeenSaved: t.acknowledged.Contains(key)}
	switch {
	case t.verified.Contains(key):
		class.Proof, class.IsSeenSaved = Verified, true
	case t.isDiverged && t.unproven.Contains(key):
		class.Proof = Distrusted
	case t.isDiverged && t.phase == Unloaded:
		class.Proof = Undetermined
	}
	return class
}

// TrustsHeldBit reports whether a held bit of the key describes this copy of the disk.
func (c Class) TrustsHeldBit() bool { return c.Proof == Unverified || c.Proof == Verified }

// AwaitsComparison reports whether only a comparison with another holder is missing to verify key.
func (t *Table) AwaitsComparison(key uint32) bool {
	return t.phase == Current && t.uncompared.Contains(key) && !t.verified.Contains(key) && t.pinned[key] == nil
}

// HasSavedContent reports whether the local copy of key, which has digest, is the committed content.
// contradictsMark says that key has the commit mark of other content, which only a pin overrules.
func (t *Table) HasSavedContent(key uint32, digest Digest, contradictsMark bool) bool {
	if t.phase != Current {
		return false
	}
	if pinned, isPinned := t.pinned[key]; isPinned {
		return pinned.Digest() == digest && (len(pinned.KeyedDigest()) == 0 || t.verified.Contains(key))
	}
	replacement, isReplaced := t.replacements[key]
	return t.verified.Contains(key) && !contradictsMark && (!isReplaced || replacement == digest)
}

// Volume is the part of a volume's ordered state on which a replica's votes depend.
type Volume struct {
	IsSealed, TakesCommits bool
	// KeyFloor is the lowest key that was issued after the disk's current registration.
	KeyFloor uint32
	// HasFencedVotes is set if no vote under an earlier registration is committed after the first load.
	HasFencedVotes bool
}

// CanVote is false for a deleted key, and if another copy of the disk may have voted for other content that is committed.
// A commit has no digest, so a second vote for the local copy would make that saved too.
func (t *Table) CanVote(key uint32, volume Volume) bool {
	switch class := t.Classify(key); {
	case class.IsDeleted, class.Proof == Distrusted:
		return false
	case class.Proof == Verified:
		return true
	case volume.IsSealed:
		return false // Two votes would decide a file that a rebuild left undecided.
	default:
		return class.Proof == Unverified || key >= volume.KeyFloor && volume.TakesCommits
	}
}

// CanClaim reports whether an upload may store new content under key: no vote of
// this replica for other content, which its disk may have lost, is or can be committed.
func (t *Table) CanClaim(key uint32, volume Volume) bool {
	mayHaveVoted := t.verified.Contains(key) ||
		key < volume.KeyFloor && (!volume.HasFencedVotes || t.phase == Unloaded || t.committedEarlier.Contains(key))
	return volume.TakesCommits && !mayHaveVoted
}
