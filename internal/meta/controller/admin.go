package controller

import (
	"context"
	"errors"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/commandguard"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	maxPlanLength = 1000
	// maxAttemptCount bounds the retries of an operator's change that loses races
	// against the controllers.
	maxAttemptCount = 5
)

func (c *Controller) registerProcedures(server *rpc.Server) {
	protocol.GetClusterStatus.Handle(server, func(context.Context, *protocol.Empty) (*protocol.ClusterStatus, error) {
		return c.GetClusterStatus(), nil
	})
	protocol.ListVolumeDetails.Handle(server, c.listVolumeDetails)
	protocol.ListCollections.Handle(server, c.listCollections)
	protocol.ListFiles.Handle(server, c.listFiles)
	protocol.FindCopies.Handle(server, c.FindCopies)
	commandguard.Handle(c.config.Commands, server, protocol.MoveReplica, c.moveReplica)
	commandguard.Handle(c.config.Commands, server, protocol.DrainServer, c.drainServer)
	commandguard.Handle(c.config.Commands, server, protocol.RemoveServer, c.removeServer)
	commandguard.Handle(c.config.Commands, server, protocol.ConfirmWiped, c.confirmWiped)
	commandguard.Handle(c.config.Commands, server, protocol.Rebalance, c.rebalance)
	protocol.SealVolume.Handle(server, c.sealVolume)
	protocol.Compact.Handle(server, c.compact)
	protocol.EncodeVolumes.Handle(server, c.encodeVolumes)
	commandguard.Handle(c.config.Commands, server, protocol.Pause, c.pause)
	protocol.CheckStop.Handle(server, c.checkStop)
	commandguard.Handle(c.config.Commands, server, protocol.SetMaintenance, c.setMaintenance)
}

func (c *Controller) moveReplica(ctx context.Context, request *protocol.MoveReplicaRequest) (*protocol.Plan, error) {
	plan := new(protocol.Plan)
	err := c.changeVolume(commandguard.WithResponse(ctx, plan), request.Volume, false, func(status metadata.VolumeStatus) ([]*metadata.VolumeChange, error) {
		plan.Reset()
		source, targetServer, err := c.findMoveEndpoints(status, request)
		if err != nil {
			return nil, err
		}
		// A repeat of the request, maybe to another node, finds its own move.
		if successor := status.FindSuccessor(source.ID); successor != nil && (targetServer == 0 || successor.Server == targetServer) {
			c.addMove(plan, status.ID, source.Server, successor.Server, successor.ReservedBytes)
			return nil, nil
		}
		move, err := c.newUnlimitedPlanner().PlanMove(status, source, targetServer)
		if err != nil {
			return nil, rpc.Errorf(rpc.Conflict, "move volume %d off %s: %w", status.ID, request.Source, err)
		}
		move.IsPinned = true
		c.addMove(plan, status.ID, source.Server, move.Target.Server, move.SizeBytes)
		switch {
		case request.DryRun:
			return nil, nil
		case request.Immediate:
			seal := &metadata.VolumeChange{Action: metadata.VolumeChange_SEAL, Volume: status.ID, Epoch: status.Epoch + 1}
			return []*metadata.VolumeChange{move, seal}, c.waitForRepeatedUploads(ctx, status.ID)
		}
		return []*metadata.VolumeChange{move}, nil
	})
	return plan, err
}

func (c *Controller) findMoveEndpoints(status metadata.VolumeStatus, request *protocol.MoveReplicaRequest) (source metadata.ReplicaPlacement, targetServer uint32, err error) {
	sourceServer, err := c.findServer(request.Source)
	if err != nil {
		return source, 0, err
	}
	index := slices.IndexFunc(status.Replicas, func(replica metadata.ReplicaPlacement) bool { return replica.Server == sourceServer.ID })
	if index < 0 {
		return source, 0, rpc.Errorf(rpc.NotFound, "server %s has no replica of volume %d", sourceServer.Location.Address, status.ID)
	}
	if request.Target != "" {
		target, err := c.findServer(request.Target)
		if err != nil {
			return source, 0, err
		}
		targetServer = target.ID
	}
	return status.Replicas[index], targetServer, nil
}

func (c *Controller) drainServer(ctx context.Context, request *protocol.DrainServerRequest) (*protocol.Plan, error) {
	if err := c.catchUp(ctx); err != nil {
		return nil, err
	}
	server, err := c.findServer(request.Server)
	if err != nil {
		return nil, err
	}
	if request.Disk != 0 && server.FindDisk(request.Disk) == nil {
		return nil, rpc.Errorf(rpc.NotFound, "server %s has no disk %s", server.Location.Address, formatDisk(request.Disk))
	}
	plan := new(protocol.Plan)
	command := &metadata.ConfigureServer{Action: metadata.ConfigureServer_UNDRAIN, Server: server.ID, Disk: request.Disk}
	if !request.Cancel {
		plan, command.Action = c.planDrain(server, request.Disk), metadata.ConfigureServer_DRAIN
	}
	if request.DryRun {
		return plan, nil
	}
	// The drain of an awaited witness ends a refusal of reads, which must not wait for a new server.
	isAwaited := c.config.IsAwaitedAsWitness != nil && c.config.IsAwaitedAsWitness(server.ID)
	if !request.Cancel && !isAwaited && c.wouldDrainStopUploads(server.ID, request.Disk) {
		return nil, rpc.Errorf(rpc.Conflict, "the drain of %s has no target and was not started: uploads stop once %w; add a server first",
			server.Location.Address, scheduler.ErrTooFewDomains)
	}
	return plan, c.configure(commandguard.WithResponse(ctx, plan), command)
}

func (c *Controller) wouldDrainStopUploads(server uint32, disk uint64) bool {
	planner := c.newPlanner()
	if errors.Is(planner.CheckCreation(), scheduler.ErrTooFewDomains) {
		return false
	}
	planner.AssumeDraining(server, disk)
	return errors.Is(planner.CheckCreation(), scheduler.ErrTooFewDomains)
}

func (c *Controller) removeServer(ctx context.Context, request *protocol.RemoveServerRequest) (*protocol.Empty, error) {
	if err := c.catchUp(ctx); err != nil {
		return nil, err
	}
	server, err := c.findServer(request.Server)
	if err != nil && c.state.HasRemovedServer(request.Server) {
		return new(protocol.Empty), nil // A new run of a command whose reply was lost must succeed too.
	} else if err != nil {
		return nil, err
	}
	// Of several servers that have used an address, only one that has stopped can be meant.
	for _, other := range c.state.Servers() {
		if c.health.isReachable(server.ID) && protocol.IsServerNamed(request.Server, other.ID, other.Location) {
			server = other
		}
	}
	if !c.config.IsReachabilityKnown(server.ID) {
		return nil, rpc.Errorf(rpc.Unavailable, "this node does not know yet whether server %s is running", server.Location.Address)
	}
	if c.health.isReachable(server.ID) {
		return nil, rpc.Errorf(rpc.Conflict, "server %s is still running; drain it and stop it first", server.Location.Address)
	}
	return c.configureWithoutResponse(ctx, &metadata.ConfigureServer{Action: metadata.ConfigureServer_REMOVE, Server: server.ID})
}

func (c *Controller) rebalance(ctx context.Context, request *protocol.RebalanceRequest) (*protocol.Plan, error) {
	if err := c.catchUp(ctx); err != nil {
		return nil, err
	}
	plan := new(protocol.Plan)
	if !request.Cancel {
		planner := c.newUnlimitedPlanner()
		for _, move := range planner.PredictBalancingMoves() { // As in a round, the groups come first.
			c.addDeparture(plan, move.SourceServer, departure{group: move.Group, targetServer: move.TargetServer, sizeBytes: move.SizeBytes})
		}
		moves, _ := planner.PlanRebalance()
		for _, move := range moves {
			if volume := c.state.Volume(move.Volume); volume != nil && volume.FindReplica(move.Replica) != nil {
				c.addMove(plan, volume.ID, volume.FindReplica(move.Replica).Server, move.Target.Server, move.SizeBytes)
			}
		}
	}
	if request.DryRun {
		return plan, nil
	}
	return plan, c.configure(commandguard.WithResponse(ctx, plan), &metadata.ConfigureCluster{Rebalancing: new(!request.Cancel)})
}

func (c *Controller) sealVolume(ctx context.Context, request *protocol.SealVolumeRequest) (*protocol.Empty, error) {
	return new(protocol.Empty), c.changeVolume(ctx, request.Volume, request.Immediate, func(status metadata.VolumeStatus) ([]*metadata.VolumeChange, error) {
		change := &metadata.VolumeChange{Action: metadata.VolumeChange_DRAIN, Volume: status.ID, Epoch: status.Epoch}
		if request.Immediate {
			if err := c.waitForRepeatedUploads(ctx, status.ID); err != nil {
				return nil, err
			}
			change.Action = metadata.VolumeChange_SEAL
		}
		if status.State == metadata.Sealed {
			return nil, nil
		}
		return []*metadata.VolumeChange{change}, nil
	})
}

func (c *Controller) pause(ctx context.Context, request *protocol.PauseRequest) (*protocol.Empty, error) {
	if request.Encoding != nil {
		if err := c.catchUp(ctx); err != nil {
			return nil, err
		}
		if err := c.state.CheckFinalized(); err != nil {
			return nil, rpc.Errorf(rpc.Conflict, "pause or resume encoding: %w", err)
		}
	}
	return c.configureWithoutResponse(ctx, &metadata.ConfigureCluster{CompactionPaused: request.Compaction, RepairPaused: request.Repair, EncodingPaused: request.Encoding})
}

// changeVolume proposes the changes that plan returns for the current state of a
// volume, and plans again if that state has changed in the meantime.
func (c *Controller) changeVolume(ctx context.Context, id uint32, awaitFinality bool, plan func(metadata.VolumeStatus) ([]*metadata.VolumeChange, error)) (err error) {
	for range maxAttemptCount {
		if err = c.catchUp(ctx); err != nil {
			return err
		}
		status, findErr := c.findVolume(id)
		if findErr != nil {
			return findErr
		}
		changes, planErr := plan(status)
		if planErr != nil {
			return planErr
		}
		results := c.proposeChanges(ctx, &metadata.ChangeVolumes{Changes: changes}, awaitFinality)
		index := slices.IndexFunc(results, func(result error) bool { return result != nil })
		if index < 0 {
			return nil
		}
		if err = results[index]; !errors.Is(err, metadata.ErrConflict) {
			break
		}
	}
	return classifyError(err)
}

// configure proposes a command whose result is nil or an error.
func (c *Controller) configure(ctx context.Context, command metadata.Body) error {
	result, err := commandguard.Propose(ctx, c.log, metadata.NewProposal(command))
	if err == nil {
		err, _ = result.Value.(error)
	}
	return classifyError(err)
}

// configureWithoutResponse is configure for a procedure whose response is empty.
func (c *Controller) configureWithoutResponse(ctx context.Context, command metadata.Body) (*protocol.Empty, error) {
	response := new(protocol.Empty)
	return response, c.configure(commandguard.WithResponse(ctx, response), command)
}

// catchUp waits until the local state has every command that was acknowledged before the call.
func (c *Controller) catchUp(ctx context.Context) error {
	round, err := c.log.Read(ctx)
	if err == nil {
		err = c.log.WaitApplied(ctx, round.HighestSlot)
	}
	return classifyError(err)
}

func classifyError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, replog.ErrUnavailable), errors.Is(err, replog.ErrOverloaded), errors.Is(err, metadata.ErrConflict):
		return rpc.Errorf(rpc.Unavailable, "%w", err)
	case errors.Is(err, metadata.ErrVolumeDropped):
		return rpc.Errorf(rpc.NotFound, "%w", err)
	case errors.Is(err, metadata.ErrInvalid), errors.Is(err, metadata.ErrNoSpace):
		return rpc.Errorf(rpc.Conflict, "%w", err)
	}
	return err
}

func (c *Controller) newUnlimitedPlanner() *scheduler.Planner {
	planner := c.newPlanner()
	planner.IgnoreJobLimits()
	return planner
}

func (c *Controller) addMove(plan *protocol.Plan, volume, sourceServer, targetServer uint32, sizeBytes uint64) {
	c.addDeparture(plan, sourceServer, departure{volume: volume, targetServer: targetServer, sizeBytes: sizeBytes})
}

func (c *Controller) addDeparture(plan *protocol.Plan, sourceServer uint32, move departure) {
	plan.TotalBytes += move.sizeBytes
	plan.MoveCount++
	if plan.MoveCount <= maxPlanLength {
		plan.Moves = append(plan.Moves, &protocol.Move{
			Volume: move.volume, Group: move.group, Source: c.getAddress(sourceServer), Target: c.getAddress(move.targetServer), SizeBytes: move.sizeBytes,
		})
	}
}

func (c *Controller) findVolume(id uint32) (metadata.VolumeStatus, error) {
	status, found := c.state.GetVolumeStatus(id)
	if !found {
		_, err := c.state.LookUpVolume(id)
		return status, rpc.Errorf(rpc.NotFound, "volume %d: %v", id, err)
	}
	return status, nil
}

// findServer returns the server with the given id or address. Of several that
// have used an address, it returns the one that registered last.
func (c *Controller) findServer(name string) (*metadata.Server, error) {
	var found *metadata.Server
	for _, server := range c.state.Servers() {
		if protocol.IsServerNamed(name, server.ID, server.Location) && (found == nil || server.Registration >= found.Registration) {
			found = server
		}
	}
	if found == nil {
		return nil, rpc.Errorf(rpc.NotFound, "no volume server has the id or address %.256q", name)
	}
	return found, nil
}
