package replica

import (
	"slices"
	"sync"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
)

// unrepairedKeys has the keys whose last repair has failed. They only tell retired replicas which copies to offer first.
type unrepairedKeys struct {
	mutex sync.Mutex
	keys  bitmap.Bitmap
}

// RecordRepair notes the result of a repair of attempted, of which failed is a subset.
func (r *Replica) RecordRepair(attempted, failed []uint32) {
	set := &r.unrepaired
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if slices.ContainsFunc(attempted, set.keys.Contains) {
		set.keys = set.keys.Subtract(bitmap.New(attempted))
	}
	for _, key := range failed {
		set.keys.Add(key)
	}
}

// ListUnrepairedKeys returns the keys whose last repair has failed. It may include deleted files.
func (r *Replica) ListUnrepairedKeys() bitmap.Bitmap {
	r.unrepaired.mutex.Lock()
	defer r.unrepaired.mutex.Unlock()
	return slices.Clone(r.unrepaired.keys)
}
