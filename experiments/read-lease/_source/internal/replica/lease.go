package replica

import (
	"context"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/async"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

// This file is the alternative to a barrier for each batch of reads: see Config.ReadLease.

// startReadBarrier returns a new barrier or, under a lease, a recent one that has succeeded.
// A lease from before the replica was opened does not count: the server ignored its invalidations then.
func (r *Replica) startReadBarrier() *barrier {
	m := r.manager
	if leased := m.lease.Load(); leased != nil && leased.startTime.After(r.openedAt) {
		age := time.Since(leased.startTime)
		if age > m.config.ReadLease/2 && age < m.config.ReadLease && !leased.isRenewing.Swap(true) {
			m.startBarrier()
		}
		if age < m.config.ReadLease {
			return leased
		}
	}
	return m.startBarrier()
}

// renewLease grants no lease to a server that may already have lost a replica: deletes do not tell it.
func (m *Manager) renewLease(succeeded *barrier, changes *protocol.SyncResponse) {
	if m.config.ReadLease > 0 && !changes.HasPendingVolume {
		m.lease.Store(succeeded)
	}
}

// replicaSet is a version of a volume's replicas, and a time by which it was in force.
type replicaSet struct {
	version uint32
	seenAt  time.Time
}

// observeReplicaSet returns a time after which no lease was granted to a server that is outside version.
func (r *Replica) observeReplicaSet(version uint32) time.Time {
	seen := r.replicaSet.Load()
	if seen == nil || seen.version != version {
		seen = &replicaSet{version, time.Now()}
		r.replicaSet.Store(seen)
	}
	return seen.seenAt
}

// revokeLeases returns when every present or former replica has the committed
// tombstone of key, or has lost the lease that it held.
func (r *Replica) revokeLeases(key uint32) error {
	m := r.manager
	if m.config.ReadLease == 0 {
		return nil
	}
	// The margin covers clocks that run at different rates.
	leaseTime := m.config.ReadLease * 11 / 10
	leaseCtx, cancel := context.WithTimeout(m.ctx, leaseTime)
	defer cancel()
	// The volume may have a replica that this server has not learned of.
	volume, err := m.metadata.lookup.call(leaseCtx, &protocol.LookupRequest{Volume: r.volumeID})
	if err != nil {
		<-leaseCtx.Done()
		return m.ctx.Err()
	}
	formerLeasesEnd := r.observeReplicaSet(volume.ReplicaSetVersion).Add(leaseTime)
	var calls sync.WaitGroup
	for _, location := range volume.Locations {
		calls.Go(func() {
			request := &protocol.DeleteRequest{Files: []uint64{r.packFile(key)}}
			if _, err := protocol.Invalidate.Call(leaseCtx, m.config.Peers.Client(location.Address), request); err != nil {
				<-leaseCtx.Done()
			}
		})
	}
	calls.Wait()
	async.Sleep(leaseCtx, time.Until(formerLeasesEnd))
	return m.ctx.Err()
}

func (m *Manager) handleInvalidate(request *protocol.DeleteRequest, responder rpc.Responder[protocol.Empty]) {
	m.applyTombstones(request.Files)
	responder.Reply(&protocol.Empty{}, nil)
}
