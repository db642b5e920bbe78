package imports

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// After a rebuild that lacked the import volumes of a cutover, release 0.3.0 could cut the volume over again. Only the
// returned disks then have the deletes between the two. The log can record that from cluster version 4 on. Until then each node asks the servers.

const missedCutoverInterval = time.Second

// missedCutoverCheck has the servers' answers to protocol.CheckMissedImports.
type missedCutoverCheck struct {
	rounds singleflight.Group
	// isClear has the last answer by address. Only the current round uses it.
	isClear   sync.Map
	lastRound atomic.Pointer[missedCutoverRound]
}

type missedCutoverRound struct {
	endTime   time.Time
	isInDoubt bool
}

// mayFollowMissedCutover is false from cluster version 4 on.
func (s *Service) mayFollowMissedCutover(source uint32) bool {
	return s.config.State.CheckFinalized() != nil && s.config.Log.History().GetPosition().GetRecoveryCount() > 0 && s.config.State.HasCutoverAfterUnknownVolumes(source)
}

// MustSuspendCutovers returns RaiseVersion.SuspendsCutovers.
func (s *Service) MustSuspendCutovers(ctx context.Context) bool {
	return slices.ContainsFunc(s.config.State.ListImportSources(0, math.MaxInt), s.mayFollowMissedCutover) &&
		s.config.CheckReturnedDisks(ctx) != nil
}

// isCutoverInDoubt reports whether the map of source must not be served before the finalize.
func (s *Service) isCutoverInDoubt(ctx context.Context, source uint32) bool {
	if !s.mayFollowMissedCutover(source) {
		return false
	}
	check := &s.missedCutovers
	if last := check.lastRound.Load(); last == nil || time.Since(last.endTime) > missedCutoverInterval {
		_, _, _ = check.rounds.Do("", func() (any, error) { // It has no result.
			isInDoubt := s.askForMissedCutovers(context.WithoutCancel(ctx))
			check.lastRound.Store(&missedCutoverRound{time.Now(), isInDoubt})
			return nil, nil
		})
	}
	return check.lastRound.Load().isInDoubt
}

// askForMissedCutovers reports whether a server has such deletes, or enough for a delete quorum have never answered this process.
func (s *Service) askForMissedCutovers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*timeouts.Ping)
	defer cancel()
	addresses, answers := metadata.ListAddressesInService(s.config.State.Servers()), &s.missedCutovers.isClear
	var calls sync.WaitGroup
	for _, address := range addresses {
		calls.Go(func() {
			_, err := protocol.CheckMissedImports.Call(ctx, s.config.Peers.Client(address), new(protocol.Empty))
			// Release 0.3.0 lacks the procedure, and tries to repeat the deletes itself.
			if code := rpc.CodeOf(err); err == nil || code == rpc.Unimplemented || code == rpc.Conflict {
				answers.Store(address, code != rpc.Conflict)
			}
		})
	}
	calls.Wait()
	silentCount := 0
	for _, address := range addresses {
		if isClear, hasAnswered := answers.Load(address); !hasAnswered {
			silentCount++
		} else if !isClear.(bool) {
			return true
		}
	}
	return replicaset.CanHideRequest(silentCount)
}
