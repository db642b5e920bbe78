package scheduler

import (
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// failedDiskDelay is how long the replicas of a failed disk stay. In that time its server
// probes all its other disks, which shows whether the fault is shared, and tries this one again.
const failedDiskDelay = 10 * time.Second

// assessDiskFaults decides which slow disks to avoid, and which slow or failed ones to replace. A fault that many
// disks share is in their server or in the load. It is usually transient, and copying their data would not help.
func (p *Planner) assessDiskFaults(getFaultAge func(disk uint64) time.Duration) {
	var slowDisks []*disk
	slowCounts := map[uint32]int{} // by server
	for _, d := range p.disks {
		d.needsReplacement = d.isEvacuated()
		switch health := p.state.GetDiskHealth(d.server.ID, d.ID); {
		case health == metadata.DiskSlow && d.health == Reachable:
			slowDisks = append(slowDisks, d)
			slowCounts[d.server.ID]++
		case d.Missing && !d.Draining && d.health != Dead:
			d.needsReplacement = getFaultAge(d.ID) >= p.getReplacementDelay(d)
		}
	}
	if protocol.IsFaultShared(len(slowDisks), len(p.disks)) {
		return
	}
	for _, d := range slowDisks {
		d.isAvoided = true
		if getFaultAge(d.ID) >= p.config.RepairGracePeriod && !protocol.IsFaultShared(slowCounts[d.server.ID], len(d.server.Disks)) {
			d.needsReplacement = true
		}
	}
}

// getReplacementDelay returns how long a missing disk is expected to return.
func (p *Planner) getReplacementDelay(d *disk) time.Duration {
	if d.server.IsRevoked() && d.health != Reachable {
		return 0 // A new server has its address.
	}
	directories := p.state.LastHeartbeat(d.server.ID).GetDisks()
	index := slices.IndexFunc(directories, func(status *protocol.DiskStatus) bool { return status.Disk == d.ID && status.Path != "" })
	if index < 0 {
		// The disk was wiped, or removed from the configuration.
		return min(failedDiskDelay, p.config.RepairGracePeriod) // It may be moving to another server.
	}
	if status := directories[index]; status.Reason == protocol.DiskOpeningReason || status.Health != metadata.DiskFailed {
		return p.config.RepairGracePeriod // It is being opened, or is open and awaits its registration.
	}
	failedCount := 0
	for _, status := range directories {
		if !d.server.HasDisk(status.Disk) {
			failedCount++
		}
	}
	if protocol.IsFaultShared(failedCount, len(directories)) {
		return p.config.RepairGracePeriod
	}
	return min(failedDiskDelay, p.config.RepairGracePeriod)
}
