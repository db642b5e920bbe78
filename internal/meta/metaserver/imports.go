package metaserver

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/imports"
)

func (s *Server) newImportService() *imports.Service {
	return imports.New(imports.Config{
		State: s.state, Log: s.log, Confirmation: s.confirmation, Peers: s.environment.Peers, IsReachable: s.liveness.IsReachable,
		CatchUp: s.catchUpConfirmed, PlanPart: s.controller.PlanPart, PrepareClass: s.prepareImportClass,
		Commands: s.commands, IssueUploadToken: s.environment.Auth.IssueUploadToken, PersistSettings: s.persistSettings,
		StartRead: func(ctx context.Context) (imports.Read, error) {
			read, err := s.runClientRound(ctx)
			return importRead{read}, err
		},
		CheckReturnedDisks: func(ctx context.Context) error {
			return s.checkReturnedDisks(ctx, s.state.Servers(), protocol.CheckMissedImports)
		},
	})
}

// importRead implements imports.Read.
type importRead struct{ read linearizableRead }

func (r importRead) Deadline() time.Time                  { return r.read.deadline }
func (r importRead) WaitForAll(ctx context.Context) error { return r.read.waitForAll(ctx) }

func (r importRead) WaitForConflicts(ctx context.Context, keys ...uint64) error {
	return r.read.waitForSlots(ctx, r.read.round.ListConflictSlots(keys...))
}

func (r importRead) LocateVolume(ctx context.Context, id uint32) (*protocol.LookupResponse, error) {
	volume, err := r.read.getVolume(ctx, id)
	if err != nil {
		return nil, err
	}
	return r.read.locateVolume(ctx, volume)
}
