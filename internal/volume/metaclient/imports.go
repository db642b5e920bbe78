package metaclient

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// LookupImport returns the linearizable state of a reserved volume. It retries until ctx ends.
func (s *Session) LookupImport(ctx context.Context, request *protocol.LookupImportRequest) (*protocol.LookupImportResponse, error) {
	return s.metadata.lookupImport.call(ctx, request)
}

// ChangeImport changes the state of a reserved volume. It tries each metadata node once.
func (s *Session) ChangeImport(ctx context.Context, request *protocol.ChangeImportRequest) (*protocol.ChangeImportResponse, error) {
	return s.metadata.changeImport.callOnce(ctx, request)
}

// GetImportSettings returns the newest settings that a heartbeat has received, or nil. They must not be modified.
func (s *Session) GetImportSettings() *protocol.ImportSettings {
	return s.heartbeats.importSettings.Load()
}

// SuspendImport suspends the import of the cluster. It tries each metadata node once.
func (s *Session) SuspendImport(ctx context.Context, suspendsCutovers bool) error {
	request := &protocol.ConfigureImportsRequest{IsSuspended: new(true), SuspendsCutovers: suspendsCutovers}
	return protocol.CallGuardedAny(ctx, s.metadata.group, request, func() error {
		_, err := protocol.ConfigureImports.CallAny(ctx, s.metadata.group, request)
		return err
	})
}

// MayRefuseCutovers reports whether a lookup may refuse a volume whose map this server has cached.
// Before the finalize, the metadata nodes do so for what an earlier rebuild missed, without a change of the log.
func (s *Session) MayRefuseCutovers() bool {
	return s.GetImportSettings().GetSuspendsCutovers() || s.config.Version.Get() < version.Cluster4 && s.config.Witness.GetRecoveryCount() > 0
}
