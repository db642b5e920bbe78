package metaserver

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func (s *Server) serveCoordinatedDelete(ctx context.Context, request *protocol.DeleteRequest) (*protocol.DeleteResponse, error) {
	if err := checkFileCount(len(request.Files)); err != nil {
		return nil, err
	}
	if count := len(request.Coordinators); count != 0 && count != len(request.Files) {
		return nil, rpc.Errorf(rpc.InvalidArgument, "request has %d coordinators for %d files", count, len(request.Files))
	}
	response := new(protocol.DeleteResponse)
	err := s.proposeCommutative(ctx, replog.Proposal{Class: replog.Commutative}, func() (body metadata.Body, isBehind bool) {
		files := new(metadata.DeleteFiles)
		response.Refusals = nil
		for index, file := range request.Files {
			volume, key := protocol.UnpackFile(file)
			// An applied tombstone is chosen, so every later read round finds it.
			if s.state.FileState(volume, key) == metadata.Deleted {
				continue
			}
			err := s.state.CheckDelete(volume, key)
			if err == nil && !request.IsRepeat {
				if err = s.state.CheckDeleteCoordinator(volume, request.FindCoordinator(index)); err != nil {
					response.Refusals = append(response.Refusals, &protocol.RefusedDelete{File: file, Reason: err.Error()})
				}
			}
			if err == nil {
				files.Add(volume, key)
				body = files
			}
			isBehind = isBehind || isUnknown(err)
		}
		return body, isBehind
	})
	if err != nil {
		return nil, err
	}
	if len(response.Refusals) > 0 && len(request.Coordinators) == 0 { // Such a caller does not read the refusals.
		return nil, rpc.Errorf(rpc.Unavailable, "%s", response.Refusals[0].Reason)
	}
	s.metrics.deletes.Add(float64(len(request.Files)))
	return response, nil
}

// serveDelete is serveCoordinatedDelete for the files of volumes that are never read without the log.
func (s *Server) serveDelete(ctx context.Context, request *protocol.DeleteRequest) (*protocol.Empty, error) {
	if _, err := s.serveCoordinatedDelete(ctx, &protocol.DeleteRequest{Files: request.Files}); err != nil {
		return nil, err
	}
	return new(protocol.Empty), nil
}
