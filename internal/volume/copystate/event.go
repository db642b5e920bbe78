package copystate

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
)

// Event is a fact that a replica has learned.
type Event interface{ isEvent() }

type (
	// Deleted has keys whose tombstones are committed.
	Deleted struct{ Keys []uint32 }
	// Proved says that Key is saved, and that its local copy, if there is one, has the committed content.
	Proved struct{ Key uint32 }
	// Acknowledged says that this replica has committed Key as a coordinator.
	Acknowledged struct{ Key uint32 }
	// Pinned has the committed content of a file for which some replica had other content.
	Pinned struct {
		Key     uint32
		Content ContentID
	}
	// Replaced has the digest of a copy that replaced one which the store may expose again.
	Replaced struct {
		Key    uint32
		Digest Digest
	}
	// ComparisonFailed says that no other holder has confirmed the copy of Key.
	ComparisonFailed struct{ Key uint32 }
	// RepairFinished follows the Proved events of a repair.
	RepairFinished struct{}
	// FeedReset says that the feed has skipped changes, which invalidates the loads in flight.
	FeedReset struct{}
	// Loaded has linearizable file states, which were read while the replica had its disk's grant.
	Loaded struct {
		// ResetCount is Table.ResetCount from before the request.
		ResetCount    uint64
		Deleted, Held bitmap.Bitmap
		// CommittedEarlier has the committed keys, if Volume.HasFencedVotes is set.
		CommittedEarlier bitmap.Bitmap
		// Suspect has keys whose copy a restore or damage may have turned back to content that lost.
		Suspect bitmap.Bitmap
		// Uncompared has trusted keys that are verified only once their copy equals that of another holder.
		Uncompared bitmap.Bitmap
	}
)

func (Deleted) isEvent()          {}
func (Proved) isEvent()           {}
func (Acknowledged) isEvent()     {}
func (Pinned) isEvent()           {}
func (Replaced) isEvent()         {}
func (ComparisonFailed) isEvent() {}
func (RepairFinished) isEvent()   {}
func (FeedReset) isEvent()        {}
func (Loaded) isEvent()           {}

// Apply is the only method that changes t. It does not retain event.
func (t *Table) Apply(event Event) {
	switch event := event.(type) {
	case Deleted:
		for _, key := range event.Keys {
			t.deleted.Add(key)
		}
	case Proved:
		t.verified.Add(event.Key)
	case Acknowledged:
		t.acknowledged.Add(event.Key)
	case Pinned:
		if t.pinned == nil {
			t.pinned = map[uint32]ContentID{}
		}
		t.pinned[event.Key] = slices.Clone(event.Content)
	case Replaced:
		if t.replacements == nil {
			t.replacements = map[uint32]Digest{}
		}
		t.replacements[event.Key] = event.Digest
	case ComparisonFailed:
		t.unproven.Add(event.Key)
	case RepairFinished:
		t.updateDivergence()
	case FeedReset:
		if t.resetCount++; t.phase == Current {
			t.phase = Stale
		}
	case Loaded:
		t.applyLoad(event)
	}
}

func (t *Table) applyLoad(load Loaded) {
	trusted := t.ListTrusted(load)
	if t.phase == Unloaded {
		t.phase = Stale
		t.committedEarlier.AddAll(load.CommittedEarlier)
		if t.isDiverged {
			t.unproven.AddAll(load.Held)
		}
	}
	if load.ResetCount == t.resetCount {
		t.phase = Current
	}
	t.deleted.AddAll(load.Deleted)
	t.uncompared.AddAll(load.Uncompared)
	t.verified.AddAll(trusted.Subtract(t.uncompared))
	t.updateDivergence()
}

func (t *Table) updateDivergence() {
	if t.isDiverged && t.phase != Unloaded && t.ListUnproven().Count() == 0 {
		t.isDiverged, t.unproven = false, nil
	}
}
