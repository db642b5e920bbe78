package simulation

import (
	"slices"
	"time"
)

var _ = register(&faults, fault{name: "disaster during an import", severity: disaster, inject: func(s *simulation, _ *machine) bool {
	disasters := filterElements(faults, func(f fault) bool {
		return f.severity == disaster && f.name != "disaster during an import" && (s.index != nil || !f.needsIndex)
	})
	s.injectDuringTask(drawElement(s, disasters), findFault("import"))
	return s.old != nil
}})

func findFault(name string) fault {
	return faults[slices.IndexFunc(faults, func(f fault) bool { return f.name == name })]
}

// injectDisaster mostly interrupts a long task of the operator, which changes much of the metadata, or recurring read faults.
func (s *simulation) injectDisaster(f fault) {
	if s.drawOneIn(3) {
		s.injectFault(f)
	} else {
		s.injectDuringTask(f, findFault(drawElement(s, []string{"import", "drain", "emptied volume", "unreadable files"})))
	}
}

// injectDuringTask repeats task until f has ended. f begins at a random time, or when the first command returns.
func (s *simulation) injectDuringTask(f, task fault) {
	isOver := false
	repeats := s.startTask(func() {
		for ; !isOver; s.sleepUpTo(5 * time.Second) {
			task.inject(s, drawElement(s, s.listMachines(task.roles...)))
		}
	})
	if s.drawOneIn(2) {
		s.sleepUpTo(10 * time.Second)
		s.injectFault(f)
	} else {
		s.waitForEvent(commandReturned, 10*time.Second)
		s.injectFaultAt(f, drawElement(s, s.listMachines(f.roles...)))
	}
	isOver = true
	s.waitForTasks(repeats)
}
