package controller

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/readstate"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// A retired replica may keep uncommitted files, which a drop would erase. The metadata does not record where it
// is, so an empty volume with KeepsUncommitted is dropped once every server has answered that it has no such replica.

// retiredCheckInterval is the least time between two calls to a server.
const retiredCheckInterval = 10 * time.Second

// retiredChecks belongs to Run's goroutine, except for answers.
type retiredChecks struct {
	peers *rpc.Pool // Without it, no server is called.
	// emptyTimes has the time at which each such volume was first seen sealed and empty.
	emptyTimes map[uint32]time.Time
	callTimes  map[uint32]time.Time // By server.

	mutex   sync.Mutex
	answers map[uint32]holderAnswer // By server.
}

type holderAnswer struct {
	callTime time.Time
	// registration is that of the server at the call. A later one may have added a disk.
	registration uint64
	replicas     map[uint32][]uint32 // By volume.
}

func newRetiredChecks(peers *rpc.Pool) *retiredChecks {
	return &retiredChecks{peers: peers, emptyTimes: map[uint32]time.Time{}, callTimes: map[uint32]time.Time{}, answers: map[uint32]holderAnswer{}}
}

// excludeRetiredReplicas returns the volume of status, without KeepsUncommitted if it is empty and no server has a retired replica of it. It does not block.
func (c *Controller) excludeRetiredReplicas(ctx context.Context, status metadata.VolumeStatus, now time.Time) *metadata.Volume {
	checks := c.retired
	if status.State != metadata.Sealed || status.LiveCount > 0 || !status.KeepsUncommitted || !replicaset.HasAddedReplica(status.NextReplica) || checks.peers == nil {
		return status.Volume
	}
	// The answers below omit removed and decommissioned servers, unlisted disks, and the servers that a rebuild lacked.
	// So they suffice only if those cannot have a saved file.
	if c.state.MayLackCommits(status.Volume) && readstate.MayBeSaved(status.ListReportedEvidence()) || status.IsRebuilt() && !c.state.HasDeclaredLoss() {
		return status.Volume
	}
	if checks.emptyTimes[status.ID].IsZero() {
		checks.emptyTimes[status.ID] = now
	}
	volume := *status.Volume
	volume.KeepsUncommitted = false
	isRetired := func(replica uint32) bool { return volume.FindReplica(replica) == nil }
	checks.mutex.Lock()
	defer checks.mutex.Unlock()
	for _, server := range c.state.Servers() {
		answer := checks.answers[server.ID]
		isDecommissioned := server.Draining && c.health.hasGracePeriodExpired(server.ID)
		isOutdated := answer.callTime.Before(checks.emptyTimes[volume.ID]) || answer.registration != server.Registration
		if !isDecommissioned && (isOutdated || slices.ContainsFunc(answer.replicas[volume.ID], isRetired)) {
			volume.KeepsUncommitted = true
			c.startHolderCall(ctx, server, now)
		}
	}
	if volume.KeepsUncommitted {
		c.queue.addAt(volume.ID, now.Add(retiredCheckInterval))
	}
	return &volume
}

func (c *Controller) startHolderCall(ctx context.Context, server *metadata.Server, now time.Time) {
	checks := c.retired
	if now.Sub(checks.callTimes[server.ID]) < retiredCheckInterval {
		return
	}
	checks.callTimes[server.ID] = now
	c.drops.calls.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, dropCheckTimeout)
		defer cancel()
		response, err := protocol.ListUncommittedHolders.Call(ctx, checks.peers.Client(server.Location.Address), new(protocol.Empty))
		if err != nil {
			return
		}
		answer := holderAnswer{now, server.Registration, map[uint32][]uint32{}}
		for _, holder := range response.Replicas {
			answer.replicas[holder.Volume] = append(answer.replicas[holder.Volume], holder.Replica)
		}
		checks.mutex.Lock()
		defer checks.mutex.Unlock()
		checks.answers[server.ID] = answer
	})
}
