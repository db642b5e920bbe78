package catalog

import (
	"github.com/mosaic-lens/smalti/internal/log/history"
)

// upgradeEntry derives what an entry from before cluster version 3 omits. position is that of its
// frame, and previous is the entry that it replaces. Either may be nil.
func upgradeEntry(entry, previous *Entry, position *history.Position) {
	if position == nil || position.NextVolume != 0 {
		return
	}
	if entry.RecoveryCount == 0 {
		entry.RecoveryCount = position.RecoveryCount
	}
	// As in MatchesVolume, the drop is that of the previous volume if one log had both.
	if entry.Volume.IsDropped() && len(entry.Volume.Secret) == 0 && previous.GetRecoveryCount() == entry.RecoveryCount {
		entry.Volume.Secret = previous.GetVolume().GetSecret()
	}
}

// setRewritePosition gives position to the updates of a rewrite. It exempts the entries of an
// earlier log, which upgradeEntry would take for those of this one.
func setRewritePosition(updates []*Update, position *history.Position) []*Update {
	hasPosition := false
	for _, update := range updates {
		if len(update.Entries) == 0 || update.Entries[0].RecoveryCount == position.GetRecoveryCount() {
			update.Position, hasPosition = position, true
		}
	}
	if !hasPosition && position != nil {
		updates = append(updates, &Update{Position: position})
	}
	return updates
}
