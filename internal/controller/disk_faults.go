package controller

import (
	"cmp"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/metadata"
)

// diskFaultTracker measures how long each disk has been slow or failed.
type diskFaultTracker struct {
	mutex      sync.Mutex
	now        time.Time
	startTimes map[uint64]time.Time
}

func (t *diskFaultTracker) update(state *metadata.State, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	startTimes := map[uint64]time.Time{}
	for _, server := range state.Servers() {
		for _, disk := range server.Disks {
			if state.GetDiskHealth(server.ID, disk.ID) != metadata.DiskHealthy {
				startTimes[disk.ID] = cmp.Or(t.startTimes[disk.ID], now)
			}
		}
	}
	t.now, t.startTimes = now, startTimes
}

func (t *diskFaultTracker) getFaultAge(disk uint64) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.now.Sub(cmp.Or(t.startTimes[disk], t.now))
}
