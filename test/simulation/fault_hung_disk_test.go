package simulation

import "github.com/mosaic-lens/smalti/internal/base/vfs"

var _ = register(&faults, fault{name: "hung disk", severity: transient, needsDeterminism: true, roles: storageRoles, inject: func(s *simulation, target *machine) bool {
	resumed := make(chan struct{})
	defer close(resumed)
	defer drawElement(s, target.disks).addHook(func(vfs.Operation, string) error {
		<-resumed
		return nil
	})()
	s.sleepDuringFault()
	return true
}})
