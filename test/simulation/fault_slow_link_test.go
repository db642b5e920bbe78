package simulation

import "time"

var _ = register(&faults, fault{name: "slow link", severity: transient, inject: func(s *simulation, target *machine) bool {
	latency := s.drawDuration(drawElement(s, []time.Duration{20 * time.Millisecond, 700 * time.Millisecond}))
	target.endpoint.AddLatency(latency)
	defer target.endpoint.AddLatency(-latency)
	s.sleepDuringFault()
	return true
}})
