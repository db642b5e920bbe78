package metaserver

import (
	"context"
	"slices"

	"github.com/mosaic-lens/smalti/internal/metadata"
	"github.com/mosaic-lens/smalti/internal/protocol"
)

func (s *Server) serveGetLastDisks(ctx context.Context, request *protocol.GetLastDisksRequest) (*protocol.GetLastDisksResponse, error) {
	// No volume server may be running yet to confirm the history.
	if err := s.catchUp(ctx); err != nil {
		return nil, err
	}
	last := new(metadata.Server)
	for _, server := range s.state.Servers() {
		if slices.ContainsFunc(request.Disks, server.HasDisk) {
			last = server
			break
		}
		if server.Location.Address == request.Address && server.Registration > last.Registration {
			last = server
		}
	}
	return &protocol.GetLastDisksResponse{Disks: s.state.LastHeartbeat(last.ID).GetDisks()}, nil
}
