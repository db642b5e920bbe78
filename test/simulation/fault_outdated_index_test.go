package simulation

import (
	"context"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/indexnode"
)

var _ = register(&faults, fault{name: "outdated index", severity: disaster, needsIndex: true, inject: func(s *simulation, _ *machine) bool {
	nodes := s.listMachines(indexRole)
	// A restored index has another identity, which an empty one could not have.
	isReplaced := s.index.restorePoint == archive.Point{} && s.drawOneIn(2)
	var outdated []*vfs.Memory
	for nodeIndex, m := range nodes {
		device := m.disks[0].copyDevice(vfs.DropUnsynced)
		if isReplaced {
			device = s.newDevice()
			require.NoError(s.t, indexnode.Bootstrap(context.Background(), s.newIndexConfig(nodeIndex, device, "/data")))
		}
		outdated = append(outdated, device)
	}
	// The archive must pass the copies although the node that usually writes it reaches no volume server.
	restoreLinks := s.cutLinks(nodes[:1], s.listMachines(volumeRole))
	if !s.waitUntilArchived() && !isReplaced {
		s.waitUntilArchived() // The archive ended where the copies do. It now gets the object of the first call.
	}
	restoreLinks()

	s.logf("the index starts on outdated disks; they are newly bootstrapped: %v", isReplaced)
	current := s.swapDevices(nodes, outdated)
	for range 3 {
		s.sleepDuringFault()
		for _, m := range nodes {
			if s.checkReady(m) == nil {
				s.failf("%s serves from a disk that lacks an archived object", m)
			}
		}
	}
	s.swapDevices(nodes, current)
	return true
}})

// swapDevices restarts machines on devices, and returns their previous ones.
func (s *simulation) swapDevices(machines []*machine, devices []*vfs.Memory) (previous []*vfs.Memory) {
	defer s.cutPower(machines...)()
	for index, m := range machines {
		previous, m.disks[0].device = append(previous, m.disks[0].device), devices[index]
	}
	return previous
}
