package catalog

import (
	"slices"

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

// recordInitialDisks precedes the replacement of e.Volume by next. Release 0.3.0 recorded no disks, so e.Volume counts too.
func (e *Entry) recordInitialDisks(next *protocol.Volume) {
	for _, member := range slices.Concat(e.Volume.GetReplicas(), next.Replicas) {
		if replicaset.IsInitial(member.Id) {
			if e.InitialDisks == nil {
				e.InitialDisks = map[uint32]uint64{}
			}
			e.InitialDisks[member.Id] = member.Disk
		}
	}
}
