package simulation

import "time"

var _ = register(&faults, fault{name: "move", severity: transient, inject: func(s *simulation, _ *machine) bool {
	volume := s.drawVolume()
	return volume != nil && s.runAdmin(10*time.Second, "move %d %s --immediate --no-wait", volume.Id, drawElement(s, volume.Replicas).Address) == nil
}})
