package simulation

var _ = register(&faults, fault{name: "full disk", severity: transient, roles: storageRoles, inject: func(s *simulation, target *machine) bool {
	d := drawElement(s, target.disks)
	d.addFullCount(1)
	defer d.addFullCount(-1)
	s.sleepDuringFault()
	return true
}})
