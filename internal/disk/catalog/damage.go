package catalog

// HasDamage reports whether Open skipped a part of the file "volumes", which has not been rewritten since.
func (c *Catalog) HasDamage() bool {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	return c.hasDamagedTail
}

// IsEmpty reports whether the file "volumes" is missing, or has no frame.
func (c *Catalog) IsEmpty() bool {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	return c.fileSize == 0
}
