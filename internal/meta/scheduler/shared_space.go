package scheduler

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// Writable volumes reserve space for uploads that may never arrive. So that they cannot deny a class its first volumes, those
// may share that space, as a move does. If the uploads do arrive, isFull drains the volumes before the disk is full.

// canTakeSharedVolume is canTakeVolume without the unused reservations of writable volumes.
func (d *disk) canTakeSharedVolume() bool {
	return d.getBytesAvailableForMove() > d.getMinVolumeBytes()
}

// LacksVolumeSpace reports whether no volume could be created for lack of space, even in the unused reservations of others.
func (p *Planner) LacksVolumeSpace() bool {
	return p.canPlaceVolume((*disk).isInService) && !p.canPlaceVolume((*disk).canTakeSharedVolume)
}

// chooseSharedCopyset extends disks to a replica set that needs the unused reservations of other volumes, or returns nil.
// usableCount volumes of the class can take uploads already.
func (p *Planner) chooseSharedCopyset(disks []*disk, usableCount int) []*disk {
	extend := func(health Health) {
		disks = p.extendCopyset(disks, func(d *disk) bool { return d.getPlacementHealth() == health && d.canTakeSharedVolume() })
	}
	if extend(Reachable); !replicaset.HasUploadQuorum(len(disks)) {
		return nil
	}
	if extend(Unreachable); usableCount == 0 {
		extend(Dead)
	}
	if len(disks) < replicaset.VoterCount || !slices.ContainsFunc(disks, func(d *disk) bool { return !d.canTakeVolume() }) {
		return nil
	}
	return disks
}

// reserveSharedVolume returns a small volume on the result of chooseSharedCopyset.
func (p *Planner) reserveSharedVolume(disks []*disk) *metadata.NewVolume {
	sizeBytes := disks[0].CapacityBytes / classVolumesPerDisk
	for _, d := range disks {
		sizeBytes = min(sizeBytes, d.sizeLimitBytes, d.getBytesAvailableForMove())
	}
	return p.addVolume(disks, sizeBytes, func(d *disk) uint64 { return d.pendingUploadBytes })
}
