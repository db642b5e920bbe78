package simulation

var _ = register(&faults, fault{name: "wiped disk", severity: destructive, roles: storageRoles, inject: func(s *simulation, target *machine) bool {
	if target.role == volumeRole {
		if s.round.hasWipedServer {
			return false
		}
		s.round.hasWipedServer = true
	}
	defer s.cutPower(target)()
	s.wipeDisk(drawElement(s, target.disks))
	s.sleepDuringFault()
	return true
}})
