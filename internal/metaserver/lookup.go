package metaserver

import (
	"context"
	"errors"

	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/metadata"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

func (s *Server) serveLookup(ctx context.Context, request *protocol.LookupRequest) (*protocol.LookupResponse, error) {
	if request.FileId == "" {
		return s.lookUpVolume(ctx, request.Volume)
	}
	id, err := fileid.Parse(request.FileId)
	if err != nil {
		return nil, rpc.Errorf(rpc.InvalidArgument, "%w", err)
	}
	return s.lookUpFile(ctx, id)
}

func (s *Server) lookUpVolume(ctx context.Context, id uint32) (*protocol.LookupResponse, error) {
	s.metrics.lookups.Inc()
	read, err := s.runReadRound(ctx)
	if err != nil {
		return nil, err
	}
	volume, err := read.getVolume(ctx, id)
	if errors.Is(err, metadata.ErrVolumeDropped) {
		return &protocol.LookupResponse{Dropped: true}, nil
	} else if err != nil {
		return nil, err
	}
	return s.listLocations(volume)
}

func (s *Server) lookUpFile(ctx context.Context, id fileid.ID) (*protocol.LookupResponse, error) {
	s.metrics.lookups.Inc()
	read, err := s.runReadRound(ctx)
	if err != nil {
		return nil, err
	}
	volume, err := read.getVolume(ctx, id.Volume)
	if err != nil && !errors.Is(err, metadata.ErrVolumeDropped) {
		return nil, err
	}
	// One message for all causes, so that a forged id reveals nothing about its key.
	state := metadata.NotSaved
	if volume != nil && fileid.NewSigner(volume.ID, volume.Secret[:]).Verify(id) {
		if state, err = read.getFileState(ctx, id.Volume, id.Key()); err != nil {
			return nil, err
		}
	}
	if state != metadata.Saved {
		return nil, rpc.Errorf(rpc.NotFound, "file %s not found: it was deleted, was never saved, or its id was never issued", id)
	}
	return s.listLocations(volume)
}

// listLocations returns the servers that have the volume, reachable ones first.
// It omits replicas whose disk is gone.
func (s *Server) listLocations(volume *metadata.Volume) (*protocol.LookupResponse, error) {
	locations := make([]*protocol.Location, 0, len(volume.Replicas))
	var unreachable []*protocol.Location
	// The order depends on the volume, which spreads the clients that take the first location.
	start := int(volume.ID)
	for offset := range volume.Replicas {
		replica := volume.Replicas[(start+offset)%len(volume.Replicas)]
		switch server := s.state.Server(replica.Server); {
		case !server.HasDisk(replica.Disk):
		case s.liveness.IsReachable(server.ID):
			locations = append(locations, server.Location)
		default:
			unreachable = append(unreachable, server.Location)
		}
	}
	if locations = append(locations, unreachable...); len(locations) == 0 {
		return nil, rpc.Errorf(rpc.Unavailable, "the disks of all replicas of volume %d are missing", volume.ID)
	}
	return &protocol.LookupResponse{Locations: locations}, nil
}

func (s *Server) serveLookupFiles(ctx context.Context, request *protocol.LookupFilesRequest) (*protocol.LookupFilesResponse, error) {
	read, err := s.runReadRound(ctx)
	if err != nil {
		return nil, err
	}
	response := &protocol.LookupFilesResponse{Records: make([]*protocol.FileRecord, len(request.Files))}
	for index, file := range request.Files {
		volume, key := protocol.UnpackFile(file)
		// Holders and pinned digests have no conflict key, so only a tombstone saves the wait.
		if s.state.FileState(volume, key) != metadata.Deleted {
			if err := read.waitForAll(ctx); err != nil {
				return nil, err
			}
		}
		response.Records[index] = s.state.LookUpFile(volume, key)
	}
	return response, nil
}

func (s *Server) serveGetFileStates(ctx context.Context, request *protocol.GetFileStatesRequest) (*protocol.GetFileStatesResponse, error) {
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
	response, err := s.state.GetFileStates(request.Volume, request.Replica)
	if errors.Is(err, metadata.ErrVolumeDropped) {
		return &protocol.GetFileStatesResponse{Volume: metadata.EncodeDroppedVolume(request.Volume)}, nil
	} else if err != nil {
		return nil, rpc.Errorf(rpc.NotFound, "volume id %d not found", request.Volume)
	}
	return response, nil
}
