package metaserver

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/readstate"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// lookup is the lookup of a volume or, if isFile is set, of a saved file.
type lookup struct {
	fileid.ID
	isFile bool
	// These were true before the read round started.
	wasVerified, wasSaved, wasConfirmed, mayHaveExpired bool
}

func (s *Server) parseLookup(request *protocol.LookupRequest) (lookup, error) {
	if request.FileId == "" {
		wasConfirmed := s.confirmation.IsHistoryConfirmed() && (s.confirmation.IsVolumeConfirmed(request.Volume) || request.IsForRouting && s.canRoute(request.Volume))
		return lookup{ID: fileid.ID{Volume: request.Volume}, wasConfirmed: wasConfirmed}, nil
	}
	id, err := fileid.ParseAny(request.FileId)
	if err != nil {
		return lookup{}, rpc.Errorf(rpc.InvalidArgument, "%w", err)
	}
	return lookup{
		ID: id, isFile: true, wasVerified: verifyID(s.state.Volume(id.Volume), id), mayHaveExpired: s.mayHaveExpired(id.Volume, id.Key()),
		wasSaved: s.state.FileState(id.Volume, id.Key()) == metadata.Saved, wasConfirmed: s.confirmation.IsHistoryConfirmed() && s.confirmation.IsVolumeConfirmed(id.Volume),
	}, nil
}

func verifyID(volume *metadata.Volume, id fileid.ID) bool {
	return volume != nil && fileid.NewSigner(volume.ID, volume.Secret[:]).Verify(id)
}

// serveLookup answers from the log's callback unless the lookup may have to wait.
func (s *Server) serveLookup(request *protocol.LookupRequest, responder rpc.Responder[protocol.LookupResponse]) {
	l, err := s.parseLookup(request)
	if err != nil {
		responder.Reply(nil, err)
		return
	}
	deadline := time.Now().Add(requestTimeout)
	s.log.StartRead(func(round *replog.ReadRound, err error) {
		switch read := (linearizableRead{s, round, deadline}); {
		case err != nil:
			responder.Reply(nil, err)
		case s.confirmation.IsHistoryConfirmed() && l.wasConfirmed && read.isVolumeSettled(l.Volume) && !s.state.ImportSettings().IsReserved(l.Volume) &&
			(!l.isFile || l.wasVerified && l.wasSaved && read.isSavedAndSettled(l.Volume, l.Key()) && !l.mayHaveExpired):
			responder.Reply(read.finishLookup(responder.Context(), l))
		default:
			go func() { responder.Reply(read.finishLookup(responder.Context(), l)) }()
		}
	})
}

// lookUp is the blocking form of serveLookup.
func (s *Server) lookUp(ctx context.Context, request *protocol.LookupRequest) (*protocol.LookupResponse, error) {
	l, err := s.parseLookup(request)
	if err != nil {
		return nil, err
	}
	read, err := s.runClientRound(ctx)
	if err != nil {
		return nil, err
	}
	return read.finishLookup(ctx, l)
}

func (r linearizableRead) finishLookup(ctx context.Context, l lookup) (*protocol.LookupResponse, error) {
	r.server.metrics.lookups.Inc()
	if err := r.server.confirmation.WaitForHistory(ctx, r.deadline); err != nil {
		return nil, err
	}
	r, mayBeSaved, err := r.confirmLookup(ctx, l)
	if err != nil {
		return nil, err
	}
	volume, err := r.getVolume(ctx, l.Volume)
	switch {
	case rpc.CodeOf(err) == rpc.NotFound && r.server.state.ImportSettings().IsReserved(l.Volume):
		return r.server.imports.LookUp(ctx, importRead{r}, l.ID, l.isFile)
	case l.IsNeedle && (err == nil || errors.Is(err, metadata.ErrVolumeDropped)):
		return nil, rpc.Errorf(rpc.InvalidArgument, "%w", l.NewNeedleError())
	case err != nil && !errors.Is(err, metadata.ErrVolumeDropped):
		return nil, err
	case l.isFile:
		state := metadata.NotSaved
		if volume != nil && (l.wasVerified || verifyID(volume, l.ID)) {
			if l.mayHaveExpired {
				if _, err := r.server.serveExpireFile(ctx, &protocol.ExpireFileRequest{File: protocol.PackFile(l.Volume, l.Key())}); err != nil {
					return nil, err
				}
			}
			state, err = r.getFileState(ctx, l.Volume, l.Key())
			if err == nil && state == metadata.Saved && !l.wasSaved {
				err = r.waitForEarlierDeletes(ctx, protocol.PackFile(l.Volume, l.Key()))
				state = r.server.state.FileState(l.Volume, l.Key())
			}
			if err != nil {
				return nil, err
			}
			_, isDisputed := slices.BinarySearch(volume.DisputedKeys, l.Key())
			readState := readstate.Volume{HasQuorum: true, HasDisputedFiles: isDisputed, MayLackFiles: volume.MayLackFiles, IsWaived: volume.IsWaived}.State()
			if err := readState.Decide(readstate.Key{Recorded: state, IsDisputed: isDisputed, MayBeSaved: mayBeSaved}).Refusal(volume.ID); err != nil {
				return nil, err
			}
			if err := r.server.checkFileDecided(volume, l.Key()); err != nil {
				return nil, err
			}
		} else if volume != nil && !r.server.log.HaveAllNodesJoined() {
			return nil, errNodeNeverJoined
		}
		// One message for all causes, so that a forged id reveals nothing about its key.
		if state != metadata.Saved {
			return nil, rpc.Errorf(rpc.NotFound, "file %s not found: it was deleted, was never saved, or its id was never issued", l.ID)
		}
	case volume == nil:
		return &protocol.LookupResponse{Dropped: true}, nil
	}
	return r.locateVolume(ctx, volume)
}

// checkFileDecided refuses a key that a rebuild has committed without a holder. All of its uploads may have failed.
func (s *Server) checkFileDecided(volume *metadata.Volume, key uint32) error {
	if !volume.IsRebuilt() {
		return nil
	}
	if record := s.state.LookUpFile(volume.ID, key); record.State != metadata.Saved || len(record.Holders) > 0 {
		return nil
	}
	return rpc.Errorf(rpc.Unavailable, "the rebuild of the metadata found no proof that this file was saved; %s; "+
		"if its copies differ, delete it with smalti rm", readstate.DescribeWaiver(volume.ID))
}

// listLocations returns the servers that have the volume, reachable ones first, and of those the ones that reach their peers.
// It omits replicas whose disk is gone.
func (s *Server) listLocations(volume *metadata.Volume) (*protocol.LookupResponse, error) {
	locations := make([]*protocol.Location, 0, len(volume.Replicas))
	var isolated []*protocol.Location
	var unreachable []*metadata.Server
	// The order depends on the volume, which spreads the clients that take the first location.
	start := int(volume.ID)
	for offset := range volume.Replicas {
		replica := volume.Replicas[(start+offset)%len(volume.Replicas)]
		switch server := s.state.Server(replica.Server); {
		case !server.HasDisk(replica.Disk) || server.IsShadowed(volume, replica.ID):
		case !s.liveness.IsReachable(server.ID):
			unreachable = append(unreachable, server)
		case s.liveness.IsIsolated(server.ID):
			isolated = append(isolated, server.Location)
		default:
			locations = append(locations, server.Location)
		}
	}
	locations = append(locations, isolated...)
	if locations = append(locations, s.state.ListLocationsByRecency(unreachable)...); len(locations) == 0 {
		return nil, readstate.RefuseLost.Refusal(volume.ID)
	}
	return &protocol.LookupResponse{Locations: locations, Class: volume.Class.Encode()}, nil
}

func (s *Server) serveLookupFiles(ctx context.Context, request *protocol.LookupFilesRequest) (*protocol.LookupFilesResponse, error) {
	earlierStates := make([]protocol.FileState, len(request.Files))
	for index, file := range request.Files {
		earlierStates[index] = s.state.FileState(protocol.UnpackFile(file))
	}
	read, err := s.runReadRound(ctx)
	if err != nil {
		return nil, err
	}
	// Holders and pinned digests have no conflict key.
	if err := read.waitForAll(ctx); err != nil {
		return nil, err
	}
	records := make([]*protocol.FileRecord, len(request.Files))
	var newlySaved []uint64
	for index, file := range request.Files {
		records[index] = s.state.LookUpFile(protocol.UnpackFile(file))
		if records[index].State == metadata.Saved && earlierStates[index] != metadata.Saved {
			newlySaved = append(newlySaved, file)
		}
	}
	if err := read.waitForEarlierDeletes(ctx, newlySaved...); err != nil {
		return nil, err
	}
	for index, file := range request.Files {
		if len(newlySaved) > 0 && s.state.FileState(protocol.UnpackFile(file)) == metadata.Deleted {
			records[index] = &protocol.FileRecord{State: metadata.Deleted}
		}
	}
	return &protocol.LookupFilesResponse{Records: records}, nil
}

func (s *Server) serveGetFileStates(ctx context.Context, request *protocol.GetFileStatesRequest) (*protocol.GetFileStatesResponse, error) {
	confirmedRestartCount := s.state.GetLastRestart().GetCount()
	if !s.confirmation.IsVolumeConfirmed(request.Volume) {
		confirmedRestartCount = 0
	}
	read, err := s.runReadRound(ctx)
	if err != nil {
		return nil, err
	}
	if err := read.waitForAll(ctx); err != nil {
		return nil, err
	}
	release, err := s.admitBulkRead(ctx, request.MinIndex)
	if err != nil {
		return nil, err
	}
	defer release()
	mayLackCommits := s.state.MayHaveSavedUncommittedFile(request.Volume) // A later commit is in the bitmaps.
	response, err := s.state.GetFileStates(request.Volume, request.Replica)
	if errors.Is(err, metadata.ErrVolumeDropped) {
		return &protocol.GetFileStatesResponse{Volume: metadata.EncodeDroppedVolume(request.Volume)}, nil
	} else if err != nil {
		return nil, rpc.Errorf(rpc.NotFound, "volume id %d not found", request.Volume)
	}
	response.RestartCount, response.ConfirmedRestartCount = s.state.GetLastRestart().GetCount(), confirmedRestartCount
	response.MayLackCommits = mayLackCommits
	return response, nil
}
