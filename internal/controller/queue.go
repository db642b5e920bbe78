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
	waiting map[uint32]struct{}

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
		waiting: make(map[uint32]struct{}), dueTimes: make(map[uint32]time.Time),
		scheduled: btree.NewBTreeGOptions(isEarlier, btree.Options{NoLocks: true}),
	}
}

// add enqueues volumes for the next round.
func (q *queue) add(volumes ...uint32) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, volume := range volumes {
		if _, found := q.waiting[volume]; !found {
			q.waiting[volume] = struct{}{}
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
		delete(q.waiting, volume)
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
