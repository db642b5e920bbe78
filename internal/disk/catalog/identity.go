package catalog

import (
	"bytes"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// Two histories may give one id to different volumes, so the secret identifies a volume. The metadata keeps no
// secret of a dropped one. Its drop is that of an entry's volume only if the same log was seen to have that volume.

// isOfOtherVolume reports whether volume exists, and is known not to be that of the entry, which may be nil.
func (e *Entry) isOfOtherVolume(volume *protocol.Volume) bool {
	switch recorded := e.GetVolume(); {
	case volume.IsDropped():
		return false
	case len(recorded.GetSecret()) == 0:
		return recorded.IsDropped() && !volume.IsRebuilt() && len(volume.Secret) > 0 // Only a recovery revives a volume.
	default:
		return !bytes.Equal(recorded.Secret, volume.Secret)
	}
}

// MatchesVolume reports whether volume, as the log with recoveryCount describes it, is the one whose files the disk has under its id.
func (c *Catalog) MatchesVolume(volume *protocol.Volume, recoveryCount uint32) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.entries[volume.Id]
	if volume.IsDropped() {
		return entry.GetRecoveryCount() == recoveryCount || entry.GetVolume().IsDropped()
	}
	return !entry.isOfOtherVolume(volume)
}

// SetRecoveryCount sets Entry.RecoveryCount after PutVolume, unless the entry has a drop that volume lacks.
func (c *Catalog) SetRecoveryCount(volume *protocol.Volume, recoveryCount uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.entries[volume.Id]; entry != nil && entry.RecoveryCount != recoveryCount && entry.Volume.IsDropped() == volume.IsDropped() {
		entry.RecoveryCount, c.unsynced[volume.Id] = recoveryCount, true
	}
}

// GetVolume returns Entry.Volume, which must not be modified, or nil.
func (c *Catalog) GetVolume(id uint32) *protocol.Volume {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[id].GetVolume()
}

// FindLaterVolume returns Entry.Volume if the log with recoveryCount has described it with a later epoch than volume, or nil.
func (c *Catalog) FindLaterVolume(volume *protocol.Volume, recoveryCount uint32) *protocol.Volume {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.entries[volume.Id]; entry.GetVolume().GetEpoch() > volume.Epoch && entry.RecoveryCount == recoveryCount {
		return entry.Volume
	}
	return nil
}
