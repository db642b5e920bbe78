package metadata

import (
	"errors"
	"fmt"

	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/replog"
)

// NewInitialState returns the snapshot that a new cluster starts from. A cluster of release 0.1.0
// started from no snapshot, which stands for version 1. The ids below firstVolumeID are reserved for imports.
func NewInitialState(firstVolumeID uint32) replog.Changes {
	c := newContents()
	if firstVolumeID > 1 {
		c.reserveVolumeIDs(&protocol.ImportSettings{Revision: 1}, firstVolumeID)
	}
	c.version.Raise(version.MaxCluster)
	return &changes{cluster: c.encodeCluster()}
}

// ClusterVersion returns the version of the formats that are in force.
func (s *State) ClusterVersion() version.Cluster { return s.current.Load().version.Get() }

// ErrNotFinalized refuses an operation that needs the formats of version.Cluster4.
var ErrNotFinalized = errors.New(`the operation needs cluster version 4; run "smalti admin finalize" first`)

// CheckFinalized returns ErrNotFinalized below version.Cluster4. It must precede the proposal of a
// command or field of that version: release 0.3.0 stops at an unknown command, and ignores an unknown field.
func (s *State) CheckFinalized() error {
	if s.ClusterVersion() < version.Cluster4 {
		return ErrNotFinalized
	}
	return nil
}

// CheckVersion is CheckFinalized for a command or field of the required version.
func (s *State) CheckVersion(required version.Cluster) error {
	if s.ClusterVersion() < required {
		return fmt.Errorf(`the operation needs cluster version %d; run "smalti admin finalize" first`, required)
	}
	return nil
}

// KeepsHistory is replog.Config.KeepsHistory.
func (s *State) KeepsHistory() bool { return s.ClusterVersion() >= version.Cluster2 }

func (t transition) raiseVersion(command *RaiseVersion) error {
	if command.CompletesMigration {
		t.migration.Store(int32(MigrationRecord_MIGRATION_RECORD_FINALIZED))
		return nil
	}
	if version.Cluster(command.ClusterVersion) > version.MaxCluster {
		return t.state.refuseUnknown(fmt.Sprintf("cluster version %d", command.ClusterVersion))
	}
	for _, entry := range t.servers.all() {
		if server := entry.ordered.Load(); server != nil && server.Registration > command.CheckedIndex {
			if version.Cluster(command.ClusterVersion) < version.Cluster3 {
				return ErrConflict
			}
			// A failure would end the rollback as a success does. The server may have been rolled
			// back, so it has to register again, which checks its version.
			t.revokeServer(server.clone())
		}
	}
	if t.version.Get() < version.Cluster3 && version.Cluster(command.ClusterVersion) >= version.Cluster3 {
		t.markRangesWithoutParts()
	}
	if t.version.Get() < version.MinServing && version.Cluster(command.ClusterVersion) >= version.Cluster4 {
		t.migration.Store(int32(MigrationRecord_MIGRATION_RECORD_STARTED))
	}
	if t.version.Get() < version.Cluster4 && version.Cluster(command.ClusterVersion) >= version.Cluster4 && (t.hasUndeclaredRebuild() || len(t.listLostMaps()) > 0) {
		t.importSettings.Store(importphase.SuspendSettings(t.importSettings.Load()))
	}
	if settings := importphase.SuspendCutovers(t.importSettings.Load()); command.SuspendsCutovers && settings != nil {
		settings.Revision++ // The catalogs carry it to a rebuild.
		t.importSettings.Store(settings)
	}
	if t.version.Get() < version.Cluster4 && version.Cluster(command.ClusterVersion) >= version.Cluster4 {
		t.withdraw(Withdrawal_UNCHECKED_DELETES, 0, 0)
	}
	if t.version.Get() < version.Cluster5 && version.Cluster(command.ClusterVersion) >= version.Cluster5 {
		t.repairImportClasses()
	}
	t.version.Raise(version.Cluster(command.ClusterVersion))
	t.state.notifyVersion()
	return nil
}

// markRangesWithoutParts keeps an import from being suspended by the change to cluster version 3.
// Every earlier recovery has left unknown ids without HasNoParts, also one that reached all disks.
func (t transition) markRangesWithoutParts() {
	var ranges []*VolumeRange
	for _, ids := range t.listUnknownVolumes() {
		ranges = append(ranges, &VolumeRange{First: ids.First, Last: ids.Last, IsLost: ids.IsLost, IsUnused: ids.IsUnused, HasNoParts: true})
	}
	t.unknownVolumes.Store(&ranges)
}

func (s *State) notifyVersion() {
	for _, observer := range s.observers {
		if observer.VersionRaised != nil {
			observer.VersionRaised(s.ClusterVersion())
		}
	}
}

// checkServerVersion keeps out a volume server that would misread the active formats.
func (t transition) checkServerVersion(request *protocol.RegisterRequest) error {
	if supported, active := version.DecodeCluster(request.GetMaxClusterVersion()), t.version.Get(); supported < active {
		return newInvalidError("the cluster version is %d, but the server's binary supports up to %d; upgrade it", active, supported)
	}
	return nil
}
