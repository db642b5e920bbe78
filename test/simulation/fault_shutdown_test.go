package simulation

import "github.com/mosaic-lens/smalti/internal/base/vfs"

var _ = register(&faults, fault{name: "graceful shutdown", severity: tolerated, inject: func(s *simulation, target *machine) bool {
	stopping := target.process
	stopping.terminate()
	s.waitForTasks(stopping.exited)
	defer s.crashMachines(vfs.KeepUnsynced, target)()
	s.sleepDuringFault()
	return true
}})
