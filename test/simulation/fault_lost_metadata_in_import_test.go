package simulation

import "time"

var _ = register(&faults, fault{name: "disaster during an import", severity: disaster, inject: func(s *simulation, _ *machine) bool {
	isOver := false
	importers := s.startTask(func() {
		for ; !isOver; s.sleepUpTo(5 * time.Second) {
			injectImport(s, nil)
		}
	})
	s.sleepUpTo(10 * time.Second)
	s.injectFault(drawElement(s, filterElements(faults, func(f fault) bool { return f.severity == disaster })))
	isOver = true
	s.waitForTasks(importers)
	return s.old != nil
}})
