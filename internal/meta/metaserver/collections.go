package metaserver

import (
	"context"
	"errors"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/commandguard"
	"github.com/mosaic-lens/smalti/internal/meta/controller"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func (s *Server) registerCollectionProcedures(server *rpc.Server) {
	commandguard.Handle(s.commands, server, protocol.ConfigureCollection, s.serveConfigureCollection)
	protocol.GetCollection.Handle(server, s.serveGetCollection)
	protocol.IssueReadToken.Handle(server, s.serveIssueReadToken)
	protocol.ExpireFile.Handle(server, s.serveExpireFile)
	protocol.ListNamedTokens.Handle(server, s.serveListNamedTokens)
	commandguard.Handle(s.commands, server, protocol.ChangeNamedTokens, s.serveChangeNamedTokens)
}

func (s *Server) serveConfigureCollection(ctx context.Context, request *protocol.ConfigureCollectionRequest) (*protocol.Collection, error) {
	name, err := collection.ParseName(request.Name)
	if err != nil {
		return nil, rpc.Errorf(rpc.InvalidArgument, "%w", err)
	} else if request.TokenChange != nil {
		return nil, rpc.Errorf(rpc.InvalidArgument, "the request has a token_change, which needs the procedure ChangeNamedTokens")
	}
	if err := s.configureCollection(ctx, request); err != nil {
		return nil, err
	}
	settings, changeTime := s.state.Collections().Find(name), time.Now()
	if err := s.persistCollections(ctx); err != nil {
		return nil, err
	}
	if request.TtlSeconds != nil && !request.Creates && !async.Sleep(ctx, time.Until(changeTime.Add(maxAssignAge))) {
		return nil, ctx.Err()
	}
	return settings, nil
}

// maxAssignAge bounds the time from an assign's read of the settings until a Go client or a gateway returns the prefetched id.
const maxAssignAge = timeouts.Promised + timeouts.Prefetch

// persistCollections returns once a rebuild either finds the current settings, or knows that it may lack them.
func (s *Server) persistCollections(ctx context.Context) error {
	servers := s.state.Servers()
	if err := s.persistCatalogs(ctx, servers, replicaset.GetRevocationQuorum(len(servers)), true); err != nil {
		return rpc.Errorf(rpc.Conflict, "the change is in effect, but a rebuild may undo it; repeat the command, since %v", err)
	}
	return nil
}

func (s *Server) configureCollection(ctx context.Context, request *protocol.ConfigureCollectionRequest) error {
	if err := s.catchUpConfirmed(ctx); err != nil {
		return err
	}
	if err := s.state.CheckFinalized(); err != nil {
		return rpc.Errorf(rpc.InvalidArgument, "%w", err)
	}
	command := &metadata.ConfigureCollection{Request: request, BaseRevision: uint64(s.log.History().GetPosition().GetRecoveryCount()) * protocol.EpochsPerRecovery}
	result, err := commandguard.Propose(ctx, s.log, metadata.NewProposal(command))
	if refusal, isRefused := result.Value.(error); isRefused {
		return rpc.Errorf(rpc.InvalidArgument, "%w", refusal)
	}
	return err
}

// prepareImportClass creates the collection of request. Before the finalize, it removes the collection and refuses an expiry.
func (s *Server) prepareImportClass(ctx context.Context, request *protocol.ChangeImportRequest) error {
	if request.Collection == "" && request.ExpiresAtUnix == 0 {
		return nil
	}
	if err := s.catchUpConfirmed(ctx); err != nil {
		return err
	}
	switch err := s.state.CheckFinalized(); {
	case err != nil && request.ExpiresAtUnix != 0:
		return rpc.Errorf(rpc.InvalidArgument, "import a file with a TTL: %w", err)
	case err != nil:
		request.Collection = ""
	case request.Collection != "" && s.state.Collections().Get(request.Collection) == nil:
		return s.configureCollection(ctx, &protocol.ConfigureCollectionRequest{Name: request.Collection, Creates: true})
	}
	return nil
}

func (s *Server) serveGetCollection(ctx context.Context, request *protocol.CollectionName) (*protocol.Collection, error) {
	read, err := s.runClientRound(ctx)
	if err != nil {
		return nil, err
	}
	return read.getCollection(ctx, request.Name)
}

// getCollection returns the current settings of a collection.
func (r linearizableRead) getCollection(ctx context.Context, name string) (*protocol.Collection, error) {
	if err := r.waitForSlots(ctx, r.round.ListConflictSlots(metadata.CollectionsConflictKey)); err != nil {
		return nil, err
	}
	settings, err := r.server.state.Collections().LookUp(name)
	if err != nil {
		return nil, rpc.Errorf(rpc.InvalidArgument, "%w", err)
	}
	return settings, nil
}

// resolveClass sets request.class and request.minExpiresAtUnix, and enforces the quota.
func (r linearizableRead) resolveClass(ctx context.Context, request *assignRequest) (err error) {
	s := r.server
	// No setting changes the class of a plain assign, so it never waits for the total order.
	if request.collection == "" && request.ttlSeconds == 0 {
		return s.controller.CheckQuota(s.state.Collections().Find(""))
	}
	if s.state.CheckFinalized() != nil {
		if err := r.waitForAll(ctx); err != nil {
			return err
		} else if err := s.state.CheckFinalized(); err != nil {
			return rpc.Errorf(rpc.InvalidArgument, "collection and ttl: %w", err)
		}
	}
	settings, err := r.getCollection(ctx, request.collection)
	if err != nil {
		return err
	}
	if request.hasExactTTL {
		request.class = collection.Class{Collection: settings.Name, IsPrivate: settings.IsPrivate, TTLSeconds: request.ttlSeconds}
	} else if request.class, err = collection.SelectClass(settings, request.ttlSeconds); err != nil {
		return rpc.Errorf(rpc.InvalidArgument, "%w", err)
	}
	if request.class.TTLSeconds != 0 {
		ctx, cancel := context.WithDeadline(ctx, r.deadline)
		defer cancel()
		bounds, err := s.clock.ReadBounds(ctx)
		if err != nil {
			return rpc.Errorf(rpc.Unavailable, "read the clocks for a ttl: %w", err)
		}
		request.minExpiresAtUnix = request.class.ComputeMinExpiry(bounds.Latest.Add(requestTimeout))
	}
	return s.controller.CheckQuota(settings)
}

// mayHaveExpired reports whether this node's own clock has reached the expiry of a file that is not deleted yet.
func (s *Server) mayHaveExpired(volumeID, key uint32) bool {
	volume := s.state.Volume(volumeID)
	return volume != nil && len(volume.ExpiryMarks) > 0 && volume.ExpiryMarks.HasExpired(key, time.Now()) && s.state.FileState(volumeID, key) != metadata.Deleted
}

// serveExpireFile keeps a read from overtaking the controllers, as after a downtime or during a backlog of expiries.
func (s *Server) serveExpireFile(ctx context.Context, request *protocol.ExpireFileRequest) (*protocol.Empty, error) {
	volumeID, key := protocol.UnpackFile(request.File)
	if err := s.catchUpConfirmed(ctx); err != nil {
		return nil, err
	}
	volume, err := s.state.LookUpVolume(volumeID)
	if errors.Is(err, metadata.ErrVolumeDropped) {
		return new(protocol.Empty), nil
	} else if err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "volume id %d: %w", volumeID, err)
	}
	bounds, err := s.clock.ReadBounds(ctx)
	if err != nil || !volume.ExpiryMarks.HasExpired(key, bounds.Earliest) {
		return new(protocol.Empty), err
	}
	s.environment.Audit.RecordSystemEvents(controller.NewExpiryEvent(volume, key, key+1))
	return s.serveDelete(ctx, &protocol.DeleteRequest{Files: []uint64{request.File}})
}
