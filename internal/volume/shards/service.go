// Package shards keeps the shards of encoded volumes on the disks of one volume server. It serves them to
// other servers, scrubs them, rebuilds those that its members lack, and erases those that the metadata has removed.
//
// All of its work follows from comparing the disks with the metadata, so an interruption only delays it.
package shards

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/maintenance"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
	"github.com/mosaic-lens/smalti/internal/volume/stripeclient"
)

// Service has no goroutines but disk workers, which replica.Manager.Run joins.
type Service struct {
	manager      *replica.Manager
	config       replica.Config
	session      *metaclient.Session
	buffers      *bufferpool.Budget
	getThrottles maintenance.GetThrottlesFunc
	metrics      *metrics
	rebuildSlots chan struct{}
	ledgers      Ledgers

	membership atomic.Pointer[membership]

	mutex sync.RWMutex
	disks map[uint64]*disk // By id.
}

// New returns a service, and registers its procedures and disk workers. buffers counts the memory of reads.
func New(manager *replica.Manager, buffers *bufferpool.Budget, getThrottles maintenance.GetThrottlesFunc) *Service {
	config := manager.Config()
	s := &Service{
		manager: manager, config: config, session: config.Session, buffers: buffers, getThrottles: getThrottles,
		rebuildSlots: make(chan struct{}, stripeclient.RebuildConcurrency), disks: map[uint64]*disk{},
	}
	s.metrics = newMetrics(s)
	s.membership.Store(new(membership))
	s.session.SetShardInventory(s)
	protocol.WriteShard.HandleInlineRecycled(config.RPC, func(request *protocol.WriteShardRequest, responder rpc.Responder[protocol.Empty]) {
		responder.Go(func() { responder.Reply(new(protocol.Empty), redirect(s.writeShard(responder.Context(), request))) })
	})
	protocol.ReadShard.HandleInline(config.RPC, s.handleReadShard)
	protocol.StatShard.Handle(config.RPC, s.statShard)
	protocol.ReadShardDescriptor.Handle(config.RPC, s.readDescriptor)
	protocol.RenewShardLease.Handle(config.RPC, s.renewLease)
	manager.AddDiskWorker(s.runDisk)
	return s
}

// Ledgers has, for each shard of each disk, the time before which its stripe has no deleted file. Times are Unix milliseconds.
type Ledgers interface {
	// GetErasureTime returns 0 if the disk has no time for the shard with name.
	GetErasureTime(d *replica.Disk, name string) int64
	// AdmitItem must succeed between the start of a shard's write and its first block. The cluster's status then counts the shard from erasedBefore on.
	AdmitItem(ctx context.Context, d *replica.Disk, name string, erasedBefore int64) error
}

// SetLedgers must precede replica.Manager.Run.
func (s *Service) SetLedgers(ledgers Ledgers) { s.ledgers = ledgers }

// redirect gives err the code Misdirected, with which the caller does not count this server as unresponsive.
func redirect(err error) error {
	if err == nil {
		return nil
	}
	return rpc.Errorf(rpc.Misdirected, "%s", err.Error())
}

func (s *Service) runDisk(ctx context.Context, opened *replica.Disk) {
	d := newDisk(opened)
	d.repairRate, d.scrubRate = s.getThrottles(opened.Disk)
	for err := d.open(); err != nil; err = d.open() {
		if d.Err() != nil || !async.Sleep(ctx, retryDelay) {
			return
		}
		s.config.Logger.Warn("list the shards", "disk", d.Directory(), "error", err)
	}
	s.mutex.Lock()
	s.disks[d.ID()] = d
	s.mutex.Unlock()
	for _, id := range d.listShards() {
		if ctx.Err() == nil {
			s.inspectShard(d, id)
		}
	}
	d.isLoaded.Store(true)
	var workers sync.WaitGroup
	workers.Go(func() { s.runRebuilds(ctx, d) })
	workers.Go(func() { s.runScrubs(ctx, d) })
	s.runErasure(ctx, d)
	workers.Wait()
	s.mutex.Lock()
	if s.disks[d.ID()] == d {
		delete(s.disks, d.ID())
	}
	s.mutex.Unlock()
	d.closeWrites(func(*pendingWrite) bool { return true })
}

func (s *Service) findDisk(id uint64) *disk {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.disks[id]
}

func (s *Service) listDisks() []*disk {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Collect(maps.Values(s.disks))
}
