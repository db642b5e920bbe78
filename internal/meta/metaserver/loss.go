package metaserver

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metaserver/liveness"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// A declaration of loss may stop after any step, and then be repeated:
//
//  1. BEGIN commits a new epoch.
//  2. Every surviving disk syncs that epoch. No disk is fenced yet.
//  3. FENCE makes it the minimum, so no other disk registers.
//  4. Every surviving disk syncs the minimum, so no rebuild that has one of them uses another disk.
//  5. COMPLETE permits the answers and the waivers that rely on that.

var errMembershipChanged = errors.New("a volume server started or stopped meanwhile, or another declaration has begun")

func (s *Server) registerLossProcedures(server *rpc.Server) {
	s.log.History().DescribeLoss = s.state.DescribeLoss
	protocol.PlanLoss.Handle(server, func(ctx context.Context, request *protocol.PlanLossRequest) (*protocol.LossPlan, error) {
		async.Sleep(ctx, liveness.Timeout) // A server that stopped before the call then counts as absent.
		plan, err := s.planLoss(ctx, request.AbsentServers)
		return plan.summary, err
	})
	protocol.ApplyLoss.Handle(server, s.serveApplyLoss)
}

func (s *Server) serveApplyLoss(ctx context.Context, request *protocol.ApplyLossRequest) (*protocol.Empty, error) {
	plan, err := s.planLoss(ctx, request.Plan.GetAbsentServers())
	if err != nil {
		return nil, err
	}
	if !slices.Equal(plan.summary.ListDiskIDs(), request.ExpectedDisks) {
		return nil, rpc.Errorf(rpc.Conflict, "nothing was changed, since the absent disks are no longer those that were listed; repeat the command")
	}
	if err := plan.summary.CheckReturningServers(request.Plan.GetAbsentServers()); err != nil {
		return nil, err
	}
	if err := plan.summary.CheckKeptVolumes(request.KeptVolumes); err != nil {
		return nil, err
	}
	if plan.summary.RaisesVersion || slices.ContainsFunc(s.state.ListVolumes(0, math.MaxInt), s.state.MayHaveMissedDrop) {
		if err := s.checkAnonymousDrops(ctx, plan.survivors); err != nil {
			return nil, err
		}
	}
	return new(protocol.Empty), s.applyLoss(ctx, plan)
}

// applyLoss fails with the code Conflict, so that the caller tries no other node.
func (s *Server) applyLoss(ctx context.Context, plan lossPlan) error {
	if plan.summary.RaisesVersion {
		if err := s.raiseClusterVersion(ctx, plan.survivors, plan.checkedIndex); err != nil {
			return err
		}
	}
	if err := s.runDeclaration(ctx, plan); err != nil {
		return rpc.Errorf(rpc.Conflict, "the declaration of loss is incomplete; repeat the command: %v", err)
	}
	for _, disk := range plan.summary.Disks {
		s.environment.Logger.Warn("declared a disk lost", "disk", fmt.Sprintf("%016x", disk.Disk), "address", disk.Address, "path", disk.Path)
	}
	return nil
}

func (s *Server) runDeclaration(ctx context.Context, plan lossPlan) error {
	epoch, disks := s.log.History().GetPosition().NewLossEpoch(time.Now()), plan.summary.ListDiskIDs()
	if err := s.proposeLossStep(ctx, &metadata.DeclareLoss{Step: metadata.DeclareLoss_BEGIN, Epoch: epoch, Id: rand.Uint64()}); err != nil {
		return err
	}
	if err := s.persistLossEpoch(ctx, plan.survivors, epoch, 0); err != nil {
		return err
	}
	// The end of a partition needs no registration, so FENCE would not notice it.
	if current := s.listAbsentDisks(nil); !slices.Equal(current.summary.ListDiskIDs(), disks) {
		return errMembershipChanged
	}
	if err := s.proposeLossStep(ctx, &metadata.DeclareLoss{Step: metadata.DeclareLoss_FENCE, Epoch: epoch, Disks: disks, CheckedIndex: plan.checkedIndex}); err != nil {
		return err
	}
	if err := s.persistLossEpoch(ctx, plan.survivors, epoch, epoch); err != nil {
		return err
	}
	return s.proposeLossStep(ctx, &metadata.DeclareLoss{Step: metadata.DeclareLoss_COMPLETE, Epoch: epoch})
}

func (s *Server) proposeLossStep(ctx context.Context, command *metadata.DeclareLoss) error {
	result, err := s.log.Propose(ctx, metadata.NewProposal(command))
	if err != nil {
		return err
	}
	if stepErr, _ := result.Value.(error); stepErr != nil {
		return errMembershipChanged
	}
	return nil
}

func (s *Server) persistLossEpoch(ctx context.Context, survivors []*metadata.Server, epoch, minEpoch uint64) error {
	ctx, cancel := context.WithTimeout(ctx, persistCatalogsTimeout)
	defer cancel()
	calls, ctx := errgroup.WithContext(ctx)
	for _, server := range survivors {
		request := &protocol.PersistLossEpochRequest{LossEpoch: epoch, MinLossEpoch: minEpoch}
		for _, disk := range server.Disks {
			if !disk.Missing {
				request.Disks = append(request.Disks, &protocol.SurvivingDisk{Disk: disk.ID, Token: disk.Token})
			}
		}
		calls.Go(func() error {
			if _, err := protocol.PersistLossEpoch.Call(ctx, s.environment.Peers.Client(server.Location.Address), request); err != nil {
				return fmt.Errorf("%s: %w", server.Location.Address, err)
			}
			return nil
		})
	}
	return calls.Wait()
}
