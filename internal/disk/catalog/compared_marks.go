package catalog

// AreMarksCompared reports whether replica is Entry.ComparedReplica.
func (c *Catalog) AreMarksCompared(volume, replica uint32) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[volume].GetComparedReplica() == replica
}

// SetComparedReplica sets Entry.ComparedReplica of a volume that the catalog has. It needs cluster version 4.
func (c *Catalog) SetComparedReplica(volume, replica uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.entries[volume]; entry != nil && entry.ComparedReplica != replica {
		entry.ComparedReplica, c.unsynced[volume] = replica, true
	}
}
