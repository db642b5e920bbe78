package metaserver

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/controller"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// A cluster below version.MinServing serves no client until it has passed through the phases of metadata.MigrationPhase.

const (
	migrationPollInterval = 10 * time.Millisecond
	migrationRetryDelay   = time.Second
)

// checkPhase returns nil if the migration has reached minPhase. Otherwise the error names the command that advances it.
func (s *Server) checkPhase(ctx context.Context, minPhase metadata.MigrationPhase) error {
	if s.state.GetMigrationPhase() >= minPhase {
		return nil
	}
	// A node that lags, or that has an empty disk, is in an earlier phase than its cluster.
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := s.catchUp(ctx); err != nil {
		return err
	}
	if phase := s.state.GetMigrationPhase(); phase < minPhase {
		return phase.CheckComplete()
	}
	return nil
}

// runClientRound is runReadRound for the request of a client.
func (s *Server) runClientRound(ctx context.Context) (linearizableRead, error) {
	if err := s.checkPhase(ctx, metadata.MigrationComplete); err != nil {
		return linearizableRead{}, err
	}
	return s.runReadRound(ctx)
}

// requirePhase returns a handler that calls serve only after checkPhase.
func requirePhase[Request, Response any](
	s *Server, minPhase metadata.MigrationPhase, serve func(context.Context, Request) (*Response, error),
) func(context.Context, Request) (*Response, error) {
	return func(ctx context.Context, request Request) (*Response, error) {
		if err := s.checkPhase(ctx, minPhase); err != nil {
			return nil, err
		}
		return serve(ctx, request)
	}
}

// requireMigratedInline is requirePhase with metadata.MigrationComplete for an inline handler.
func requireMigratedInline[Request, Response any](s *Server, serve func(Request, rpc.Responder[Response])) func(Request, rpc.Responder[Response]) {
	return func(request Request, responder rpc.Responder[Response]) {
		if s.state.GetMigrationPhase() == metadata.MigrationComplete {
			serve(request, responder)
			return
		}
		responder.Go(func() {
			if err := s.checkPhase(responder.Context(), metadata.MigrationComplete); err != nil {
				responder.Reply(nil, err)
				return
			}
			serve(request, responder)
		})
	}
}

// migratedLog refuses an operator's commands before the migration, since they need cluster version 3.
type migratedLog struct {
	controller.Log
	server *Server
}

// Propose implements controller.Log.
func (l migratedLog) Propose(ctx context.Context, proposal replog.Proposal) (replog.Result, error) {
	if err := l.server.checkPhase(ctx, metadata.MigrationStarted); err != nil {
		return replog.Result{}, err
	}
	return l.Log.Propose(ctx, proposal)
}

// waitForPhase returns true once the migration has reached minPhase, and false if ctx ends first.
func (s *Server) waitForPhase(ctx context.Context, minPhase metadata.MigrationPhase) bool {
	var loggedReason string
	for attemptTime := time.Now(); s.state.GetMigrationPhase() < minPhase && async.Sleep(ctx, migrationPollInterval); {
		if time.Since(attemptTime) < migrationRetryDelay {
			continue
		}
		err := s.checkPhase(ctx, minPhase)
		if attemptTime = time.Now(); !protocol.IsMigrationError(err) {
			continue // The log reports its own failures.
		}
		if s.config.Migrates && minPhase == metadata.MigrationStarted {
			err = s.startMigration(ctx)
		}
		if err != nil && err.Error() != loggedReason {
			loggedReason = err.Error()
			s.environment.Logger.Error("this node serves no client", "reason", err)
		}
	}
	return ctx.Err() == nil
}

// startMigration checks no volume server: one of an earlier release can neither register nor serve a client afterwards.
func (s *Server) startMigration(ctx context.Context) error {
	if err := s.raiseClusterVersion(ctx, nil, s.state.Index()); err != nil {
		return err
	}
	s.environment.Logger.Info("started the migration", "cluster_version", version.MaxCluster)
	return nil
}
