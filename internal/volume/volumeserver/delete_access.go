package volumeserver

import (
	"context"
	"errors"
	"slices"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/audit"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

// This file decides who may delete a file, and records who does.

// authorizeRemove is AuthorizeDelete for a frame.
func (s *Server) authorizeRemove(ctx context.Context, id fileid.ID, request *protocol.FileID) (context.Context, error) {
	callers, err := s.auth.IdentifyCallers(ctx, request.ForwardedToken)
	if err != nil {
		return nil, err
	}
	return s.authorizeCallers(ctx, id, request.ReservedCollection, callers)
}

// authorizeCallers returns a context with the last of callers, which all need the permission.
func (s *Server) authorizeCallers(ctx context.Context, id fileid.ID, reservedCollection string, callers auth.Callers) (context.Context, error) {
	ctx = rpc.WithCredential(ctx, callers[len(callers)-1])
	local, err := s.resolveForWrite(ctx, id)
	switch {
	case errors.Is(err, replica.ErrDropped):
		return ctx, nil
	case errors.Is(err, replica.ErrReserved):
		if err := checkReservedCollection(id, "", reservedCollection); err != nil || !slices.ContainsFunc(callers, rpc.Caller.IsLimited) {
			return ctx, err
		}
		return ctx, s.checkImportedCollection(ctx, id, callers)
	case err != nil:
		return nil, err
	}
	name := local.Volume().Class.GetCollection()
	if err := checkReservedCollection(id, name, reservedCollection); err != nil {
		return nil, err
	}
	return ctx, callers.CheckCollection(name)
}

func (s *Server) checkImportedCollection(ctx context.Context, id fileid.ID, callers auth.Callers) error {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	imported, err := s.session.LookupImport(ctx, &protocol.LookupImportRequest{Source: id.Volume})
	if err != nil {
		return err
	}
	if state := imported.State; state.GetClass() == nil && !state.GetIsSwitched() {
		return rpc.Errorf(rpc.PermissionDenied, "volume %d is not imported yet, so its collection is unknown, and the token is limited to collections", id.Volume)
	}
	return callers.CheckCollection(imported.State.Class.GetCollection())
}

// recordDelete takes a nil replica for an id of SeaweedFS.
func (s *Server) recordDelete(ctx context.Context, id fileid.ID, local *replica.Replica) error {
	event := audit.Event{Action: "DeleteFile", File: id.String()}
	if local != nil {
		event.Collection = collection.FormatName(local.Volume().Class.GetCollection())
	}
	return s.audit.Record(ctx, event)
}
