package simulation

// The fault would let a destructive round damage the disks of two servers.
var _ = register(&faults, fault{name: "swapped disks", severity: transient, roles: []role{volumeRole}, inject: func(s *simulation, target *machine) bool {
	other := drawElement(s, s.listMachines(volumeRole))
	if other == target || s.round.severity != transient {
		return false
	}
	s.logf("swapping a disk with %s", other)
	restarts := s.startOutages([]*machine{target, other})
	target.disks[0], other.disks[0] = other.disks[0], target.disks[0]
	s.waitForTasks(restarts...)
	return true
}})
