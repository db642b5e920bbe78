package simulation

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/index/clusterfiles"
	"github.com/mosaic-lens/smalti/internal/index/indexnode"
)

// The operator follows the runbook. The objects of earlier rounds must survive, since those ended with a current archive.
var _ = register(&faults, fault{name: "lost index", severity: disaster, needsIndex: true, inject: func(s *simulation, _ *machine) bool {
	nodes := s.listMachines(indexRole)
	defer s.cutPower(drawSubset(s, nodes, len(nodes)/2+1)...)()
	s.sleepDuringFault()
	defer s.cutPower(nodes...)()
	s.round.isRestoringIndex = true
	s.waitUntilResolved(func() (err error) {
		if s.index.restorePoint, err = s.findRestorePoint(); err != nil {
			return err
		}
		s.logf("restoring the index from %s", s.index.restorePoint)
		for nodeIndex, m := range nodes {
			s.wipeDisk(m.disks[0])
			config := s.newIndexConfig(nodeIndex, m.disks[0].device, "/data")
			config.Archive = clusterfiles.NewArchiveStorage(s.goClient)
			device := m.disks[0].device
			if s.runUnlocked(func() { err = indexnode.Bootstrap(context.Background(), config) }); err != nil {
				return err
			}
			m.disks[0].device = device // Another fault may have replaced it with an incomplete copy.
		}
		return nil
	})
	s.round.isRestoringIndex = false
	s.index.prefixes = filterElements(s.index.prefixes, func(p *objectPrefix) bool { return p.isChecked })
	s.index.hasUnauditedRestore = true
	return true
}})
