package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// jobFlags are the flags of the commands that move replicas.
type jobFlags struct {
	DryRun bool `env:"-" help:"Print the plan and change nothing."`
	NoWait bool `env:"-" help:"Return when the operation has started."`
}

func (f jobFlags) isWaiting() bool { return !f.DryRun && !f.NoWait }

// progress is the state of an operation. It is complete when remainingCount is 0.
type progress struct {
	remainingCount int
	description    string
	// isIdle means that no move makes progress.
	isIdle bool
	// stallFormat, unless empty, is that of the error after idleTimeout. Its arguments are remainingCount and that timeout.
	stallFormat string
}

// followPlan prints a plan and, unless the flags say otherwise, waits until it is carried out.
func (s *adminSession) followPlan(ctx context.Context, flags jobFlags, plan *protocol.Plan, getProgress func() (progress, error)) error {
	return s.printPlanAndWait(flags, plan, func() error { return waitForCompletion(ctx, getProgress) })
}

func (s *adminSession) printPlanAndWait(flags jobFlags, plan *protocol.Plan, wait func() error) error {
	err := s.printResult(plan, func() error {
		t := newTable()
		if len(plan.Moves) > 0 {
			t.addRow("VOLUME", "FROM", "TO", "SIZE")
		}
		for _, move := range plan.Moves {
			t.addRow(formatMoveSubject(move), move.Source, move.Target, humanize.IBytes(move.SizeBytes))
		}
		t.addRow(fmt.Sprintf("Replicas to move: %d (%s).", plan.MoveCount, humanize.IBytes(plan.TotalBytes)))
		return t.Flush()
	})
	if noSpaceCount := plan.UnplaceableCount - plan.NoServerCount; noSpaceCount > 0 {
		// The plan is pessimistic: sealing a volume releases the unused part of its reservation.
		fmt.Fprintf(os.Stderr, "No disk in a free failure domain has space for %d more replicas at present.\n", noSpaceCount)
	}
	if plan.NoServerCount > 0 {
		fmt.Fprintln(os.Stderr, describeMissingTargets(plan)+".")
	}
	if err != nil || !flags.isWaiting() {
		return err
	}
	if err := wait(); err != nil {
		return err
	}
	return s.printCompletion()
}

func describeMissingTargets(plan *protocol.Plan) string {
	return fmt.Sprintf("%d replicas have no target: every server in service has a replica of their volume or shares a failure domain with one, "+
		"and a replica cannot move between two disks of one server", plan.NoServerCount)
}

var errInterrupted = errors.New("interrupted; the jobs that have started continue in the cluster")

func waitForCompletion(ctx context.Context, getProgress func() (progress, error)) error {
	var bar *progressbar.ProgressBar
	var timer idleTimer
	for lastAnswer := time.Now(); ; {
		current, err := getProgress()
		switch {
		case err != nil && (!rpc.CodeOf(err).IsNodeSpecific() || time.Since(lastAnswer) > outageTimeout):
			return err
		case err != nil:
		case current.remainingCount == 0:
			if bar != nil {
				_ = bar.Finish()
			}
			return nil
		case timer.measureIdleTime(current, time.Now()) > idleTimeout:
			return fmt.Errorf(cmp.Or(current.stallFormat,
				"%d replicas have not moved for %s, because repair is paused, no disk can take them, or their files cannot be copied; the operation stays in effect"),
				current.remainingCount, idleTimeout)
		default:
			if lastAnswer = time.Now(); bar == nil {
				bar = newProgressBar(int64(current.remainingCount))
			}
			bar.Describe(current.description)
			_ = bar.Set(max(bar.GetMax()-current.remainingCount, 0)) // The value is in range.
		}
		select {
		case <-ctx.Done():
			return errInterrupted
		case <-time.After(pollInterval):
		}
	}
}

func (s *adminSession) printCompletion() error {
	if s.isJSON {
		return nil
	}
	_, err := fmt.Println("Done.")
	return err
}

// getCurrentStatus returns a status that reflects every acknowledged command. A status
// is a node's local view, so an empty, linearizable listing at the same node precedes it.
func (s *adminSession) getCurrentStatus(ctx context.Context) (status *protocol.ClusterStatus, err error) {
	err = s.tryNodes(ctx, func(ctx context.Context, address string) error {
		node := s.pool.Client(address)
		if _, err = protocol.ListVolumeDetails.Call(ctx, node, &protocol.ListVolumeDetailsRequest{AfterVolume: math.MaxUint32}); err == nil {
			status, err = protocol.GetClusterStatus.Call(ctx, node, new(protocol.Empty))
		}
		return err
	})
	return status, err
}

func newMoveProgress(status *protocol.ClusterStatus, remainingCount int) progress {
	description := fmt.Sprintf("%d moves running", status.MoveCount)
	if status.RepairPaused {
		description = "repair is paused"
	}
	return progress{remainingCount: remainingCount, description: description, isIdle: status.MoveCount == status.StalledMoveCount}
}

type moveCommand struct {
	Volume    uint32 `arg:"" help:"Volume id."`
	Source    string `arg:"" help:"Server that has the replica."`
	Target    string `arg:"" optional:"" help:"Server that gets it. Default: the best one."`
	Immediate bool   `env:"-" help:"Seal the volume without waiting for its assigned ids to expire."`
	jobFlags
}

func (c *moveCommand) Run(ctx context.Context, s *adminSession) error {
	plan, err := callProcedure(ctx, s.session, protocol.MoveReplica, &protocol.MoveReplicaRequest{
		Volume: c.Volume, Source: c.Source, Target: c.Target, Immediate: c.Immediate, DryRun: c.DryRun,
	})
	if err != nil {
		return err
	}
	follower := moveFollower{plan: plan}
	return s.followPlan(ctx, c.jobFlags, plan, func() (progress, error) {
		volumes, err := s.listVolumes(ctx, &protocol.ListVolumeDetailsRequest{Volume: c.Volume})
		if rpc.CodeOf(err) == rpc.NotFound || err == nil && len(volumes) == 0 {
			return progress{}, nil // The volume had no live file, and was dropped.
		} else if err != nil {
			return progress{}, err
		}
		return follower.getProgress(volumes[0].Replicas)
	})
}

// moveFollower follows a move by the id of its source replica, because several servers may have used an address.
type moveFollower struct {
	plan          *protocol.Plan
	sourceReplica uint32 // 0 until the move was seen running.
}

func (f *moveFollower) getProgress(replicas []*protocol.ReplicaDetail) (progress, error) {
	move, hasSource := f.plan.Moves[0], false
	for _, source := range replicas {
		if source.Id != f.sourceReplica && (f.sourceReplica != 0 || source.Address != move.Source) {
			continue
		}
		hasSource = true
		for _, target := range replicas {
			if target.Replaces == source.Id && target.Address == move.Target {
				f.sourceReplica = source.Id
				// The last step is the removal of the source, after the seal is final.
				return progress{remainingCount: int(target.MissingFileCount) + 1, description: "copying files", isIdle: target.Stalled}, nil
			}
		}
	}
	if hasSource {
		return progress{}, rpc.Errorf(rpc.Conflict, "the move was rolled back: %s no longer has a replica", move.Target)
	}
	if !slices.ContainsFunc(replicas, func(replica *protocol.ReplicaDetail) bool { return replica.Address == move.Target }) {
		return progress{}, rpc.Errorf(rpc.Conflict, "the replica has left %s, but its target %s has none", move.Source, move.Target)
	}
	return progress{}, nil
}

type drainCommand struct {
	Server string `arg:"" help:"Id or address."`
	Disk   uint64 `env:"-" placeholder:"ID" help:"Only this disk, as listed by the disks command."`
	Cancel bool   `env:"-" help:"End the drain, so that the server gets new replicas again."`
	jobFlags
}

// startDrain changes nothing if the command would wait for a drain that cannot end.
func (c *drainCommand) startDrain(ctx context.Context, s *adminSession) (*protocol.Plan, error) {
	request := &protocol.DrainServerRequest{Server: c.Server, Disk: c.Disk, Cancel: c.Cancel, DryRun: true}
	plan, err := callProcedure(ctx, s.session, protocol.DrainServer, request)
	if err != nil || c.DryRun {
		return plan, err
	}
	if c.isWaiting() && plan.NoServerCount > 0 {
		return nil, fmt.Errorf("the drain was not started, because %s; add a server first", describeMissingTargets(plan))
	}
	request.DryRun = false
	return callProcedure(ctx, s.session, protocol.DrainServer, request)
}

func (c *drainCommand) Run(ctx context.Context, s *adminSession) error {
	c.NoWait = c.NoWait || c.Cancel
	plan, err := c.startDrain(ctx, s)
	if err != nil {
		return err
	}
	return s.printPlanAndWait(c.jobFlags, plan, func() error { return c.waitUntilEmpty(ctx, s) })
}

func (c *drainCommand) waitUntilEmpty(ctx context.Context, s *adminSession) error {
	var status *protocol.ClusterStatus
	followed := make(map[uint32]bool)
	err := waitForCompletion(ctx, func() (_ progress, err error) {
		if status, err = s.getCurrentStatus(ctx); err != nil {
			return progress{}, err
		}
		return c.getProgress(status, followed)
	})
	for _, server := range status.GetServers() {
		if err == nil && followed[server.Id] && server.ReplacedBy == 0 {
			err = s.waitUntilErased(ctx, server.Location.GetAddress(), c.Disk)
		}
	}
	return err
}

// getProgress adds the draining servers that the command names to followed, and sums up those. Several
// servers may have used an address, and one may change its address during the drain.
func (c *drainCommand) getProgress(status *protocol.ClusterStatus, followed map[uint32]bool) (progress, error) {
	isSelected := func(disk *protocol.DiskDetail) bool { return c.Disk == 0 || disk.Id == c.Disk }
	isNamed := func(server *protocol.ServerStatus) bool {
		return protocol.IsServerNamed(c.Server, server.Id, server.Location)
	}
	for _, server := range status.Servers {
		hasDrainingDisk := slices.ContainsFunc(server.Disks, func(disk *protocol.DiskDetail) bool { return disk.Id == c.Disk && disk.Draining })
		if c.Disk == 0 && server.Draining && server.ReplacedBy == 0 && isNamed(server) || hasDrainingDisk {
			followed[server.Id] = true
		}
	}
	current, isListed := newMoveProgress(status, 0), false
	for _, server := range status.Servers {
		if !followed[server.Id] && (len(followed) > 0 || !isNamed(server)) {
			continue
		}
		isListed, current.isIdle = true, current.isIdle || server.Drain.GetStuckReason() != ""
		for _, disk := range server.Disks {
			if !isSelected(disk) || disk.IsEmpty() {
				continue
			}
			if !server.Draining && !disk.Draining {
				return progress{}, rpc.Errorf(rpc.Conflict, "the drain of server %s was canceled", c.Server)
			}
			current.remainingCount += int(disk.ReplicaCount + disk.ShardCount)
		}
	}
	// A server that was followed is no longer listed once it has neither an address nor a replica.
	if !isListed && len(followed) == 0 {
		return progress{}, rpc.Errorf(rpc.NotFound, "server %s is not listed", c.Server)
	}
	return current, nil
}

type rebalanceCommand struct {
	Cancel bool `env:"-" help:"Start no more moves."`
	jobFlags
}

func (c *rebalanceCommand) Run(ctx context.Context, s *adminSession) error {
	plan, err := callProcedure(ctx, s.session, protocol.Rebalance, &protocol.RebalanceRequest{Cancel: c.Cancel, DryRun: c.DryRun})
	if err != nil {
		return err
	}
	c.NoWait = c.NoWait || c.Cancel
	return s.followPlan(ctx, c.jobFlags, plan, func() (progress, error) {
		status, err := s.getCurrentStatus(ctx)
		if err != nil {
			return progress{}, err
		}
		rest, err := callProcedure(ctx, s.session, protocol.Rebalance, &protocol.RebalanceRequest{DryRun: true})
		switch {
		case err != nil || status.Rebalancing:
		case rest.MoveCount > 0:
			return progress{}, rpc.Errorf(rpc.Conflict, "the rebalance was canceled or has ended with %d replicas left to move; run the command again to move them", rest.MoveCount)
		default:
			return progress{}, nil
		}
		return newMoveProgress(status, max(int(rest.GetMoveCount()+status.MoveCount), 1)), err
	})
}
