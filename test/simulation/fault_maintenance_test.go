package simulation

import (
	"fmt"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

// drawSelector returns the flags that select target, its rack or its zone.
func (s *simulation) drawSelector(target *machine) string {
	selectors := []string{"--server " + target.address}
	if s.hasZones {
		selectors = append(selectors, "--zone "+target.zone, fmt.Sprintf("--zone %s --rack %s", target.zone, target.rack))
	}
	return drawElement(s, selectors)
}

// The maintenance overlaps the other faults, and half of the time outlasts its own. Two operators may leave a single server outside it.
var _ = register(&faults, fault{name: "maintenance", severity: transient, roles: []role{volumeRole}, inject: func(s *simulation, target *machine) bool {
	selector := s.drawSelector(target)
	err := s.runAdmin(10*time.Second, "maintenance start %s --for 30s", selector)
	if s.drawOneIn(2) {
		_ = s.runAdmin(10*time.Second, "maintenance start %s --for 30s", s.drawSelector(drawElement(s, s.listMachines(volumeRole))))
	}
	s.sleepDuringFault()
	if s.drawOneIn(2) {
		_ = s.runAdmin(10*time.Second, "maintenance stop %s", selector)
	}
	return err == nil
}})

// Two operators each start the maintenance of a server, and stop it if ok-to-stop agrees. Every file must stay readable, and uploads must work.
var _ = register(&invariants, invariant{name: "OK to stop", checkAfterConvergence: func(s *simulation) error {
	if !harness.IsDeterministic || !s.drawOneIn(4) {
		return nil
	}
	var stopped []*machine
	targets := drawSubset(s, s.listMachines(volumeRole), 2)
	for _, target := range targets {
		if s.runAdmin(10*time.Second, "maintenance start --server %s --for 30s", target) != nil {
			return nil // The cluster is not finalized.
		}
		if _, err := callMetadata(s, protocol.CheckStop, &protocol.ServerSelector{Server: target.address}); err == nil {
			stopped = append(stopped, target)
		}
	}
	s.logf("%v lose power in their maintenance", stopped)
	restorePower := s.cutPower(stopped...)
	if err := s.readFiles(s.listLiveFiles()); err != nil {
		return fmt.Errorf("without %v: %w", stopped, err)
	}
	for range 4 {
		a := s.uploadNewFile()
		if a.isSuccess() {
			a = s.deleteFile(a.file, gatewayAddress)
		}
		if !a.isSuccess() {
			return fmt.Errorf("a request fails without %v: %v", stopped, a)
		}
	}
	restorePower()
	s.waitForConvergence()
	return nil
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
