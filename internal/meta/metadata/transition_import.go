package metadata

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

const (
	// MaxFirstVolumeID leaves half of the volume ids unreserved.
	MaxFirstVolumeID = math.MaxInt32
	// MaxRecordedDeleteCount bounds ImportState.DeletedKeys, which every change of an import volume sends to its servers.
	// From cluster version 3 on, a list of this length is archived, and may reach twice that meanwhile.
	MaxRecordedDeleteCount = 4096
)

// ErrTooManyRecordedDeletes reports that ImportState.DeletedKeys is full.
var ErrTooManyRecordedDeletes = errors.New("the list of recorded deletes is full, and no archive can be placed")

// ImportResult is the result of ChangeImport.
type ImportResult struct {
	State    *protocol.ImportState
	LastPart uint32
	// Batch is the id of the keys that were granted.
	Batch fileid.ID
	Err   error
}

// reserveVolumeIDs reserves the unused ids just below end, and raises the id of the next volume to end.
func (c *contents) reserveVolumeIDs(settings *protocol.ImportSettings, end uint32) {
	settings.FirstReserved, settings.EndReserved = c.findFirstReservableID(end), end
	// A reader that saw only the counter would take the reserved ids for dropped ones.
	c.importSettings.Store(settings)
	c.nextVolume.Store(max(end, c.nextVolume.Load()))
}

func (t transition) configureImports(command *ConfigureImports) error {
	if t.version.Get() < version.Cluster2 {
		return newInvalidError("imports need cluster version %d", version.Cluster2)
	}
	request, previous := command.GetRequest(), t.importSettings.Load()
	if err := cmp.Or(t.checkNotRestoring(), t.checkCeiling(request.GetEndReserved())); err != nil {
		return err
	}
	phase, err := importphase.GetPhase(previous).ApplyRequest(request)
	if err != nil {
		return newInvalidError("%v", err)
	} else if previous.GetIsSuspended() && !phase.IsSuspended() && t.hasUndeclaredRebuild() {
		return newInvalidError(`a disk that the rebuild lacked could still return with another history of the import: first run "smalti admin recover --declare-loss"`)
	}
	settings := &protocol.ImportSettings{
		Revision: max(previous.GetRevision(), command.GetBaseRevision()) + 1, FirstReserved: previous.GetFirstReserved(), EndReserved: previous.GetEndReserved(),
		ExcludedBounds: previous.GetExcludedBounds(), OldMasters: previous.GetOldMasters(), IsFinished: phase.IsFinished(), IsSuspended: phase.IsSuspended() && t.version.Get() >= version.Cluster4,
	}
	settings.SuspendsCutovers = settings.IsSuspended && (previous.GetSuspendsCutovers() || request.SuspendsCutovers)
	if request.SetsOldMasters {
		settings.OldMasters = request.OldMasters
	}
	switch end := request.GetEndReserved(); {
	case request.EndReserved == nil || previous.GetEndReserved() != 0 && end == previous.EndReserved:
		if previous.GetIsSuspended() && !settings.IsSuspended {
			for _, source := range t.listLostMaps() {
				t.discardMap(t.getImport(source))
			}
		}
		t.importSettings.Store(settings)
	case previous.GetEndReserved() != 0:
		return newInvalidError("the ids from %d to %d are already reserved, and a cluster has one such range", previous.FirstReserved, previous.EndReserved-1)
	case end <= t.findFirstReservableID(end) || end > MaxFirstVolumeID:
		return newInvalidError("the first volume id is %d, expected above the next volume's %d and up to %d", end, t.nextVolume.Load(), MaxFirstVolumeID)
	default:
		t.reserveVolumeIDs(settings, end)
	}
	// A new epoch carries the settings to the catalogs of nearly all disks, from which a recovery reads them.
	for _, volume := range t.resolveVolumes(t.writable) {
		t.publishVolume(volume, volume.cloneNextEpoch())
	}
	return nil
}

func (t transition) changeImport(command *ChangeImport) ImportResult {
	request := command.GetRequest()
	if !t.importSettings.Load().IsReserved(request.GetSource()) {
		return ImportResult{Err: newInvalidError("volume id %d is not reserved for imports", request.GetSource())}
	}
	switch phase := importphase.GetPhase(t.importSettings.Load()); request.Action {
	case protocol.ChangeImportRequest_RECORD_DELETE:
		if phase.IsFinished() && !request.RestoresRecord && !request.BypassesMap {
			return ImportResult{} // No pass can bring the file.
		}
	case protocol.ChangeImportRequest_CLOSE, protocol.ChangeImportRequest_RESTORE:
	default:
		if err := cmp.Or(t.checkNotRestoring(), phase.CheckImporter()); err != nil {
			return ImportResult{Err: err}
		}
	}
	previous, parts := t.getImport(request.Source)
	archives, canArchive := t.getDeleteArchives(request.Source), t.version.Get() >= version.Cluster3
	state, err := applyImportAction(previous, request)
	if err == nil && request.Action == protocol.ChangeImportRequest_RECORD_DELETE {
		err = recordDelete(state, request, archives, canArchive)
	}
	if errors.Is(err, ErrTooManyRecordedDeletes) && canArchive && command.NewPart != nil {
		// A recovery unites the lists of several logs, which may exceed the limit.
		t.archiveDeletes(state, command.NewPart)
		err = recordDelete(state, request, archives, canArchive)
	}
	if err != nil {
		return ImportResult{Err: err}
	}
	t.classifyImport(state, request)
	// A recovery may have found an archive that is newer than the state.
	state.ArchiveCount = max(state.ArchiveCount, uint32(len(archives)))
	if canArchive && command.NewPart != nil && len(state.DeletedKeys) > max(len(previous.GetDeletedKeys()), MaxRecordedDeleteCount) {
		t.archiveDeletes(state, command.NewPart)
	}
	result := ImportResult{State: state}
	if len(parts) > 0 {
		result.LastPart = parts[len(parts)-1].ID
	}
	if len(parts) == 0 || request.Action == protocol.ChangeImportRequest_ADD_PART && request.Part >= result.LastPart {
		// From version 5 on, no check of the class decides whether the id is used: its name may be corrupt on some nodes only.
		if command.NewPart != nil && t.version.Get() < version.Cluster5 {
			command.NewPart.Class = state.Class
		}
		if result.Err = t.createVolume(command.NewPart, state); result.Err != nil {
			return result
		}
		result.LastPart = t.nextVolume.Load() - 1
	}
	t.storeImportState(parts, state)
	if request.Action == protocol.ChangeImportRequest_GRANT_KEYS {
		result.Batch, result.Err = t.grantPartKeys(request.Source, request.Part, request.ExpiresAtUnix)
	}
	return result
}

func (t transition) storeImportState(parts []*Volume, state *protocol.ImportState) {
	for _, part := range parts {
		updated := part.cloneNextEpoch()
		updated.Class = collection.DecodeClass(state.Class)
		if updated.Import = state; state.Revision != part.Import.Revision {
			t.publishVolume(part, updated)
		} else {
			// A renewal concerns no volume server, and must not fail the scheduler's compare-and-swap.
			updated.Epoch = part.Epoch
			t.storeVolume(part.ID, updated)
		}
	}
}

// applyImportAction returns the state after request, without the delete that it may record. previous may be nil.
func applyImportAction(previous *protocol.ImportState, request *protocol.ChangeImportRequest) (*protocol.ImportState, error) {
	state := previous.CloneWithoutDeletes()
	state.Source, state.Revision, state.DeletedKeys, state.DeletedCookies = request.Source, state.Revision+1, previous.GetDeletedKeys(), previous.GetDeletedCookies()
	switch action := request.Action; {
	case action == protocol.ChangeImportRequest_RECORD_DELETE:
	case action == protocol.ChangeImportRequest_RESTORE:
		restoreImportState(state, request)
	case action == protocol.ChangeImportRequest_OPEN && state.Session == request.PreviousSession:
		state.Session, state.Owner = request.Session, request.Owner
	case request.Session == 0 || state.Session != request.Session:
		return nil, fmt.Errorf("%w: another importer has opened volume %d", ErrConflict, request.Source)
	case action == protocol.ChangeImportRequest_CLOSE:
		state.Session, state.Owner = 0, ""
	case action == protocol.ChangeImportRequest_PUBLISH && request.MapVersion == state.MapVersion+1:
		state.MapFile, state.MapVersion = request.MapFile, request.MapVersion
		state.IsSwitched = state.IsSwitched || request.Switches
	case action == protocol.ChangeImportRequest_PUBLISH && request.MapFile != state.MapFile:
		return nil, fmt.Errorf("%w: volume %d has map version %d", ErrConflict, request.Source, state.MapVersion)
	default:
		state.Revision, state.RenewalCount = previous.Revision, state.RenewalCount+1
	}
	return state, nil
}

// restoreImportState applies a command of release 0.3.0. It ends the lease if it changes the map.
func restoreImportState(state *protocol.ImportState, request *protocol.ChangeImportRequest) {
	state.ArchiveCount = max(state.ArchiveCount, request.ArchiveCount)
	if state.AcceptsRestoredMap(request) {
		state.MapFile, state.MapVersion, state.IsSwitched = request.MapFile, request.MapVersion, request.Switches
		state.Session, state.Owner = 0, ""
	}
}

// recordDelete appends to slices that it shares with earlier states, which never read beyond their lengths.
func recordDelete(state *protocol.ImportState, request *protocol.ChangeImportRequest, archives DeleteArchives, canArchive bool) error {
	switch {
	// A read that has the map does not wait for later records.
	case state.IsSwitched && !request.BypassesMap && (!request.Switches || request.MapVersion != state.MapVersion):
		return fmt.Errorf("%w: volume %d is switched, with map version %d", ErrConflict, state.Source, state.MapVersion)
	case state.HasDeleted(request.NeedleKey, request.Cookie) || archives.HasDeleted(request.NeedleKey, request.Cookie):
		state.Revision--
	case len(state.DeletedKeys) >= 2*MaxRecordedDeleteCount || len(state.DeletedKeys) >= MaxRecordedDeleteCount && !canArchive:
		return ErrTooManyRecordedDeletes
	default:
		state.DeletedKeys, state.DeletedCookies = append(state.DeletedKeys, request.NeedleKey), append(state.DeletedCookies, request.Cookie)
	}
	return nil
}

func (t transition) grantPartKeys(source, id uint32, expiresAtUnix int64) (fileid.ID, error) {
	previous, _, err := t.lookUpVolume(id)
	if err != nil || previous.Import.GetSource() != source || !previous.TakesImportedFiles() || previous.NextKey > fileid.KeyLimit-fileid.MaxBatchCount ||
		len(previous.ExpiryMarks) >= maxImportMarkCount {
		return fileid.ID{}, ErrVolumeSealed
	}
	part := *previous
	part.NextKey += fileid.MaxBatchCount
	if expiresAtUnix == 0 {
		t.storeVolume(id, &part)
	} else {
		part.Epoch, part.ExpiryMarks = part.Epoch+1, part.ExpiryMarks.AddRange(previous.NextKey, part.NextKey, expiresAtUnix)
		t.publishVolume(previous, &part)
	}
	return fileid.NewSigner(id, part.Secret[:]).Sign(previous.NextKey, fileid.MaxBatchCount), nil
}

// changesImportLookups reports whether an action changes which cluster serves a file, or how.
func changesImportLookups(action protocol.ChangeImportRequest_Action) bool {
	return action != protocol.ChangeImportRequest_RENEW && action != protocol.ChangeImportRequest_GRANT_KEYS
}
