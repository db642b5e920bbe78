package metaserver

import (
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/replog"
)

// GetLogStatus returns this node's view of the log.
func (s *Server) GetLogStatus() replog.Status { return s.log.Status() }

// GetClusterStatus returns this node's view of the volume servers.
func (s *Server) GetClusterStatus() *protocol.ClusterStatus { return s.controller.GetClusterStatus() }
