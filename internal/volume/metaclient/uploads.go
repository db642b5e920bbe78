package metaclient

import (
	"maps"
	"slices"
	"sync"
)

// uploadTable counts, by volume, the uploads that the server coordinates.
type uploadTable struct {
	mutex  sync.Mutex
	counts map[uint32]int
}

// BeginUpload delays the routine seal of a volume until EndUpload, even if the local replica closes meanwhile.
func (s *Session) BeginUpload(volume uint32) { s.heartbeats.uploads.add(volume, 1) }

// EndUpload reverses one BeginUpload.
func (s *Session) EndUpload(volume uint32) { s.heartbeats.uploads.add(volume, -1) }

func (t *uploadTable) add(volume uint32, delta int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.counts == nil {
		t.counts = make(map[uint32]int)
	}
	if t.counts[volume] += delta; t.counts[volume] == 0 {
		delete(t.counts, volume)
	}
}

// listDetached returns the volumes with an upload that none of statuses reports.
func (t *uploadTable) listDetached(statuses []ReplicaStatus) []uint32 {
	t.mutex.Lock()
	counts := maps.Clone(t.counts)
	t.mutex.Unlock()
	for _, status := range statuses {
		if status.IsUploading {
			delete(counts, status.Volume)
		}
	}
	return slices.Sorted(maps.Keys(counts))
}
