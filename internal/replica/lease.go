package replica

import (
	"context"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

// This file is the alternative to a barrier for each batch of reads: see Config.ReadLease.

// startReadBarrier returns a new barrier or, under a lease, a recent one that has succeeded.
func (m *Manager) startReadBarrier() *barrier {
	if leased := m.lease.Load(); leased != nil {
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

func (m *Manager) renewLease(finished *barrier) {
	if m.config.ReadLease > 0 && finished.err == nil {
		m.lease.Store(finished)
	}
}

// revokeLeases returns when every replica has the committed tombstone of key, or has lost the lease that it held.
func (r *Replica) revokeLeases(key uint32) error {
	m := r.manager
	if m.config.ReadLease == 0 {
		return nil
	}
	// The margin covers clocks that run at different rates.
	leaseCtx, cancel := context.WithTimeout(m.ctx, m.config.ReadLease*11/10)
	defer cancel()
	// The volume may have a replica that this server has not learned of.
	volume, err := m.metadata.lookup.call(leaseCtx, &protocol.LookupRequest{Volume: r.volumeID})
	if err != nil {
		<-leaseCtx.Done()
	}
	var calls sync.WaitGroup
	for _, location := range volume.GetLocations() {
		calls.Go(func() {
			request := &protocol.DeleteRequest{Files: []uint64{r.packFile(key)}}
			if _, err := protocol.Invalidate.Call(leaseCtx, m.config.Peers.Client(location.Address), request); err != nil {
				<-leaseCtx.Done()
			}
		})
	}
	calls.Wait()
	return m.ctx.Err()
}

func (m *Manager) handleInvalidate(request *protocol.DeleteRequest, responder rpc.Responder[protocol.Empty]) {
	m.applyTombstones(request.Files)
	responder.Reply(&protocol.Empty{}, nil)
}
