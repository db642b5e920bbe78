package metaserver

import (
	"context"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func (s *Server) serveGetLastDisks(ctx context.Context, request *protocol.GetLastDisksRequest) (*protocol.GetLastDisksResponse, error) {
	// No volume server may be running yet to confirm the history.
	if err := s.catchUp(ctx); err != nil {
		return nil, err
	}
	byDisk, byAddress := new(metadata.Server), new(metadata.Server)
	for _, server := range s.state.Servers() {
		hasDisk, hasAddress := slices.ContainsFunc(request.Disks, server.HasDisk), server.Location.Address == request.Address
		switch {
		case hasDisk && hasAddress:
			return &protocol.GetLastDisksResponse{Disks: s.state.ListLastDisks(server.ID)}, nil
		case hasDisk && byDisk.ID == 0:
			byDisk = server
		case hasAddress && server.Registration > byAddress.Registration:
			byAddress = server
		}
	}
	// Either the server has a new address, or it has received the disk of another.
	disks := slices.Concat(s.state.ListLastDisks(byDisk.ID), s.state.ListLastDisks(byAddress.ID))
	return &protocol.GetLastDisksResponse{Disks: disks}, nil
}
