package simulation

import "time"

var _ = register(&faults, fault{name: "clock step", severity: transient, needsDeterminism: true, inject: func(s *simulation, target *machine) bool {
	stepClock := func(step time.Duration) {
		s.recordWrongClocks()
		target.clockOffset += step
		s.recordWrongClocks()
		target.process.SetClockOffset(int64(target.clockOffset))
		s.logf("the clock of %s is off by %v", target, target.clockOffset)
	}
	maxStep := drawElement(s, []time.Duration{2 * time.Second, 4 * time.Minute, 400 * 24 * time.Hour})
	step := s.drawDuration(2*maxStep) - maxStep
	stepClock(step)
	defer stepClock(-step)
	s.sleepDuringFault()
	return true
}})
