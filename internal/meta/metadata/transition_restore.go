package metadata

import (
	"errors"
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// A restore from a backup makes the ids that the bootstrap has reserved one unknown range, with its id. Each volume that it creates there
// has MayLackFiles until its seal. So an id gets 404 only if it has a tombstone, its volume is complete, or the restore has finished.

// errVolumeNotRestored is the ErrUnseenVolume of a restore.
var errVolumeNotRestored error = unrestoredVolumeError{}

type unrestoredVolumeError struct{}

func (unrestoredVolumeError) Error() string { return protocol.RestoreMarker }
func (unrestoredVolumeError) Unwrap() error { return ErrUnseenVolume }

func (x *ChangeRestore) wrap() isCommand_Kind { return &Command_ChangeRestore{x} }

// IsBeingRestored is as for protocol.Volume.
func (v *Volume) IsBeingRestored() bool { return v.MayLackFiles && v.State == Draining }

// GetRestore returns the id of the restore that has begun in this log, or 0.
func (s *State) GetRestore() (id uint64, isRunning bool) {
	ids := s.current.Load().findRestoreRange()
	return ids.GetRestoreId(), ids.isBeingRestored()
}

// IsRestoring reports whether a restore has begun and not finished.
func (s *State) IsRestoring() bool { return s.current.Load().findRestoreRange().isBeingRestored() }

// IsIDOfRunningRestore reports whether a restore that has not finished owns volumeID, so that its volume cannot be dropped.
func (s *State) IsIDOfRunningRestore(volumeID uint32) bool {
	return s.current.Load().findUnknownRange(volumeID).isBeingRestored()
}

func (x *VolumeRange) isBeingRestored() bool { return x.GetRestoreId() != 0 && !x.IsLost }

func (c *contents) findRestoreRange() *VolumeRange {
	for _, ids := range c.listUnknownVolumes() {
		if ids.RestoreId != 0 {
			return ids
		}
	}
	return nil
}

// CheckRestorable returns why no restore can begin, or nil. Volume servers cache the reserved range once an import has used it.
func (s *State) CheckRestorable() error {
	c := s.current.Load()
	switch settings := c.importSettings.Load(); {
	case c.findRestoreRange() != nil:
		return errors.New("a restore of another backup has begun in it")
	case settings.GetFirstReserved() != 1:
		return errors.New("it was not bootstrapped with --first-volume-id")
	case settings.Revision != 1 || settings.IsSuspended || len(s.ListImportSources(0, 1)) > 0:
		return errors.New("an import or a rebuild has used its reserved volume ids")
	}
	return s.CheckFinalized()
}

// checkNotRestoring refuses what could conflict with the volumes that a restore is still to create.
func (c *contents) checkNotRestoring() error {
	if c.findRestoreRange().isBeingRestored() {
		return newInvalidError(`"smalti restore" has not finished`)
	}
	return nil
}

// checkChangeDuringRestore refuses a seal that would lose files, and a drop after which the restore would create the volume again.
func (c *contents) checkChangeDuringRestore(volume *Volume, action VolumeChange_Action) error {
	if action == VolumeChange_SEAL && volume.IsBeingRestored() || action == VolumeChange_DROP && c.findUnknownRange(volume.ID).isBeingRestored() {
		return newInvalidError(`"smalti restore" has not finished with volume %d`, volume.ID)
	}
	return nil
}

func (t transition) changeRestore(command *ChangeRestore) error {
	request, ids := command.GetRequest(), t.findRestoreRange()
	switch {
	case request.GetRestoreId() == 0:
		return newInvalidError("the restore id is 0")
	case request.Action == protocol.ChangeRestoreRequest_BEGIN && ids.GetRestoreId() != request.RestoreId:
		return t.beginRestore(request)
	case ids.GetRestoreId() != request.RestoreId:
		return newInvalidError("restore %016x has not begun in this cluster, or its metadata was rebuilt since", request.RestoreId)
	case request.Action == protocol.ChangeRestoreRequest_BEGIN || ids.IsLost:
		return nil // A repetition.
	case request.Action == protocol.ChangeRestoreRequest_CREATE_VOLUME:
		return t.createRestoredVolume(request, command.NewVolume, ids)
	case request.Action == protocol.ChangeRestoreRequest_SEAL_VOLUME:
		t.sealRestoredVolume(request.Volume.GetId())
		return nil
	case request.Action == protocol.ChangeRestoreRequest_DISCARD_MAP:
		return t.discardRestoredMap(request.Volume.GetId())
	case request.Action == protocol.ChangeRestoreRequest_FINISH:
		return t.finishRestore(request, ids)
	}
	return newInvalidError("a restore has no action %d", request.Action)
}

func (t transition) beginRestore(request *protocol.ChangeRestoreRequest) error {
	if err := t.state.CheckRestorable(); err != nil {
		return newInvalidError("%v", err)
	}
	previous, reserved := t.importSettings.Load(), request.ImportSettings
	if reserved.GetEndReserved() >= previous.EndReserved {
		return newInvalidError("the reserved ids end at %d, expected below the first volume id %d", reserved.EndReserved, previous.EndReserved)
	}
	ids := &VolumeRange{First: 1, Last: previous.EndReserved - 1, HasNoParts: true, RestoreId: request.RestoreId}
	// A reader that saw only the new settings would take the ids for dropped ones.
	t.unknownVolumes.Store(new(append([]*VolumeRange{ids}, t.listUnknownVolumes()...)))
	// Without reserved ids, these settings still have to supersede those in the catalogs.
	t.importSettings.Store(&protocol.ImportSettings{
		Revision: previous.Revision + 1, FirstReserved: reserved.GetFirstReserved(), EndReserved: reserved.GetEndReserved(), ExcludedBounds: reserved.GetExcludedBounds(),
	})
	return nil
}

func (t transition) createRestoredVolume(request *protocol.ChangeRestoreRequest, placement *NewVolume, ids *VolumeRange) error {
	description, settings := request.Volume, t.importSettings.Load()
	id, state := description.GetId(), description.GetImport()
	switch _, _, err := t.lookUpVolume(id); {
	case id > ids.Last || id == 0 || settings.IsReserved(id) || state != nil && !settings.IsReserved(state.Source):
		return newInvalidError("volume id %d or its import source %d is outside the ids of the restore", id, state.GetSource())
	case err == nil:
		return nil
	case request.NextKey > fileid.KeyLimit || len(state.GetDeletedKeys()) != len(state.GetDeletedCookies()):
		return newInvalidError("volume %d has the key limit %d, or recorded deletes without cookies", id, request.NextKey)
	}
	if current, _ := t.getImport(state.GetSource()); current != nil && !state.IsArchive {
		state = current // It has the deletes that were recorded during the restore.
	}
	volume, err := t.placeVolume(id, placement)
	if err != nil {
		return fmt.Errorf("create volume %d: %w", id, err)
	}
	volume.State, volume.MayLackFiles, volume.NextKey, volume.ExpiryMarks, volume.Import = Draining, true, request.NextKey, description.ExpiryMarks, state
	t.publishVolume(nil, volume)
	return nil
}

func (t transition) sealRestoredVolume(id uint32) {
	if previous, _, err := t.lookUpVolume(id); err == nil && previous.IsBeingRestored() {
		volume := previous.cloneNextEpoch()
		volume.State, volume.MayLackFiles = Sealing, false
		t.withdraw(Withdrawal_SEAL, id, 0)
		t.publishVolume(previous, volume)
	}
}

// discardRestoredMap keeps a cutover, for which finishRestore then suspends the import.
func (t transition) discardRestoredMap(id uint32) error {
	if err := t.state.CheckVersion(version.Cluster5); err != nil {
		return newInvalidError("the map in import volume %d is not restored: %v", id, err)
	}
	if volume, _, err := t.lookUpVolume(id); err == nil && volume.Import != nil && volume.hasMap(volume.Import) {
		t.clearMap(t.getImport(volume.Import.Source))
	}
	return nil
}

func (t transition) finishRestore(request *protocol.ChangeRestoreRequest, ids *VolumeRange) error {
	var ranges []*VolumeRange
	nextID := uint32(1)
	for _, skipped := range append(slices.Clip(request.SkippedVolumes), &protocol.VolumeIDRange{First: request.NextVolume, Last: ids.Last}) {
		if skipped.GetFirst() < nextID || skipped.Last < skipped.First || skipped.Last > ids.Last {
			return newInvalidError("the skipped volume ids %d to %d are not in order below %d", skipped.GetFirst(), skipped.GetLast(), ids.Last+1)
		}
		ranges, nextID = append(ranges, &VolumeRange{First: skipped.First, Last: skipped.Last, IsLost: true, HasNoParts: true}), skipped.Last+1
	}
	for id, entry := range t.volumes.all() {
		if volume := entry.ordered.Load(); volume != nil && volume.IsBeingRestored() {
			return fmt.Errorf("%w: volume %d is not complete", ErrConflict, id)
		}
	}
	ranges[len(ranges)-1].RestoreId = ids.RestoreId
	t.unknownVolumes.Store(new(append(ranges, t.listUnknownVolumes()[1:]...)))
	previous, source := t.importSettings.Load(), request.ImportSettings
	// As after a waiver, the deletes since a cutover must be repeated before the loss of its map undoes it.
	hasLostMap := t.version.Get() >= version.Cluster5 && len(t.listLostMaps()) > 0
	t.importSettings.Store(&protocol.ImportSettings{
		Revision: previous.Revision + 1, FirstReserved: previous.FirstReserved, EndReserved: previous.EndReserved, ExcludedBounds: previous.ExcludedBounds, OldMasters: source.GetOldMasters(),
		IsFinished: source.GetIsFinished(), IsSuspended: previous.IsSuspended || source.GetIsSuspended() || hasLostMap, SuspendsCutovers: source.GetSuspendsCutovers(),
	})
	return nil
}
