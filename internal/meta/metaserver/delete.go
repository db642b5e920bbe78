package metaserver

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func (s *Server) serveDelete(ctx context.Context, request *protocol.DeleteRequest) (*protocol.Empty, error) {
	if err := checkFileCount(len(request.Files)); err != nil {
		return nil, err
	}
	err := s.proposeCommutative(ctx, replog.Proposal{Class: replog.Commutative}, func() (body metadata.Body, isBehind bool) {
		files := new(metadata.DeleteFiles)
		for _, file := range request.Files {
			volume, key := protocol.UnpackFile(file)
			// An applied tombstone is chosen, so every later read round finds it.
			if s.state.FileState(volume, key) == metadata.Deleted {
				continue
			}
			err := s.state.CheckDelete(volume, key)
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
	s.metrics.deletes.Add(float64(len(request.Files)))
	return new(protocol.Empty), nil
}
