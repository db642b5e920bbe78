// Package deletion deletes files, and makes their tombstones durable at the replicas.
//
// A delete is acknowledged only once two catalogs have synced its tombstone. So
// a rebuild of the metadata finds it after any power loss, and with any one replica absent.
package deletion

import (
	"context"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/read"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

// Service coordinates the deletes of one volume server, and records those of its peers.
type Service struct {
	manager      *replica.Manager
	config       replica.Config
	session      *metaclient.Session
	reads        *read.Service
	refusalDelay time.Duration

	ctx     context.Context
	workers async.Tracker
	// calls maps a tombstoneTarget to its *async.Coalescer[[]pendingTombstone].
	calls sync.Map
}

// New returns a service, and registers its procedures.
func New(manager *replica.Manager, reads *read.Service) *Service {
	config := manager.Config()
	s := &Service{manager: manager, config: config, session: config.Session, reads: reads, ctx: manager.Context(), refusalDelay: defaultRefusalDelay}
	protocol.PersistTombstones.Handle(config.RPC, s.persistTombstones)
	protocol.PersistAllTombstones.Handle(config.RPC, s.persistAllTombstones)
	protocol.PersistEarlyDeletes.Handle(config.RPC, newEarlyDeleteLoader(s).persistDeletes)
	manager.AddDiskWorker(s.runDropReports)
	return s
}

// Wait follows replica.Manager.Run, and returns when the service's goroutines have ended.
func (s *Service) Wait() {
	for _, queue := range s.calls.Range {
		queue.(*async.Coalescer[[]pendingTombstone]).Wait()
	}
	s.workers.Stop()
}
