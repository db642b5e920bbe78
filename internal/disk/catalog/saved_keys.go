package catalog

import (
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
)

// SetSavedKeys sets Entry.SavedKeys of a sealed volume that the catalog has. Later deletes cause no write. It needs cluster version 4.
func (c *Catalog) SetSavedKeys(volume uint32, committed, deleted bitmap.Bitmap, mayLackCommits bool) {
	live := committed.Subtract(deleted)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.entries[volume]
	if entry == nil || entry.Volume.IsDropped() {
		return
	}
	recorded := bitmap.Bitmap(entry.SavedKeys.GetBitmap())
	if entry.SavedKeys == nil || entry.SavedKeys.MayLackCommits && !mayLackCommits ||
		live.Subtract(recorded).Count() > 0 || recorded.Subtract(committed).Subtract(deleted).Count() > 0 {
		entry.SavedKeys, c.unsynced[volume] = &protocol.KeySet{Bitmap: live, MayLackCommits: mayLackCommits}, true
	}
}

// RecordReplica sets Entry.InitialVoter of a volume that the catalog has, if replica is one.
func (c *Catalog) RecordReplica(volume, replica uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.entries[volume]; entry != nil && replicaset.IsInitial(replica) && entry.InitialVoter == 0 {
		entry.InitialVoter, c.unsynced[volume] = replica, true
	}
}
