package session

import "github.com/mosaic-lens/smalti/internal/version"

// GetClusterVersion returns the highest cluster version that the metadata nodes have reported.
func (s *Session) GetClusterVersion() version.Cluster { return s.config.Version.Get() }
