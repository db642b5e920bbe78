// Package imports is a metadata node's part of an import from SeaweedFS: the settings, the importer's commands and the lookups of
// reserved volume ids. Package importphase decides each answer. The node reaches this package only through Service.
package imports

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/commandguard"
	"github.com/mosaic-lens/smalti/internal/meta/confirmation"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// Read is a read round of the log. Local state is linearizable once the matching wait has returned.
type Read interface {
	// Deadline bounds all waits of the request.
	Deadline() time.Time
	WaitForAll(ctx context.Context) error
	WaitForConflicts(ctx context.Context, keys ...uint64) error
	LocateVolume(ctx context.Context, id uint32) (*protocol.LookupResponse, error)
}

// Config has the dependencies of a Service.
type Config struct {
	State        *metadata.State
	Log          *replog.Log
	Confirmation *confirmation.Service
	Commands     *commandguard.Service
	Peers        *rpc.Pool
	IsReachable  func(server uint32) bool
	// StartRead and CatchUp fail while the node serves no client. CatchUp is StartRead and Read.WaitForAll.
	StartRead func(context.Context) (Read, error)
	CatchUp   func(context.Context) error
	// PlanPart places a new import volume.
	PlanPart func(sizeBytes uint64) (*metadata.NewVolume, error)
	// PrepareClass creates the collection of a request.
	PrepareClass     func(context.Context, *protocol.ChangeImportRequest) error
	IssueUploadToken func(volume, baseKey uint32, expiresAt time.Time) string
	// PersistSettings returns once a rebuild would keep the current settings. With hasReservation, that holds for a rebuild from any one server.
	PersistSettings func(ctx context.Context, hasReservation bool) error
	// CheckReturnedDisks fails unless every server denies having deletes of an import that the log lacks.
	CheckReturnedDisks func(context.Context) error
}

// Service is safe for concurrent use.
type Service struct {
	config         Config
	hedger         rpc.Hedger
	missedCutovers missedCutoverCheck
}

// New returns a service, which has no goroutine of its own.
func New(config Config) *Service { return &Service{config: config} }

// RegisterProcedures registers those of the importer, and of the commands that configure imports.
func (s *Service) RegisterProcedures(server *rpc.Server) {
	commandguard.Handle(s.config.Commands, server, protocol.ConfigureImports, s.serveConfigureImports)
	protocol.LookupImport.Handle(server, s.serveLookupImport)
	protocol.ChangeImport.Handle(server, s.serveChangeImport)
	protocol.ListImports.Handle(server, s.serveListImports)
}

// waitForImport makes the local settings, and the local state of a reserved volume, linearizable.
func waitForImport(ctx context.Context, read Read, source uint32) error {
	return read.WaitForConflicts(ctx, metadata.ImportSettingsConflictKey, metadata.VolumeConflictKey(source))
}
