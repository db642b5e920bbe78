// Package repair fetches the saved files that a replica lacks, or of which it has a corrupt or differing copy.
package repair

import (
	"context"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/read"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

// Service repairs the replicas of one volume server.
type Service struct {
	manager *replica.Manager
	config  replica.Config
	session *metaclient.Session
	reads   *read.Service
	metrics metrics

	ctx     context.Context
	workers async.Tracker
	repairs backgroundRepairs
	// markChecks has each *replica.Replica for which repairContradictedCopies is running.
	markChecks sync.Map
	// fetches has a channel for each locked fetchID, which is closed at its unlock.
	fetches sync.Map
}

type metrics struct{ corruptReads, repairedFiles, repairedBytes prometheus.Counter }

// New returns a service that also serves replica.Replica.RequestRepair.
func New(manager *replica.Manager, reads *read.Service) *Service {
	config := manager.Config()
	s := &Service{manager: manager, config: config, session: config.Session, reads: reads, ctx: manager.Context(), metrics: metrics{
		corruptReads:  config.NewCounter("corrupt_reads_total", "Reads that found the local copy corrupt."),
		repairedFiles: config.NewCounter("fetched_files_total", "Files that were copied from other replicas."),
		repairedBytes: config.NewCounter("fetched_bytes_total", "Bytes that were copied from other replicas."),
	}}
	manager.HandleRepairRequests(func(local *replica.Replica, key uint32, localErr error) {
		s.NewRepairer(local).startRepair(key, localErr)
	})
	return s
}

// Wait follows replica.Manager.Run, and returns when the service's goroutines have ended.
func (s *Service) Wait() { s.workers.Stop() }

// Repairer repairs one replica. Those of the same replica are equal.
type Repairer struct {
	read.Reader
	service *Service
}

// NewRepairer does not allocate.
func (s *Service) NewRepairer(local *replica.Replica) Repairer {
	return Repairer{s.reads.NewReader(local), s}
}
