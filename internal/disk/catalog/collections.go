package catalog

import (
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

type collectionRecords struct {
	// stored includes unsynced.
	stored   *collection.Set
	unsynced []*protocol.Collection
	// lastPut is the last argument of PutCollections.
	lastPut *collection.Set
}

// PutCollections records those of collections of which the catalog has an earlier revision, or none.
func (c *Catalog) PutCollections(collections *collection.Set) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	records := &c.collections
	if collections == records.lastPut {
		return
	}
	for _, settings := range collections.List() {
		if settings.Revision > records.stored.Get(settings.Name).GetRevision() {
			records.unsynced = append(records.unsynced, settings)
		}
	}
	records.stored, records.lastPut = records.stored.Merge(records.unsynced...), collections
}

// GetCollections returns the newest settings of each recorded collection.
func (c *Catalog) GetCollections() *collection.Set {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.collections.stored
}
