package controller

import (
	"cmp"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// clusterScope stands for all servers where a server id is expected.
const clusterScope = 0

// diskFaultTracker measures how long each disk has been slow or failed. The disks of a shared fault
// recover one by one, so the time restarts for the last of them when the fault is no longer shared.
type diskFaultTracker struct {
	mutex      sync.Mutex
	now        time.Time
	startTimes map[uint64]time.Time
	// sharedScopes has the servers that had a shared fault at the last update.
	sharedScopes map[uint32]bool
}

func (t *diskFaultTracker) update(state *metadata.State, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	startTimes, sharedScopes := map[uint64]time.Time{}, map[uint32]bool{}
	updateScope := func(scope uint32, faultyDisks []uint64, diskCount int) {
		if protocol.IsFaultShared(len(faultyDisks), diskCount) {
			sharedScopes[scope] = true
		} else if t.sharedScopes[scope] {
			for _, disk := range faultyDisks {
				startTimes[disk] = now
			}
		}
	}
	var slowDisks []uint64
	var diskCount int
	for _, server := range state.Servers() {
		var faultyDisks []uint64
		for _, disk := range server.Disks {
			health := state.GetDiskHealth(server.ID, disk.ID)
			if health != metadata.DiskHealthy {
				faultyDisks, startTimes[disk.ID] = append(faultyDisks, disk.ID), cmp.Or(t.startTimes[disk.ID], now)
			}
			if health == metadata.DiskSlow {
				slowDisks = append(slowDisks, disk.ID)
			}
		}
		updateScope(server.ID, faultyDisks, len(server.Disks))
		diskCount += len(server.Disks)
	}
	updateScope(clusterScope, slowDisks, diskCount)
	t.now, t.startTimes, t.sharedScopes = now, startTimes, sharedScopes
}

func (t *diskFaultTracker) getFaultAge(disk uint64) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.now.Sub(cmp.Or(t.startTimes[disk], t.now))
}
