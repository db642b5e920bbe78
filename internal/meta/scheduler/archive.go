package scheduler

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// The name index frees the files of deleted objects only once it has archived their deletion. So its archive
// has a volume on full disks too, where its uploads may use a part of the headroom.

func isArchive(volume *metadata.Volume) bool {
	return volume.Class.Collection == protocol.IndexCollection
}

func (p *Planner) isOnNearlyFullDisk(volume *metadata.Volume) bool {
	return slices.ContainsFunc(volume.Replicas, func(replica metadata.ReplicaPlacement) bool { return p.getDisk(replica).isNearlyFull() })
}

// mustLeaveFullDisks reports whether a volume of the archive lies on a full disk although others have space.
func (v *volumePlanner) mustLeaveFullDisks() bool {
	return isArchive(v.Volume) && v.isOnNearlyFullDisk(v.Volume) && len(v.chooseCopyset(nil, Reachable)) == replicaset.VoterCount
}

// planOvercommittedVolume returns a small volume on the disks with the most free space, or nil if too few are reachable.
func (p *Planner) planOvercommittedVolume() *metadata.NewVolume {
	var disks []*disk
	getLoad := func(d *disk) float64 { return -float64(d.freeBytes) }
	for _, health := range []Health{Reachable, Unreachable, Dead} {
		for len(disks) < replicaset.VoterCount {
			chosen := p.chooseVolumeDisk(disks, func(d *disk) bool { return d.getPlacementHealth() == health }, getLoad)
			if chosen == nil {
				break
			}
			disks = append(disks, chosen)
		}
		if !replicaset.HasUploadQuorum(len(disks)) {
			return nil
		}
	}
	if len(disks) < replicaset.VoterCount {
		return nil
	}
	volume := &metadata.NewVolume{SizeLimitBytes: min(disks[0].sizeLimitBytes, disks[0].CapacityBytes/classVolumesPerDisk)}
	for _, d := range disks {
		volume.Replicas = append(volume.Replicas, d.overcommit(volume.SizeLimitBytes))
	}
	return volume
}
