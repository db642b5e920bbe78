package simulation

import (
	"errors"
	"fmt"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

var _ = register(&faults, fault{name: "drain", severity: transient, roles: []role{volumeRole}, inject: func(s *simulation, target *machine) bool {
	err := s.runAdmin(10*time.Second, "drain %s --no-wait", target)
	s.sleepDuringFault()
	if s.drawOneIn(2) {
		_ = s.runAdmin(10*time.Second, "drain %s --cancel", target)
	}
	return err == nil
}})

// The operator cancels the drains that remain after the faults, so that enough servers take volumes.
var _ = register(&invariants, invariant{name: "Drains can be canceled", checkConverged: func(s *simulation) error {
	status, err := callMetadata(s, protocol.GetClusterStatus, new(protocol.Empty))
	for _, server := range status.GetServers() {
		if server.Draining && server.Reachable {
			err = errors.Join(fmt.Errorf("server %d is draining", server.Id), s.runAdmin(10*time.Second, "drain %d --cancel", server.Id))
		}
	}
	return err
}})
