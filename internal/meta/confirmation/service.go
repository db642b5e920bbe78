// Package confirmation checks a metadata node's log against the volume servers, after a restart of a majority or a
// rebuild. It collects the facts from which package readstate decides, and serves the operator's waiver.
//
// The history as a whole is confirmed first, by enough servers to detect a restored log; until then the node answers
// nothing. Each volume is then confirmed by its own replicas, which repeat the deletes and uploads that the log has lost.
package confirmation

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// Config has the dependencies of a Service.
type Config struct {
	State *metadata.State
	Log   *replog.Log
	// RecentSeals must have observed State since before Log was opened.
	RecentSeals *SealList
	Peers       *rpc.Pool
	IsReachable func(server uint32) bool
	// CatchUp waits until State has every ordered command that was acknowledged before the call.
	CatchUp func(context.Context) error
	// FindCopies serves protocol.FindCopies.
	FindCopies func(context.Context, *protocol.FindCopiesRequest) (*protocol.FindCopiesResponse, error)
	Logger     *slog.Logger
	Metrics    prometheus.Registerer
}

// Service confirms the history and the volumes for one node. It is safe for concurrent use.
type Service struct {
	config Config
	// heardServers has, as its keys, the ids that were passed to RecordHeartbeat.
	heardServers sync.Map
	// tasks are the goroutines that Run waits for.
	tasks sync.WaitGroup
}

// New returns a service that confirms no history before Run is called.
func New(config Config) *Service {
	s := &Service{config: config}
	config.Metrics.MustRegister(prometheus.CollectorFunc(s.collectMetrics))
	return s
}

// Run confirms the history, and again after each lapse, until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	defer s.tasks.Wait()
	s.tasks.Go(func() { s.runLateReleases(ctx) })
	for ctx.Err() == nil {
		lapsed := s.config.Log.Lapsed()
		if !s.IsHistoryConfirmed() {
			// The log reports its own failures, and a peer's confirmation makes them irrelevant.
			_ = s.attemptConfirmation(ctx)
			_ = s.WaitForHistory(ctx, time.Now().Add(confirmationPollInterval))
			continue
		}
		s.config.RecentSeals.setStopped(true)
		select {
		case <-lapsed:
		case <-ctx.Done():
		}
		s.config.RecentSeals.setStopped(false)
	}
	return nil
}
