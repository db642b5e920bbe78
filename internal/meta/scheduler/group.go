package scheduler

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// Tiny volumes are created in groups that share a replica set. Otherwise a heavy load would move to other
// servers every few milliseconds, with new connections and no shared syncs (journal/small-files.md).
const (
	// maxGroupBytes is also bounded like the size of one volume, by minVolumesPerDisk.
	maxGroupBytes  = 64 << 20
	maxGroupLength = 64
	// minGroupCount leaves a choice of replica sets when servers fail.
	minGroupCount = 5
	// A cluster with fewer disks has so few replica sets in use that its clients stay connected to all.
	minGroupingDiskCount = 56
)

// grouping is zero if the volumes are too large, or the disks too few, for groups.
type grouping struct {
	length int
	// volumeCount is the number of writable volumes that the cluster would have without groups.
	volumeCount int
}

func (p *Planner) chooseGrouping() grouping {
	diskCount, groupBytes := 0, uint64(maxGroupBytes)
	for _, d := range p.disks {
		if d.isEligibleForVolume() {
			diskCount, groupBytes = diskCount+1, min(groupBytes, d.CapacityBytes/minVolumesPerDisk)
		}
	}
	length := int(min(groupBytes/p.config.VolumeSizeBytes, maxGroupLength))
	if length < 2 || diskCount < minGroupingDiskCount {
		return grouping{}
	}
	return grouping{length, (diskCount - diskCount/idleDiskDivisor) / replicaset.VoterCount}
}

// planGroups returns the groups that raise healthyCount to the usual number of writable volumes plus spareCount.
func (p *Planner) planGroups(healthyCount, spareCount int) (volumes []*metadata.NewVolume) {
	length := p.grouping.length
	targetCount := max(p.grouping.volumeCount+spareCount, minGroupCount*length)
	for length > 0 && healthyCount+len(volumes) < targetCount && len(volumes)+length <= p.getCreationLimit() {
		disks := p.chooseCopyset(nil, Reachable)
		if len(disks) < replicaset.VoterCount {
			break
		}
		for range length {
			if !slices.ContainsFunc(disks, func(d *disk) bool { return !d.canTakeVolume() }) {
				volumes = append(volumes, p.reserveVolume(disks))
			}
		}
	}
	return volumes
}
