package controller

import (
	"maps"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// zoneRepairDelay is how long the servers of a lost zone are expected to return. A copy of a whole zone
// would take days, and half as much space again in the other two.
const zoneRepairDelay = 24 * time.Hour

// zoneTracker records the outages of zones. A zone has one while over half of its servers are unreachable.
// A minor zone has none: its copy is small, and a misspelled label must not delay a repair.
type zoneTracker struct {
	mutex sync.Mutex
	// outageTimes has the last time of each outage. An entry outlasts its outage by the grace period, since servers return one by one.
	outageTimes map[string]time.Time
}

// update does not count servers that are draining or replaced, since those will not return.
func (t *zoneTracker) update(servers []*metadata.Server, health *healthTracker, now time.Time) {
	balances := make(map[string]int) // The reachable servers, less the unreachable ones.
	capacities := make(replicaset.ZoneCapacities)
	for _, server := range servers {
		for _, disk := range server.Disks {
			if !disk.Missing {
				capacities[server.Location.Zone] += disk.CapacityBytes
			}
		}
		switch zone := server.Location.Zone; {
		case zone == "":
		case health.isReachable(server.ID):
			balances[zone]++
		case !server.Draining && !health.isReplaced(server.ID) && !server.IsEmpty():
			balances[zone]--
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.outageTimes == nil {
		t.outageTimes = make(map[string]time.Time)
	}
	for zone, balance := range balances {
		if balance < 0 && len(balances) > 1 && !capacities.IsMinor(zone) {
			t.outageTimes[zone] = now
		}
	}
	maps.DeleteFunc(t.outageTimes, func(_ string, outageTime time.Time) bool { return now.Sub(outageTime) > health.gracePeriod })
}

func (t *zoneTracker) hasOutage(zone string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, found := t.outageTimes[zone]
	return found
}

// isReturnExpected is the only source of scheduler.Observation.IsReturnExpected.
func (c *Controller) isReturnExpected(server uint32) bool {
	return c.state.Server(server).IsInMaintenance() ||
		c.health.zones.hasOutage(c.state.Server(server).Location.Zone) && c.health.getSilence(server) < zoneRepairDelay
}
