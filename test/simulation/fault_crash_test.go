package simulation

import "github.com/mosaic-lens/smalti/internal/base/vfs"

var _ = register(&faults, fault{name: "crash", severity: tolerated, inject: func(s *simulation, target *machine) bool {
	defer s.crashMachines(vfs.KeepUnsynced, target)()
	s.sleepDuringFault()
	return true
}})
