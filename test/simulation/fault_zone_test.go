package simulation

import (
	"fmt"
	"slices"
)

const zoneCount = 3

// labelMachine gives m, the next machine of its role, its failure domains. Without zones, each machine is alone in its domain.
func (s *simulation) labelMachine(m *machine) {
	if index := len(s.listMachines(m.role)); s.hasZones {
		m.zone = fmt.Sprint("zone-", index%zoneCount)
		if m.role == volumeRole {
			m.rack = fmt.Sprint("rack-", s.random.IntN(2))
		}
	}
}

// drawDomain returns the machines in the zone, or in the rack, of target.
func (s *simulation) drawDomain(target *machine) []*machine {
	isWholeZone := s.drawOneIn(2)
	return filterElements(s.machines, func(m *machine) bool {
		return m == target || s.hasZones && m.zone == target.zone && (isWholeZone || m.rack == target.rack)
	})
}

// cutOff cuts the links between side and the rest of machines, both ways.
func (s *simulation) cutOff(side, machines []*machine) (restore func()) {
	others := filterElements(machines, func(m *machine) bool { return !slices.Contains(side, m) })
	s.logf("%v are cut off from %v", side, others)
	restoreOutgoing, restoreIncoming := s.cutLinks(side, others), s.cutLinks(others, side)
	return func() {
		restoreOutgoing()
		restoreIncoming()
	}
}

var _ = register(&faults,
	fault{name: "power loss of a zone or rack", severity: transient, roles: []role{volumeRole}, inject: func(s *simulation, target *machine) bool {
		s.waitForTasks(s.startOutages(s.drawDomain(target))...)
		return s.hasZones
	}},
	fault{name: "cut-off zone or rack", severity: transient, roles: []role{volumeRole}, inject: func(s *simulation, target *machine) bool {
		defer s.cutOff(s.drawDomain(target), drawElement(s, [][]*machine{s.listMachines(volumeRole), append(s.listMachines(), s.application)}))()
		s.sleepUpTo(3 * repairGracePeriod)
		return s.hasZones
	}},
)
