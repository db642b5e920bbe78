package objects

import (
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
)

const (
	// maxRowAge bounds the use of what the index does not validate: a revoked key's right to send a body.
	maxRowAge         = 10 * time.Second
	refreshInterval   = time.Second
	maxCachedRowCount = 4096
)

// rowCache has rows of the index by name. The zero value is ready.
type rowCache[Row any] struct {
	mutex   sync.RWMutex
	entries map[string]*cacheEntry[Row]
}

type cacheEntry[Row any] struct {
	row *Row
	// readTime is the start of the query.
	readTime    time.Time
	refreshTime atomic.Pointer[time.Time]
}

// getRow returns nil if the caller must read the row. One caller in each refreshInterval does.
func (c *rowCache[Row]) getRow(name string) *Row {
	c.mutex.RLock()
	entry := c.entries[name]
	c.mutex.RUnlock()
	if entry == nil || async.ComputeMaxAge(entry.readTime, time.Now()) > maxRowAge {
		return nil
	}
	if last := entry.refreshTime.Load(); time.Since(*last) > refreshInterval && entry.refreshTime.CompareAndSwap(last, new(time.Now())) {
		return nil
	}
	return entry.row
}

// setRow removes the entry if row is nil.
func (c *rowCache[Row]) setRow(name string, row *Row, readTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if delete(c.entries, name); row == nil {
		return
	}
	if c.entries == nil || len(c.entries) == maxCachedRowCount {
		c.entries = make(map[string]*cacheEntry[Row])
	}
	entry := &cacheEntry[Row]{row: row, readTime: readTime}
	entry.refreshTime.Store(&readTime)
	c.entries[strings.Clone(name)] = entry
}
