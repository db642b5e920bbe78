package simulation

import (
	"fmt"
	"slices"
	"strings"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
)

// One server misses uploads. At the instant of its return, another one fails, and disks may change servers.
var _ = register(&faults, newLastingFault("lasting outage", func(s *simulation, target *machine) func() {
	others := drawSubset(s, s.listOtherServers(target), maxVolumeServerCount)
	restoreLinks := s.isolateServer(others[0])
	s.sleepUpTo(2 * repairGracePeriod)
	checkAndEnd := s.beginLastingOutage(target)
	if !s.drawOneIn(3) && len(listDisks(others)) <= 2*maxVolumeServerCount { // A long run must not accumulate disks.
		s.moveDisks(others[1:3], others[0])
	}
	restoreLinks()
	return checkAndEnd
}))

// beginLastingOutage stops target. Every file must become readable without it.
func (s *simulation) beginLastingOutage(target *machine) (checkAndEnd func()) {
	restorePower := s.cutPower(target)
	return func() {
		copies := s.scanDisks()
		files := filterElements(s.listLiveFiles(), func(f *file) bool { // Swapped disks may have brought target two replicas.
			stopped := filterElements(copies[f.savedContent.serial], func(c storedCopy) bool { return c.server == target })
			return len(slices.CompactFunc(stopped, func(a, b storedCopy) bool { return a.disk == b.disk })) < replicaset.Quorum
		})
		s.logf("reading the files without %s", target)
		s.waitUntilResolved(func() error {
			status, _ := callMetadata(s, protocol.GetClusterStatus, new(protocol.Empty))
			if listsFencedDisk(status) { // A rebuild may go without one server, so target is the second that is absent.
				return nil
			}
			volumes, _ := s.listVolumes()
			stoppedCounts := map[uint32]int{} // A rebuild may reinstate a retired replica beside a learner.
			for _, volume := range volumes {
				stoppedCounts[volume.Id] = len(filterElements(volume.Replicas, func(replica *protocol.ReplicaDetail) bool {
					return replica.Address == target.address || listsAbandonedDisk(status, replica.Disk) && target.hasDisk(replica.Disk)
				}))
			}
			return s.readFiles(filterElements(files, func(f *file) bool { return stoppedCounts[f.volume] < replicaset.Quorum }))
		})
		restorePower()
	}
}

func (s *simulation) hasFencedDisk() bool {
	status, _ := callMetadata(s, protocol.GetClusterStatus, new(protocol.Empty))
	return listsFencedDisk(status)
}

// listsAbandonedDisk reports whether another process has registered at the last address of a disk, without that disk.
func listsAbandonedDisk(status *protocol.ClusterStatus, diskID uint64) bool {
	for _, server := range status.GetServers() {
		for _, d := range server.Disks {
			if d.Id == diskID {
				return d.Missing || server.ReplacedBy != 0
			}
		}
	}
	return false
}

// hasDisk reads the identity files, and does not rely on the cluster's view.
func (m *machine) hasDisk(diskID uint64) bool {
	return slices.ContainsFunc(m.disks, func(d *disk) bool {
		identity, _ := vfs.ReadFile(d.device.Clone(), "/data/disk.json") // A new disk has none.
		return strings.Contains(string(identity), fmt.Sprintf(`"%d"`, diskID))
	})
}

func listsFencedDisk(status *protocol.ClusterStatus) bool {
	for _, server := range status.GetServers() {
		for _, d := range server.Disks {
			if strings.Contains(d.Reason, "fenced") {
				return true
			}
		}
	}
	return false
}

// moveDisks mounts the disks of sources at destination, and gives sources new ones.
func (s *simulation) moveDisks(sources []*machine, destination *machine) {
	s.logf("moving the disks of %v to %s", sources, destination)
	defer s.cutPower(append([]*machine{destination}, sources...)...)()
	for _, source := range sources {
		destination.disks = append(destination.disks, source.disks...)
		for index := range source.disks {
			source.disks[index] = s.newDisk()
		}
	}
}
