package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

// sendLateCopy sends first through a cut link to one metadata node, and perhaps repeats it at another.
// The link works again after that node has acknowledged second.
func sendLateCopy[Request, Response any](s *simulation, procedure rpc.Procedure[Request, Response], first, second *Request) (err error) {
	nodes, isRepeated := drawSubset(s, s.listMachines(metadataRole), 2), s.drawOneIn(2)
	pool := s.goClient.MetadataNodes().Pool()
	delayed, working := pool.Client(nodes[0].address), pool.Client(nodes[1].address)
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	var members *protocol.MembersResponse
	if s.runUnlocked(func() { members, err = protocol.Members.Call(ctx, delayed, new(protocol.Empty)) }); err != nil {
		return err
	}
	restoreLink := s.network.CutOneWay(s.application.endpoint, nodes[0].endpoint)
	s.runUnlocked(func() {
		firstErr := protocol.CallGuarded(ctx, any(first).(protocol.GuardedRequest), members.CommandRevision, func() (err error) {
			if procedure.Start(delayed, first, func(*Response, error) {}); isRepeated {
				_, err = procedure.Call(ctx, working, first)
			}
			return err
		})
		err = protocol.CallGuarded(ctx, any(second).(protocol.GuardedRequest), members.CommandRevision, func() error {
			_, err := procedure.Call(ctx, working, second)
			return err
		})
		err = errors.Join(firstErr, err)
	})
	restoreLink()
	s.sleep(time.Second)
	return err
}

var _ = register(&invariants, invariant{name: "Admin commands take effect once", checkAfterConvergence: func(s *simulation) error {
	if !harness.IsDeterministic || s.seed%4 != 1 {
		return nil
	}
	if members, _ := callMetadata(s, protocol.Members, new(protocol.Empty)); version.Cluster(members.GetClusterVersion()) < version.Cluster5 {
		return nil
	}
	before, err := callMetadata(s, protocol.GetClusterStatus, new(protocol.Empty))
	if err != nil {
		return nil // The next round checks it.
	}
	server := drawElement(s, before.Servers)
	selector := &protocol.ServerSelector{Server: fmt.Sprint(server.Id)}
	s.waitUntilResolved(func() error {
		return errors.Join(
			sendLateCopy(s, protocol.Pause, &protocol.PauseRequest{Repair: new(!before.RepairPaused)}, &protocol.PauseRequest{Repair: &before.RepairPaused}),
			sendLateCopy(s, protocol.SetMaintenance, &protocol.MaintenanceRequest{Selector: selector, DurationSeconds: 30}, &protocol.MaintenanceRequest{Selector: selector}),
		)
	})
	after, err := callMetadata(s, protocol.GetClusterStatus, new(protocol.Empty))
	isInMaintenance := func(other *protocol.ServerStatus) bool { return other.Id == server.Id && other.MaintenanceEndUnix != 0 }
	if err == nil && (after.RepairPaused != before.RepairPaused || slices.ContainsFunc(after.Servers, isInMaintenance)) {
		return fmt.Errorf("a late copy has paused or resumed repair, or started the maintenance of server %d", server.Id)
	}
	return nil
}})
