package simulation

import (
	"fmt"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// The maintenance overlaps the other faults, and half of the time outlasts its own.
var _ = register(&faults, fault{name: "maintenance", severity: transient, roles: []role{volumeRole}, inject: func(s *simulation, target *machine) bool {
	err := s.runAdmin(10*time.Second, "maintenance start --server %s --for 30s", target)
	s.sleepDuringFault()
	if s.drawOneIn(2) {
		_ = s.runAdmin(10*time.Second, "maintenance stop --server %s", target)
	}
	return err == nil
}})

var _ = register(&invariants, invariant{name: "Maintenance expires", checkConverged: func(s *simulation) error {
	status, err := callMetadata(s, protocol.GetClusterStatus, new(protocol.Empty))
	for _, server := range status.GetServers() {
		if server.MaintenanceEndUnix != 0 {
			return fmt.Errorf("server %d is in maintenance", server.Id)
		}
	}
	return err
}})
