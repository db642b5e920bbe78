package metaserver

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// Before cluster version 3, deletes and drops did not wait for any disk. A rebuild may therefore rely on
// such a disk only after it has synced them all, and a declaration of loss excludes every copy that has not.

// hasUnfencedEarlyHistory is also true for a cluster that release 0.3.0 has raised to version 3.
func (s *Server) hasUnfencedEarlyHistory() bool {
	return s.state.GetMigrationPhase() != metadata.MigrationComplete || !s.state.HasFinalizedMigration() &&
		slices.ContainsFunc(s.state.ListVolumes(0, math.MaxInt), func(volume *metadata.Volume) bool { return volume.Format < version.Cluster3 })
}

// finishMigration may stop after any step. It must be repeated while pendingVolumeCount is positive.
// It fails with the code Conflict, so that the caller tries no other node.
func (s *Server) finishMigration(ctx context.Context) (pendingVolumeCount uint64, err error) {
	plan, err := s.planLoss(ctx, nil)
	if err != nil {
		return 0, err
	}
	if disks := plan.summary.Disks; len(disks) > 0 {
		var list strings.Builder
		for _, disk := range disks[:min(len(disks), maxListedNodeCount)] {
			fmt.Fprintf(&list, "\ndisk %016x of %s %s", disk.Disk, disk.Address, disk.Path)
		}
		return 0, rpc.Errorf(rpc.Conflict, `%d disks are absent. Start their servers with this release, or give the disks up with `+
			`"smalti admin recover --declare-loss"; then repeat this command:%s`, len(disks), &list)
	}
	if s.log.History().GetPosition().GetRecoveryCount() > 0 && plan.summary.UnknownVolumeCount > 0 && !s.state.HasDeclaredLoss() {
		return 0, rpc.Errorf(rpc.Conflict, `an earlier rebuild may have missed disks, which this command would fence. `+
			`Give them up with "smalti admin recover --declare-loss"; then repeat this command`)
	}
	if err := s.checkNodeVersions(ctx, plan.survivors); err != nil {
		return 0, err
	}
	if pendingVolumeCount, err = s.persistEarlyDeletes(ctx, plan.survivors); err != nil || pendingVolumeCount > 0 {
		return pendingVolumeCount, err
	}
	if err := s.applyLoss(ctx, plan); err != nil {
		return 0, err
	}
	if _, err := s.log.Propose(ctx, metadata.NewProposal(&metadata.RaiseVersion{CompletesMigration: true})); err != nil {
		return 0, err
	}
	return 0, s.persistClusterVersion(ctx, plan.survivors)
}

func (s *Server) persistEarlyDeletes(ctx context.Context, servers []*metadata.Server) (pendingVolumeCount uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, persistCatalogsTimeout)
	defer cancel()
	var calls errgroup.Group
	var sum atomic.Uint64
	for _, server := range servers {
		request := new(protocol.PersistEarlyDeletesRequest)
		for _, disk := range server.Disks {
			if !disk.Missing {
				request.Disks = append(request.Disks, disk.ID)
			}
		}
		calls.Go(func() error {
			response, err := protocol.PersistEarlyDeletes.Call(ctx, s.environment.Peers.Client(server.Location.Address), request)
			if err != nil {
				return rpc.Errorf(rpc.Conflict, "%s has not synced the deletes of its volumes; repeat the command: %v", server.Location.Address, err)
			}
			sum.Add(response.PendingVolumeCount)
			return nil
		})
	}
	err = calls.Wait()
	return sum.Load(), err
}
