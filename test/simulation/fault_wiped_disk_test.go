package simulation

var _ = register(&faults, fault{name: "wiped disk", severity: destructive, roles: storageRoles, inject: func(s *simulation, target *machine) bool {
	defer s.cutPower(target)()
	drawElement(s, target.disks).device = s.newDevice()
	s.sleepDuringFault()
	return true
}})
