package controller

import (
	"cmp"
	"sync"
	"time"

	"github.com/tidwall/btree"
)

// queue holds the volumes that need planning, each at most once per kind of
// entry, so its size is bounded by the number of volumes.
type queue struct {
	mutex   sync.Mutex
	changed []uint32 // in arrival order
	waiting []uint64 // a bit for each volume in changed; the log's goroutine sets one per reported replica

	dueTimes  map[uint32]time.Time
	scheduled *btree.BTreeG[scheduledVolume]
}

type scheduledVolume struct {
	dueTime time.Time
	volume  uint32
}

func newQueue() *queue {
	isEarlier := func(a, b scheduledVolume) bool {
		return cmp.Or(a.dueTime.Compare(b.dueTime), cmp.Compare(a.volume, b.volume)) < 0
	}
	return &queue{
		dueTimes:  make(map[uint32]time.Time),
		scheduled: btree.NewBTreeGOptions(isEarlier, btree.Options{NoLocks: true}),
	}
}

// add enqueues volumes for the next round.
func (q *queue) add(volumes ...uint32) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, volume := range volumes {
		if missingCount := int(volume/64) + 1 - len(q.waiting); missingCount > 0 {
			q.waiting = append(q.waiting, make([]uint64, missingCount)...)
		}
		if bit := uint64(1) << (volume % 64); q.waiting[volume/64]&bit == 0 {
			q.waiting[volume/64] |= bit
			q.changed = append(q.changed, volume)
		}
	}
}

// addAt enqueues a volume for dueTime, unless it is already due earlier.
func (q *queue) addAt(volume uint32, dueTime time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if previous, found := q.dueTimes[volume]; found {
		if !dueTime.Before(previous) {
			return
		}
		q.scheduled.Delete(scheduledVolume{previous, volume})
	}
	q.dueTimes[volume] = dueTime
	q.scheduled.Set(scheduledVolume{dueTime, volume})
}

// take removes up to limit changed volumes and up to limit that are due, so that
// neither kind starves the other. A volume may be returned twice.
func (q *queue) take(now time.Time, limit int) []uint32 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := min(limit, len(q.changed))
	volumes := q.changed[:count:count]
	q.changed = q.changed[count:]
	for _, volume := range volumes {
		q.waiting[volume/64] &^= 1 << (volume % 64)
	}
	for range limit {
		next, found := q.scheduled.Min()
		if !found || next.dueTime.After(now) {
			break
		}
		q.scheduled.PopMin()
		delete(q.dueTimes, next.volume)
		volumes = append(volumes, next.volume)
	}
	return volumes
}

func (q *queue) getLength() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.changed) + len(q.dueTimes)
}
