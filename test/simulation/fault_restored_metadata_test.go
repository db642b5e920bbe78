package simulation

import (
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

var _ = register(&faults, fault{name: "restored metadata", severity: disaster, inject: func(s *simulation, _ *machine) bool {
	s.restoreMetadata(func() {})
	return true
}})

// restoreMetadata restores some metadata disks to a backup that it takes. It calls atOutage when the power fails.
func (s *simulation) restoreMetadata(atOutage func()) {
	nodes := s.listMachines(metadataRole)
	restored := drawSubset(s, nodes, drawElement(s, []int{1, len(nodes)/2 + 1, len(nodes), len(nodes)}))
	var backups []*vfs.Memory
	for _, m := range restored {
		backups = append(backups, m.disks[0].copyDevice(vfs.DropUnsynced))
	}
	stopped := s.machines
	if s.drawOneIn(2) { // The power fails before any server has stored a later position of the log.
		s.uploadNewFile()
	} else {
		s.sleepDuringFault()
		s.waitForEvent(drawElement(s, []eventKind{uploadAcknowledged, deleteAcknowledged}), time.Second)
		stopped = drawElement(s, [][]*machine{restored, nodes, s.machines, s.machines})
	}
	s.logf("%v lose power, and %v are restored", stopped, restored)
	atOutage()
	restarts := s.startOutages(stopped)
	for index, m := range restored {
		m.disks[0].device = backups[index]
	}
	s.waitForTasks(restarts...)
	s.sleepDuringFault()
}
