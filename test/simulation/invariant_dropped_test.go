package simulation

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// A sealed volume without files must be dropped. After the loss of a disk or before the finalize
// it may have to stay, and so may an import volume.
var _ = register(&invariants, invariant{name: "Dropped", checkAfterConvergence: func(s *simulation) error {
	members, _ := callMetadata(s, protocol.Members, new(protocol.Empty))
	if s.maxSeverity <= transient && s.old == nil && version.Cluster(members.GetClusterVersion()) >= version.Cluster4 {
		s.waitUntilResolved(s.checkEmptyVolumesDropped)
	}
	return nil
}})

func (s *simulation) checkEmptyVolumesDropped() error {
	volumes, err := s.listVolumes()
	volumes = filterElements(volumes, func(volume *protocol.VolumeDetail) bool {
		return volume.State == protocol.VolumeState_VOLUME_STATE_SEALED && volume.LiveFileCount == 0
	})
	if len(volumes) == 0 {
		return err
	}
	hasCopy := map[uint32]bool{} // An uncommitted copy prevents the drop.
	for _, copies := range s.scanDisks() {
		for _, stored := range copies {
			hasCopy[stored.getVolumeID()] = true
		}
	}
	for _, volume := range volumes {
		if !hasCopy[volume.Id] && !s.hasUncommittedArchiveFile(volume) {
			return fmt.Errorf("an empty volume is not dropped: %v", volume)
		}
	}
	return nil
}

// archiveFileName matches the name of a file of the index's archive, whose content has no marker for scanDisks.
var archiveFileName = regexp.MustCompile(`(checkpoint|journal|branch)-\d+-\d+-\d+`)

// hasUncommittedArchiveFile reports whether a retired replica of volume stores a file of the index's archive, or
// a current one stores such a file and the cluster lists an uncommitted one. A current replica also keeps deleted files.
func (s *simulation) hasUncommittedArchiveFile(volume *protocol.VolumeDetail) bool {
	isOfVolume := func(name string) bool { return strings.HasPrefix(name, fmt.Sprint(volume.Id, "-")) }
	for _, server := range s.listMachines(volumeRole) {
		for _, d := range server.disks {
			device := d.device.Clone()
			names, _ := device.ReadDir("/data") // A new disk has no directory.
			for _, name := range filterElements(names, isOfVolume) {
				index := slices.IndexFunc(volume.Replicas, func(replica *protocol.ReplicaDetail) bool {
					return strings.HasPrefix(name, fmt.Sprintf("%d-%d.", volume.Id, replica.Id))
				})
				if index >= 0 && volume.Replicas[index].GarbageBytes > 0 {
					continue
				}
				if data, _ := vfs.ReadFile(device, "/data/"+name); archiveFileName.Match(data) && (index < 0 || s.listsUncommittedArchiveFile(volume.Id)) {
					return true
				}
			}
		}
	}
	return false
}

func (s *simulation) listsUncommittedArchiveFile(volume uint32) bool {
	listing, _ := callMetadata(s, protocol.ListUncommittedFiles, &protocol.ListFilesRequest{Collection: new(protocol.IndexCollection)})
	return slices.ContainsFunc(listing.GetVolumes(), func(listed *protocol.ListedFiles) bool { return listed.Volume == volume })
}
