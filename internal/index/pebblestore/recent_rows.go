package pebblestore

const (
	// generationBytes holds the rows of about 250 ms at 40,000 PUTs/s, which outlasts the claim of a prefetched id.
	generationBytes  = 4 << 20
	rowOverheadBytes = 100
)

// recentRows caches the existing rows that the last transactions have read or written. It saves the seeks
// for claims, and for the rows that every command reads. Only Update uses it.
type recentRows struct {
	current, previous map[string][]byte
	currentBytes      int
}

func (r *recentRows) findRow(key []byte) (value []byte, isCached bool) {
	if value, isCached = r.current[string(key)]; !isCached {
		value, isCached = r.previous[string(key)]
	}
	return value, isCached
}

// recordRows takes the rows of a committed transaction.
func (r *recentRows) recordRows(rows map[string]row) {
	if r.current == nil || r.currentBytes > generationBytes {
		r.current, r.previous, r.currentBytes = make(map[string][]byte, len(r.current)), r.current, 0
	}
	for key, latest := range rows {
		if latest.isFound {
			r.current[key] = latest.value
			r.currentBytes += len(key) + len(latest.value) + rowOverheadBytes
		} else if latest.isWritten {
			delete(r.current, key)
			delete(r.previous, key)
		}
	}
}
