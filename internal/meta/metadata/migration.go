package metadata

import (
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// MigrationPhase is the progress of a cluster from a version below version.MinServing. It only grows.
type MigrationPhase uint8

const (
	// MigrationRequired lasts until the cluster version is raised. The nodes only run the log, so they can roll back.
	MigrationRequired MigrationPhase = iota
	// MigrationStarted lasts until the finalize. Volume servers register, but no client is served and nothing is scheduled.
	MigrationStarted
	// MigrationComplete is also the phase of a cluster that needed no migration.
	MigrationComplete
)

// CheckComplete returns the error that clients get in this phase, or nil.
func (p MigrationPhase) CheckComplete() error {
	return [...]error{MigrationRequired: protocol.ErrMigrationRequired, MigrationStarted: protocol.ErrMigrationUnfinished, MigrationComplete: nil}[p]
}

// HasFinalizedMigration reports whether this log has recorded MIGRATION_RECORD_FINALIZED.
func (s *State) HasFinalizedMigration() bool {
	return MigrationRecord(s.current.Load().migration.Load()) == MigrationRecord_MIGRATION_RECORD_FINALIZED
}

// GetMigrationPhase returns the phase at the applied index.
func (s *State) GetMigrationPhase() MigrationPhase {
	switch c := s.current.Load(); {
	case c.version.Get() < version.MinServing:
		return MigrationRequired
	case MigrationRecord(c.migration.Load()) == MigrationRecord_MIGRATION_RECORD_STARTED:
		return MigrationStarted
	}
	return MigrationComplete
}

// MayHaveMissedDrop reports whether the rebuild of volume may have lacked the only initial voter that recorded its drop by release 0.2.0.
// Such a voter leaves only by an operator's decision, until the first declaration of loss has checked it.
func (s *State) MayHaveMissedDrop(volume *Volume) bool {
	return volume.IsRebuilt() && volume.Format < version.Cluster3 && s.GetMinLossEpoch() == 0
}
