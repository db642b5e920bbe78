package replica

import (
	"context"
	"errors"
	"slices"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

// CatalogInterval bounds how far the history position on a disk lags after a crash of the process.
// A tombstone is synced within two intervals.
const CatalogInterval = async.TickInterval

// openCatalog reads the catalog of a disk, and adds its positions to those that the metadata nodes must have.
func (m *Manager) openCatalog(d *Disk) *catalog.Catalog {
	opened, positions, err := catalog.Open(d.Guard(), d.Directory())
	if err != nil {
		// Without its history, the disk could be used with metadata that is older than its files.
		m.config.Logger.Error("read the catalog", "disk", d.Directory(), "error", d.Guard().Fail(err))
	}
	indexPositions, err := opened.LoadIndexPositions()
	if m.indexPosition.AddStored(indexPositions...); err != nil {
		m.config.Logger.Warn("read the position of the name index", "disk", d.Directory(), "error", err)
	}
	d.admission.load(positions, len(d.ListReplicas()) > 0 || len(opened.ListEntries()) > 0 || d.mayHaveShards())
	for _, position := range positions {
		// A log that has checked the disk stands for those that it replaced.
		if !slices.ContainsFunc(positions, func(other *history.Position) bool { return other.RecoveryCount > position.RecoveryCount }) {
			m.witness.AddStored(position)
		}
	}
	return opened
}

// recordVolumeLocked adds volume to the catalogs of the disks that have or had a replica of it.
func (m *Manager) recordVolumeLocked(volume *protocol.Volume) {
	for _, d := range m.listGrantedDisksLocked() {
		isMember := slices.ContainsFunc(volume.Replicas, func(member *protocol.VolumeMember) bool { return member.Disk == d.ID() })
		if !isMember && !d.catalog.HasVolume(volume.Id) {
			continue
		}
		// The entry of another volume with this id stays as long as its files.
		if m.MatchesCatalog(d, volume) || isMember && !d.hasStoreLocked(volume.Id) {
			m.PutVolume(d, volume)
		}
	}
}

func (m *Manager) PutVolume(d *Disk, volume *protocol.Volume) {
	d.catalog.PutVolume(volume)
	d.catalog.SetRecoveryCount(volume, m.witness.GetRecoveryCount())
}

// SyncCatalog precedes the creation and the erasure of a replica, so the disk refuses metadata that lacks the cause.
func (m *Manager) SyncCatalog(d *Disk) error {
	d.catalog.PutImportSettings(m.session.GetImportSettings())
	d.catalog.PutCollections(m.session.GetCollections())
	return d.catalog.Sync(d.getPosition)
}

func (m *Manager) createReplica(d *Disk, id storage.ReplicaID) (*storage.ReplicaStore, error) {
	if err := m.SyncCatalog(d); err != nil {
		return nil, err
	}
	return d.CreateReplica(id)
}

// runCatalog writes the changes of the disk's catalog, and the newest position.
func (m *Manager) runCatalog(ctx context.Context, d *Disk) {
	m.workers.Go(func() { m.runCatalogCompactions(ctx, d) })
	var lastErr error
	for isRunning := true; isRunning && d.Err() == nil; {
		isRunning = async.SleepUntilTick(ctx, CatalogInterval)
		position := d.getPosition()
		if position == nil {
			continue
		}
		err := errors.Join(d.catalog.StorePosition(position), m.SyncCatalog(d))
		if err != nil && lastErr == nil {
			m.config.Logger.Warn("write the catalog", "disk", d.Directory(), "error", err)
		}
		lastErr = err
	}
}

func (m *Manager) runCatalogCompactions(ctx context.Context, d *Disk) {
	for async.SleepUntilTick(ctx, CatalogInterval) && d.Err() == nil {
		if m.witness.GetNewest() == nil {
			continue
		}
		if err := d.catalog.Compact(d.getPosition); err != nil && vfs.ClassifyError(err) != vfs.ClassNoSpace {
			m.config.Logger.Warn("compact the catalog", "disk", d.Directory(), "error", err)
		}
	}
}

// LoadFileStates is session.GetFileStates, after it has repeated the deletes that the metadata disks have lost unnoticed.
func (m *Manager) LoadFileStates(ctx context.Context, d *Disk, id storage.ReplicaID) (*protocol.GetFileStatesResponse, error) {
	states, err := m.session.GetFileStates(ctx, id.Volume, id.Replica)
	// A restart of a majority drains the volumes. In a writable one, a history that lacks a delete may have issued its id again.
	if err != nil || states.IsDropped() || states.Volume.State == protocol.VolumeState_VOLUME_STATE_WRITABLE {
		return states, err
	}
	missed := d.catalog.ListTombstonesExcept(id.Volume, states.Deleted)
	if !states.Volume.IsRebuilt() && (states.RestartCount == 0 || !acceptsRepeats(states.Volume)) {
		missed = missed.Intersect(states.Committed) // The log may lack the grant of any other key.
	}
	var files []uint64
	for key := range missed.Keys() {
		files = append(files, protocol.PackFile(id.Volume, key))
	}
	for page := range slices.Chunk(files, maxReportLength) {
		if err := m.session.RepeatDeletes(ctx, page); err != nil {
			return nil, err
		}
	}
	(*bitmap.Bitmap)(&states.Deleted).AddAll(missed)
	if states.Volume.State == protocol.VolumeState_VOLUME_STATE_SEALED && !states.Volume.MayLackFiles && m.config.Version.Get() >= version.Cluster4 {
		d.catalog.SetSavedKeys(id.Volume, states.Committed, states.Deleted, states.MayLackCommits)
	}
	return states, nil
}

// MatchesCatalog reports whether what the metadata says about volume applies to the files that d has under its id.
func (m *Manager) MatchesCatalog(d *Disk, volume *protocol.Volume) bool {
	return volume != nil && d.catalog.MatchesVolume(volume, m.witness.GetRecoveryCount())
}
