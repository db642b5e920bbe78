package session

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/version"
)

// ServerID returns the server's id, or 0 before it has registered.
func (s *Session) ServerID() uint32 { return s.feed.server.Load() }

func (s *Session) register(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, backgroundTimeout)
	defer cancel()
	disks := s.inventory.DescribeDisks()
	response, err := s.metadata.register.call(ctx, &protocol.RegisterRequest{
		Location: s.config.Location, Rack: s.config.Rack, Host: s.config.Host, ProcessId: s.processID, Disks: disks,
		MaxClusterVersion: uint32(version.MaxCluster),
	})
	if err != nil {
		return err
	}
	s.config.Version.Raise(version.DecodeCluster(response.ClusterVersion))
	if response.Registration != s.heartbeats.registration {
		// A report under an earlier registration does not confirm that a replica is intact.
		s.heartbeats.reports.markUnreported()
	}
	s.heartbeats.registration, s.heartbeats.registeredDiskCount = response.Registration, len(disks)
	s.feed.server.Store(response.Server)
	return nil
}
