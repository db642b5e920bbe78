// Package reclaim erases what a volume server no longer needs: retired replicas, orphaned
// stores, quarantined copies and abandoned uploads. It also reports what is not erased yet, and enforces the reclaim deadline.
package reclaim

import (
	"context"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/volume/deletion"
	"github.com/mosaic-lens/smalti/internal/volume/maintenance"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
	"github.com/mosaic-lens/smalti/internal/volume/shards"
)

// Service reclaims the space of one volume server. Its only goroutines are disk workers, which replica.Manager.Run joins.
type Service struct {
	manager     *replica.Manager
	config      replica.Config
	session     *metaclient.Session
	deletes     *deletion.Service
	shards      *shards.Service
	maintenance *maintenance.Service
	imports     Imports
	ctx         context.Context

	// ledgers has the *diskLedger of each open *replica.Disk.
	ledgers                     sync.Map
	stripeSearches              stripeSearches
	abandonedFiles, holePunches prometheus.Counter
}

// Imports is the part of *serve.Service that the inspection of an import volume needs.
type Imports interface {
	DeleteRecordedFiles(ctx context.Context, source uint32) error
}

// SetImports must precede replica.Manager.Run.
func (s *Service) SetImports(imports Imports) { s.imports = imports }

// New returns a service, and registers its procedures and disk workers.
func New(manager *replica.Manager, deletes *deletion.Service, shards *shards.Service, maintenance *maintenance.Service) *Service {
	config := manager.Config()
	s := &Service{
		manager: manager, config: config, session: config.Session, deletes: deletes, shards: shards, maintenance: maintenance,
		ctx:            manager.Context(),
		holePunches:    config.NewCounter("hole_punches_total", "Passes that have erased the garbage of a replica in place."),
		abandonedFiles: config.NewCounter("abandoned_files_total", "Copies that were discarded after the seal, because their upload provably got no 201."),
	}
	shards.SetLedgers(s)
	protocol.ReadDisplacedCopy.Handle(config.RPC, s.serveOfferedCopy)
	protocol.ListRemainingContent.Handle(config.RPC, s.listRemainingContent)
	protocol.ListUnrepairedKeys.Handle(config.RPC, s.listUnrepairedKeys)
	manager.AddDiskWorker(s.runErasure)
	manager.AddDiskWorker(s.runUnrepairedOffers)
	manager.AddDiskWorker(s.runCatalogChecks)
	manager.AddDiskWorker(s.runInspections)
	return s
}
