package simulation

import "time"

var _ = register(&faults, fault{name: "new server and rebalance", severity: transient, inject: func(s *simulation, _ *machine) bool {
	// A rebuild takes a server that has never registered for an absent one.
	if s.round.severity != disaster && len(s.listMachines(volumeRole)) < maxVolumeServerCount {
		s.addVolumeServer()
	}
	s.sleepUpTo(3 * time.Second)
	return s.runAdmin(10*time.Second, "rebalance --no-wait") == nil
}})
