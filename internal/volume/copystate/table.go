package copystate

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
)

// Phase says how a Table relates to the metadata.
//
//	Unloaded ──Loaded──▶ Current ◀──Loaded / FeedReset──▶ Stale
//
// A Loaded that began before the last FeedReset leads from Unloaded to Stale, and changes no other phase.
type Phase uint8

const (
	// Unloaded precedes the first file states. Commands with earlier fencing tokens precede those.
	Unloaded Phase = iota
	// Current means that the table includes file states, and every change since.
	Current
	// Stale means that the feed has skipped changes since.
	Stale
)

// Table has the facts about each key of one replica. It is not safe for concurrent use.
type Table struct {
	phase      Phase
	resetCount uint64
	// isDiverged is set if another copy of the disk was in use, until each key of unproven is verified or deleted.
	isDiverged bool
	// unproven has the held keys that need a repair: those of the first load if isDiverged is set, and those of ComparisonFailed.
	unproven bitmap.Bitmap

	// The remaining fields hold facts that never change, so they only grow.
	deleted, verified, acknowledged bitmap.Bitmap
	committedEarlier, uncompared    bitmap.Bitmap
	pinned                          map[uint32]ContentID
	replacements                    map[uint32]Digest
}

// NewTable returns an Unloaded table. isDiverged says that the held bits may describe another copy of the disk.
func NewTable(isDiverged bool) Table { return Table{isDiverged: isDiverged} }

// Phase returns the table's phase.
func (t *Table) Phase() Phase { return t.phase }

// ResetCount returns the number of FeedReset events.
func (t *Table) ResetCount() uint64 { return t.resetCount }

// IsDiverged reports whether a held bit may still describe another copy of the disk.
func (t *Table) IsDiverged() bool { return t.isDiverged }

// DeletedKeys returns a set that the caller must not modify, and that is valid until the next Apply.
func (t *Table) DeletedKeys() bitmap.Bitmap { return t.deleted }

// VerifiedKeys is like DeletedKeys, for the keys whose Proof is Verified.
func (t *Table) VerifiedKeys() bitmap.Bitmap { return t.verified }

// Pins is like DeletedKeys, for the contents of the Pinned events.
func (t *Table) Pins() map[uint32]ContentID { return t.pinned }

// ListSeenSaved returns the keys for which Class.IsSeenSaved is set.
func (t *Table) ListSeenSaved() bitmap.Bitmap { return unite(t.acknowledged, t.verified) }

// ListUndecided returns those of keys that are neither verified nor deleted.
func (t *Table) ListUndecided(keys bitmap.Bitmap) bitmap.Bitmap {
	return keys.Subtract(t.verified).Subtract(t.deleted)
}

// ListUncompared returns the undecided keys of Loaded.Uncompared.
func (t *Table) ListUncompared() bitmap.Bitmap { return t.ListUndecided(t.uncompared) }

// ListUnproven returns the undecided held keys that need a repair.
func (t *Table) ListUnproven() bitmap.Bitmap { return t.ListUndecided(t.unproven) }

// ListTrusted returns the held bits of a load that describe this copy of the disk. It precedes Apply(load).
func (t *Table) ListTrusted(load Loaded) bitmap.Bitmap {
	if t.phase == Unloaded && t.isDiverged {
		return load.Held.Intersect(t.verified)
	}
	return load.Held.Subtract(unite(load.Suspect, t.unproven).Subtract(t.verified))
}

func unite(first, second bitmap.Bitmap) bitmap.Bitmap {
	union := slices.Clone(first)
	union.AddAll(second)
	return union
}
