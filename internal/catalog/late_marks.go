package catalog

// KeepMarks sets Entry.KeepsMarks of a volume with a verified replica. It needs cluster version 3.
func (c *Catalog) KeepMarks(volume uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.entries[volume]; entry.GetVerifiedReplica() != 0 && !entry.KeepsMarks {
		entry.KeepsMarks, c.unsynced[volume] = true, true
	}
}
