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
	markedBefore := time.Now().Add(-time.Second) // The commit marks of later files may be unsynced.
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
		hasCopy := func(f *file) bool {
			return hasReplica[f.volume] && slices.ContainsFunc(copies[f.savedContent.serial], func(c storedCopy) bool {
				return c.server == target && c.getVolumeID() == f.volume && c.hasWholeContent(f.savedContent)
			})
		}
		// A corrupt block of a stripe takes other files with it, and each needs a copy with a commit mark; see docs/known-issues.md.
		lacksMarkedCopy := map[uint32]bool{}
		for _, f := range s.files {
			if !f.isDeleted && (f.savedContent == nil && len(f.contents) > 0 || f.savedContent != nil && (!hasCopy(f) || f.savedTime.After(markedBefore))) {
				lacksMarkedCopy[f.volume] = true
			}
		}
		files := drawSubset(s, filterElements(s.listLiveFiles(), func(f *file) bool {
			isEncoded := slices.ContainsFunc(copies[f.savedContent.serial], func(c storedCopy) bool { return path.Ext(c.path) == ".shard" })
			if isEncoded && hasCopy(f) && !lacksMarkedCopy[f.volume] {
				s.logf("%s is encoded, and %s has a full replica", f.id, target)
				s.monitor.addCount("encoded files whose last intact copy is a full replica")
			}
			return hasCopy(f) && (!isEncoded || !lacksMarkedCopy[f.volume])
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
