package confirmation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/readstate"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/commandguard"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// AcceptLoss serves protocol.AcceptLoss. It is idempotent, and returns the plan from before its changes.
func (s *Service) AcceptLoss(ctx context.Context, request *protocol.AcceptLossRequest) (*protocol.WaiverPlan, error) {
	if len(request.Volumes) > protocol.MaxWaiverVolumeCount {
		return nil, rpc.Errorf(rpc.InvalidArgument, "the request has %d volumes, and the limit is %d", len(request.Volumes), protocol.MaxWaiverVolumeCount)
	}
	// Until the history is confirmed, the log may lack the restart that makes the volumes wait.
	if !s.IsHistoryConfirmed() {
		return nil, ErrUnconfirmedHistory
	}
	if err := s.config.CatchUp(ctx); err != nil {
		return nil, err
	}
	if len(request.Volumes) == 0 {
		ids := slices.Concat(slices.Collect(maps.Values(s.ListWaitingVolumes()))...)
		ids = slices.DeleteFunc(ids, func(id uint32) bool { return id <= request.AfterVolume })
		slices.Sort(ids)
		plan, _ := s.planWaivers(ids[:min(len(ids), protocol.MaxWaiverVolumeCount)])
		return plan, nil
	}
	plan, changes := s.planWaivers(request.Volumes)
	if !request.IsConfirmed {
		return plan, nil
	}
	if err := plan.CheckAccepted(); err != nil && !commandguard.IsResumed(ctx) {
		return nil, err
	}
	// A drop follows the finality of a seal, and any change may lose a race against the controllers.
	for ; len(changes) > 0; _, changes = s.planWaivers(request.Volumes) {
		if _, err := commandguard.ProposeStep(ctx, s.config.Log, metadata.NewProposal(&metadata.ChangeVolumes{Changes: changes})); err != nil {
			return nil, err
		}
		if !async.Sleep(ctx, confirmationPollInterval) {
			return nil, ctx.Err()
		}
	}
	s.config.Logger.Warn("an operator has accepted a loss", "volumes", request.Volumes)
	for _, id := range request.Volumes {
		if err := s.waiveMapInLostShards(ctx, id); err != nil {
			return nil, err
		}
	}
	return plan, nil
}

// planWaivers returns the plan for ids, and the next change of each volume that needs one.
func (s *Service) planWaivers(ids []uint32) (plan *protocol.WaiverPlan, changes []*metadata.VolumeChange) {
	plan = new(protocol.WaiverPlan)
	for _, id := range ids {
		waiver, change := s.planWaiver(id)
		if plan.Volumes = append(plan.Volumes, waiver); change != nil {
			changes = append(changes, change)
		}
	}
	return plan, changes
}

func (s *Service) planWaiver(id uint32) (*protocol.VolumeWaiver, *metadata.VolumeChange) {
	state := s.config.State
	status, found := state.GetVolumeStatus(id)
	if !found {
		if _, err := state.LookUpVolume(id); errors.Is(err, metadata.ErrVolumeDropped) {
			return &protocol.VolumeWaiver{Volume: id, State: "dropped"}, nil
		}
		return &protocol.VolumeWaiver{Volume: id, State: "unknown", Action: protocol.VolumeWaiver_REFUSE, Refusal: "the metadata has no such volume"}, nil
	}
	isLost := func(index int) bool {
		return state.IsDiskLost(status.Replicas[index].Server, status.Replicas[index].Disk)
	}
	readState := s.predictState(status.Volume, s.config.State.NewShardCounter(s.hasMemberDisk).CountShards(status.Volume))
	survivingShardCount := s.config.State.NewShardCounter(s.isMemberUndeclared).CountShards(status.Volume)
	waiver := &protocol.VolumeWaiver{
		Volume: id, State: readState.String(), LiveFileCount: status.LiveCount, LostReplicas: s.listAddresses(status.Volume, isLost),
		DisputedFileCount: s.countDisputedFiles(status.Volume), IsImported: status.Import != nil, IsUnconfirmed: !s.IsVolumeConfirmed(id),
	}
	if s.canRestoreComplete(status.Volume) { // Any waiver would end its restore.
		if readState.IsWaiting() {
			waiver.Action, waiver.Refusal = protocol.VolumeWaiver_REFUSE,
				"smalti restore can still complete it; start its servers, or run smalti admin recover --declare-loss for the lost ones"
		}
		return waiver, nil
	}
	waiver.RetiresStripe = s.lacksShards(status.Volume, survivingShardCount)
	change := &metadata.VolumeChange{Action: metadata.VolumeChange_ACCEPT_LOSS, Volume: id, Epoch: status.Epoch}
	for index, replica := range status.Replicas {
		if isLost(index) && !replica.IsWaived {
			change.WaivedReplicas = append(change.WaivedReplicas, replica.ID)
		}
	}
	change.IsMapLost = len(change.WaivedReplicas) > 0 && replicaset.CanHideRequest(len(waiver.LostReplicas)) && state.HasMapWithoutHolder(status.Volume)
	canConfirm := s.canConfirm(status.Volume)
	awaited := s.listAddresses(status.Volume, func(index int) bool { return !isLost(index) && !canConfirm(index) })
	hasUnclearedVoters := state.MayLackCommits(status.Volume) && !status.IsRebuilt() && len(status.ListUnclearedVoters()) > 0
	switch readState.AcceptLoss(readstate.Loss{
		IsDeclared: state.HasDeclaredLoss(), CoversAllReplicas: survivingShardCount == 0 && !slices.ContainsFunc(status.Replicas, s.mayHaveContent),
		HasUnwaivedReplica: len(change.WaivedReplicas) > 0 || hasUnclearedVoters, HasAwaitedReplica: len(awaited) > 0,
	}) {
	case readstate.Drop:
		if status.IsBeingRestored() { // The restore can then finish, after which the log permits the drop.
			waiver.Action = protocol.VolumeWaiver_WAIVE
			break
		} else if state.IsIDOfRunningRestore(id) {
			waiver.Action, waiver.Refusal = protocol.VolumeWaiver_REFUSE, "it can be dropped only after the restore; finish that with smalti restore --skip-damaged"
			return waiver, nil
		}
		waiver.Action, waiver.RetiresStripe, change.Action = protocol.VolumeWaiver_DROP, false, metadata.VolumeChange_SEAL
		if status.State == metadata.Sealed {
			change.Action = metadata.VolumeChange_DROP
		}
	case readstate.Unchanged:
		return waiver, nil
	case readstate.AwaitReplica:
		waiver.Action, waiver.Refusal = protocol.VolumeWaiver_REFUSE, fmt.Sprintf(
			"its disks at %s are not declared lost; start those servers, or run smalti admin recover --declare-loss", strings.Join(awaited, ", "))
		return waiver, nil
	case readstate.AwaitDeclaration:
		waiver.Action, waiver.Refusal = protocol.VolumeWaiver_REFUSE, "no loss is declared; run smalti admin recover --declare-loss first"
		return waiver, nil
	case readstate.Waive:
		switch waiver.Action = protocol.VolumeWaiver_WAIVE; {
		case readState != readstate.Undecodable || len(change.WaivedReplicas) > 0:
		case waiver.RetiresStripe:
			change.Action, change.Stripe = metadata.VolumeChange_RETIRE_STRIPE, new(metadata.StripeChange)
		default:
			waiver.Action, waiver.Refusal = protocol.VolumeWaiver_REFUSE,
				"some disks of its absent shards are not declared lost; start their servers, or run smalti admin recover --declare-loss"
			return waiver, nil
		}
	}
	return waiver, change
}
