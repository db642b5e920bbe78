package volumeserver

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// handleStatAbandoned lets a caller that may not read a private file check that it is the one that it has abandoned.
func (s *Server) handleStatAbandoned(ctx context.Context, request *protocol.AbandonRequest) (*protocol.FileInfo, error) {
	id, err := s.authorizeAbandon(request)
	if err != nil {
		return nil, err
	}
	file, _, err := s.openFile(ctx, id, readAccess{needsNoToken: true})
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return &protocol.FileInfo{Size: uint64(file.Info.Size), Checksum: file.Info.Checksum}, nil
}
