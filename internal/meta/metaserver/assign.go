package metaserver

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metaserver/keypool"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// maxIDsPerAssign is the most ids that one call returns.
const maxIDsPerAssign = 4096

// A node that lags behind the total order may not know that a volume is draining.
const (
	// maxCoveredLag is within the margin of a seal.
	maxCoveredLag = time.Second
	// Up to maxAssignLag, an assign waits lagTimeout for the total order, and then avoids the volumes that may be draining.
	maxAssignLag = 10 * time.Second
	lagTimeout   = 50 * time.Millisecond
)

// assignRequest asks for up to idCount batches of batchCount ids.
type assignRequest struct {
	idCount, batchCount uint32
	// rack, unless empty, must have a replica of the volume.
	rack string
	// collection, ttlSeconds and hasExactTTL are as in protocol.AssignRequest.
	collection  string
	ttlSeconds  uint32
	hasExactTTL bool
	// resolveClass sets these two.
	class            collection.Class
	minExpiresAtUnix int64
	avoidedVolumes   []uint32
}

// assign appends to runs between 1 and request.idCount new ids, and returns when they expire.
//
// The keys were granted long before, so uniqueness needs the read round only in a copy of a process.
// The round also makes a node without a majority refuse, and keeps the locations current.
func (s *Server) assign(ctx context.Context, runs []keypool.Run, request assignRequest) ([]keypool.Run, time.Time, error) {
	if request.batchCount > fileid.MaxBatchCount {
		return nil, time.Time{}, rpc.Errorf(rpc.InvalidArgument, "count %d exceeds the limit of %d", request.batchCount, fileid.MaxBatchCount)
	}
	read, err := s.runClientRound(ctx)
	if err != nil {
		return nil, time.Time{}, err
	}
	if s.log.WasRolledBack() {
		return nil, time.Time{}, rpc.Errorf(rpc.Unavailable, "%v", replog.ErrRolledBack)
	}
	excessLag, err := read.limitLag(ctx, time.Since(s.liveness.GetCatchUpTime()))
	if err != nil {
		return nil, time.Time{}, err
	}
	if err := read.resolveClass(ctx, &request); err != nil {
		return nil, time.Time{}, err
	}
	runs, lifetimeReduction, err := read.takeUndrainedKeys(ctx, runs, request, excessLag)
	if err != nil {
		return nil, time.Time{}, err
	}
	assignedCount := uint32(0)
	for _, run := range runs {
		assignedCount += run.IDCount
	}
	s.metrics.assigns.Add(float64(assignedCount))
	return runs, s.clock.EstimateTime().Add(time.Until(read.deadline) + s.policy.AssignLifetime - requestTimeout - lifetimeReduction), nil
}

// limitLag catches up if the node's state may be older than maxCoveredLag, and returns by how much it still may.
func (r linearizableRead) limitLag(ctx context.Context, lag time.Duration) (excessLag time.Duration, err error) {
	switch {
	case lag <= maxCoveredLag:
		return 0, nil
	case lag > maxAssignLag:
		return 0, r.waitForAll(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, lagTimeout)
	defer cancel()
	if r.waitForAll(ctx) == nil {
		return 0, nil
	}
	return lag - maxCoveredLag, nil
}

// takeUndrainedKeys avoids the volumes whose drain this node has not applied. If it has no others, or the round
// cannot show drains, the ids must expire sooner by excessLag, which is a result of limitLag.
func (r linearizableRead) takeUndrainedKeys(
	ctx context.Context, runs []keypool.Run, request assignRequest, excessLag time.Duration,
) (_ []keypool.Run, lifetimeReduction time.Duration, err error) {
	if excessLag == 0 || r.server.state.ClusterVersion() < version.Cluster5 {
		runs, err = r.takeCurrentKeys(ctx, runs, request)
		return runs, excessLag, err
	}
	var drainingVolumes []uint32
	for _, conflict := range r.round.Conflicts {
		if volume, isDrain := metadata.ParseDrainConflictKey(conflict.Key); isDrain {
			drainingVolumes = append(drainingVolumes, volume)
		}
	}
	request.avoidedVolumes = slices.Concat(request.avoidedVolumes, drainingVolumes)
	runs, err = r.takeCurrentKeys(ctx, runs, request)
	if slices.ContainsFunc(runs, func(run keypool.Run) bool { return slices.Contains(drainingVolumes, run.Volume) }) {
		return runs, excessLag, err
	}
	return runs, 0, err
}

// takeCurrentKeys returns no locations that predate an acknowledged move.
func (r linearizableRead) takeCurrentKeys(ctx context.Context, runs []keypool.Run, request assignRequest) ([]keypool.Run, error) {
	runs, err := r.server.takeKeys(ctx, r.deadline, runs, request)
	// The first server of a rack may have registered in a slot that is not applied yet.
	isRackUnknown := rpc.CodeOf(err) == rpc.InvalidArgument
	if !isRackUnknown && !slices.ContainsFunc(runs, func(run keypool.Run) bool { return r.mayChangeReplicas(run.Volume) }) {
		return runs, err
	}
	if err := r.waitForAll(ctx); err != nil {
		return nil, err
	}
	// The pool skips a volume whose epoch has changed.
	return r.server.takeKeys(ctx, r.deadline, runs[:0], request)
}

func (s *Server) takeKeys(ctx context.Context, deadline time.Time, runs []keypool.Run, request assignRequest) ([]keypool.Run, error) {
	if request.rack != "" && s.isRackInMaintenance(request.rack) {
		request.rack = "" // It gets no new volume, and its servers may stop at any time.
	}
	pool, err := s.keys.GetPool(keypool.Selector{Class: request.class, Rack: request.rack})
	if errors.Is(err, keypool.ErrTooManyPools) {
		return nil, rpc.Errorf(rpc.Overloaded, "%w", err)
	} else if err != nil {
		return nil, rpc.Errorf(rpc.InvalidArgument, "rack %.64q: %w", request.rack, err)
	}
	if runs = pool.TakeUnexpired(runs, request.idCount, request.batchCount, request.minExpiresAtUnix, request.avoidedVolumes...); len(runs) > 0 {
		return runs, nil
	}
	s.metrics.assignWaits.Inc()
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for pool.Wait(ctx) == nil {
		if runs = pool.TakeUnexpired(runs, request.idCount, request.batchCount, request.minExpiresAtUnix, request.avoidedVolumes...); len(runs) > 0 {
			return runs, nil
		}
		if (s.controller.IsOutOfSpace() || !request.class.IsZero() && s.controller.LacksVolumeSpace()) && !pool.HasUsableVolume() {
			return nil, rpc.Errorf(rpc.NoSpace, "no space: fewer than three volume servers have room for a new volume")
		}
	}
	if request.rack != "" {
		return nil, rpc.Errorf(rpc.Unavailable, "no volume with a replica in rack %q is writable", request.rack)
	}
	return nil, rpc.Errorf(rpc.Unavailable, "no volume is writable yet")
}

// isRackInMaintenance reports whether rack has a server in maintenance, and none that takes uploads.
func (s *Server) isRackInMaintenance(rack string) (isInMaintenance bool) {
	for _, server := range s.state.Servers() {
		if server.Rack != rack {
			continue
		}
		if s.takesUploads(server.ID) {
			return false
		}
		isInMaintenance = isInMaintenance || server.IsInMaintenance()
	}
	return isInMaintenance
}

// checkAssigner enforces the caller's limits, and keeps all but its owners from writing to a reserved collection.
func checkAssigner(ctx context.Context, request *protocol.AssignRequest) error {
	caller, err := rpc.IdentifyCaller(ctx)
	if err != nil {
		return err
	}
	if request.HasExactTtl && caller.Role < rpc.RoleAdmin {
		return rpc.Errorf(rpc.PermissionDenied, "has_exact_ttl needs the role %s; %s has the role %s", rpc.RoleAdmin, caller.Name, caller.Role)
	}
	collectionName, requiredRole := request.Collection, rpc.RoleAssigner
	if collectionName == protocol.IndexCollection {
		requiredRole = rpc.RoleNode
	} else if collection.IsReserved(collectionName) {
		requiredRole = rpc.RoleClient // Such a caller also writes the rows that own the files.
	}
	if err := caller.CheckCollection(collectionName); err != nil || caller.Role >= requiredRole {
		return err
	}
	return rpc.Errorf(rpc.PermissionDenied, "the reserved collection %q needs the role %s; %s has the role %s", collectionName, requiredRole, caller.Name, caller.Role)
}

func (s *Server) serveAssign(ctx context.Context, request *protocol.AssignRequest) (*protocol.AssignResponse, error) {
	if err := checkAssigner(ctx, request); err != nil {
		return nil, err
	}
	batchCount := max(1, request.BatchCount)
	// Large batches get fewer ids, so that one call cannot empty the pool.
	idCount := max(1, min(request.IdCount, maxIDsPerAssign/batchCount))
	runs, expiresAt, err := s.assign(ctx, nil, assignRequest{
		idCount: idCount, batchCount: batchCount, rack: request.Rack, collection: request.Collection, ttlSeconds: request.TtlSeconds,
		hasExactTTL:    request.HasExactTtl,
		avoidedVolumes: request.AvoidedVolumes[:min(len(request.AvoidedVolumes), protocol.MaxAvoidedVolumeCount)],
	})
	if err != nil {
		return nil, err
	}
	response := &protocol.AssignResponse{Runs: make([]*protocol.AssignedRun, len(runs)), ExpiresAtUnix: expiresAt.Unix()}
	response.HonorsClass, response.HasExactTtl = request.Collection != "" || request.TtlSeconds != 0, request.HasExactTtl
	for index, run := range runs {
		assigned := &protocol.AssignedRun{
			Volume: run.Volume, FirstKey: run.FirstKey, Locations: run.Locations, Macs: make([]uint64, run.IDCount),
		}
		if batchCount > 1 {
			for position := range run.IDCount * batchCount {
				assigned.KeyMacs = append(assigned.KeyMacs, run.Signer.Sign(run.FirstKey+position, 1).MAC)
			}
		}
		for position := range run.IDCount {
			key := run.FirstKey + position*batchCount
			assigned.Macs[position] = run.Signer.Sign(key, uint8(batchCount)).MAC
			if s.environment.Auth.Enabled() {
				assigned.Tokens = append(assigned.Tokens, s.environment.Auth.IssueBatchToken(run.Volume, key, uint8(batchCount), expiresAt))
			}
		}
		if batchCount == 1 && s.environment.Auth.Enabled() {
			assigned.AbandonTokens = s.issueAbandonTokens(run.Volume, run.FirstKey, run.IDCount)
		}
		response.Runs[index] = assigned
	}
	return response, nil
}
