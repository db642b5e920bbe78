package metadata

import (
	"github.com/mosaic-lens/smalti/internal/replog"
	"github.com/mosaic-lens/smalti/internal/version"
)

// NewInitialState returns the snapshot that a new cluster starts from. A cluster of release 0.1.0
// started from no snapshot, which stands for version 1.
func NewInitialState() replog.Changes {
	c := newContents()
	c.version.Raise(version.MaxCluster)
	return &changes{cluster: c.encodeCluster()}
}

// ClusterVersion returns the version of the formats that are in force.
func (s *State) ClusterVersion() version.Cluster { return s.current.Load().version.Get() }

func (t transition) raiseVersion(command *RaiseVersion) error {
	for _, entry := range t.servers.all() {
		if server := entry.ordered.Load(); server != nil && server.Registration > command.CheckedIndex {
			return ErrConflict
		}
	}
	t.version.Raise(version.Cluster(command.ClusterVersion))
	t.state.notifyVersion()
	return nil
}

func (s *State) notifyVersion() {
	for _, observer := range s.observers {
		if observer.VersionRaised != nil {
			observer.VersionRaised(s.ClusterVersion())
		}
	}
}
