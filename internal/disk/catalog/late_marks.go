package catalog

// KeepMarks sets Entry.KeepsMarks of those volumes that have a verified replica. It
// changes nothing unless the file has room for their entries beside the reserve, since no later sync could omit them.
func (c *Catalog) KeepMarks(volumes []uint32) error {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	update := new(Update)
	c.visitEntriesWithoutMarks(volumes, func(entry *Entry) { update.Entries = append(update.Entries, entry.clone()) })
	if len(update.Entries) == 0 {
		return nil
	}
	if err := c.extendReserve(len(encodeFrame(update))); err != nil {
		return err
	}
	c.visitEntriesWithoutMarks(volumes, func(entry *Entry) { entry.KeepsMarks, c.unsynced[entry.Volume.Id] = true, true })
	return nil
}

func (c *Catalog) visitEntriesWithoutMarks(volumes []uint32, visit func(*Entry)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, volume := range volumes {
		if entry := c.entries[volume]; entry.GetVerifiedReplica() != 0 && !entry.KeepsMarks {
			visit(entry)
		}
	}
}
