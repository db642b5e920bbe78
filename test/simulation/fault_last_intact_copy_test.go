package simulation

import (
	"bytes"
	"path"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// While a server is down, perhaps until it is replaced, all other copies of some files become corrupt. Its return must restore them.
var _ = register(&faults, newLastingFault("lasting outage of the last intact copy", func(s *simulation, target *machine) func() {
	restart := s.crashMachines(vfs.DropUnsynced, target)
	volumes, _ := s.listVolumes()
	hasReplica := map[uint32]bool{}
	for _, volume := range volumes {
		hasReplica[volume.Id] = slices.ContainsFunc(volume.Replicas, func(replica *protocol.ReplicaDetail) bool { return replica.Address == target.address })
	}
	disks := slices.Clone(target.disks)
	return func() {
		if s.maxSeverity > transient || !slices.Equal(disks, target.disks) { // Its copies may be damaged, or discarded.
			restart()
			return
		}
		s.sleepUpTo(3 * time.Minute)
		restorePower := s.cutPower(s.listOtherServers(target)...)
		copies := s.scanDisks()
		files := drawSubset(s, filterElements(s.listLiveFiles(), func(f *file) bool {
			// Damage to each shard with a part of the file could exceed the code's parity; see docs/known-issues.md.
			isEncoded := slices.ContainsFunc(copies[f.savedContent.serial], func(c storedCopy) bool { return path.Ext(c.path) == ".shard" })
			return !isEncoded && hasReplica[f.volume] && slices.ContainsFunc(copies[f.savedContent.serial], func(c storedCopy) bool {
				return c.server == target && c.getVolumeID() == f.volume && c.hasWholeContent(f.savedContent)
			})
		}), 5)
		for _, f := range files {
			for _, stored := range filterElements(copies[f.savedContent.serial], func(c storedCopy) bool { return c.server != target }) {
				s.corruptFile(stored.disk.device, stored.path, stored.offset+int64(markerLength))
			}
		}
		restorePower()
		restart()
		s.waitUntilResolved(func() error { return s.readFiles(files) })
		s.waitUntilResolved(func() error { return s.deleteFiles(files) }) // A copy that nobody has read stays corrupt.
	}
}))

func (c storedCopy) hasWholeContent(expected *content) bool {
	data, err := vfs.ReadFile(c.disk.device.Clone(), c.path)
	return err == nil && bytes.HasPrefix(data[c.offset:], expected.getBytes())
}
