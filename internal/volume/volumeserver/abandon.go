package volumeserver

import (
	"context"
	"errors"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

// handleStatAbandoned lets a caller that may not read a private file check that it is the one that it has abandoned.
func (s *Server) handleStatAbandoned(ctx context.Context, request *protocol.AbandonRequest) (*protocol.FileInfo, error) {
	id, err := s.authorizeAbandon(request)
	if err != nil {
		return nil, err
	}
	if request.DescribesStoredCopy {
		return s.statStoredCopy(id)
	}
	file, _, err := s.openFile(ctx, id, readAccess{needsNoToken: true})
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return &protocol.FileInfo{Size: uint64(file.Info.Size), Checksum: file.Info.Checksum}, nil
}

// checkSavedContent returns nil if id has the expected content, or no saved file.
func (s *Server) checkSavedContent(ctx context.Context, local *replica.Replica, id fileid.ID, expected *protocol.ContentSummary) error {
	file, err := s.reads.NewReader(local).Open(ctx, id.Key())
	if rpc.CodeOf(err) == rpc.NotFound {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	if uint64(file.Info.Size) != expected.Size || file.Info.Checksum != expected.Checksum {
		return rpc.Errorf(rpc.Conflict, "file %s is saved with other content than the delete expects", id)
	}
	return nil
}

// statStoredCopy includes retired replicas, since no move takes an uncommitted copy along.
func (s *Server) statStoredCopy(id fileid.ID) (*protocol.FileInfo, error) {
	var found *protocol.FileInfo
	for _, disk := range s.manager.ListLoadedDisks() {
		for _, store := range disk.ListReplicas() {
			if store.ID().Volume != id.Volume {
				continue
			}
			switch info, err := store.Stat(id.Key()); {
			case errors.Is(err, storage.ErrNotFound), errors.Is(err, storage.ErrDeleted):
			case err != nil:
				return nil, rpc.Errorf(rpc.Unavailable, "stat the copy of %s: %w", id, err)
			case found != nil && (found.Size != uint64(info.Size) || found.Checksum != info.Checksum):
				return nil, rpc.Errorf(rpc.Conflict, "this server stores two contents under %s", id)
			default:
				found = &protocol.FileInfo{Size: uint64(info.Size), Checksum: info.Checksum}
			}
		}
	}
	if found == nil {
		return nil, rpc.Errorf(rpc.NotFound, "this server stores no copy of %s", id)
	}
	return found, nil
}
