package simulation

import "time"

var _ = register(&faults, fault{name: "compaction", severity: transient, inject: func(s *simulation, _ *machine) bool {
	volume := s.drawVolume().GetId()
	return volume != 0 && s.runAdmin(10*time.Second, "seal %d --immediate", volume) == nil && s.runAdmin(10*time.Second, "compact %d", volume) == nil
}})
