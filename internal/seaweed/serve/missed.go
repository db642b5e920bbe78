package serve

import (
	"context"
	"errors"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

var errCutoverMissed = errors.New(`the metadata lacks its cutover, and the deletes that followed it; rebuild again with "smalti admin recover"`)

// SettleMissedState handles a state that release 0.3.0 kept because a rebuild had missed it. It repeats the recorded
// deletes. It fails as long as the state is the only evidence of a cutover.
func (s *Service) SettleMissedState(ctx context.Context, missed *protocol.ImportState) error {
	cutoverErr := s.checkMissedCutover(ctx, missed)
	needles := make([]fileid.Needle, len(missed.DeletedKeys))
	for index, key := range missed.DeletedKeys {
		needles[index] = fileid.Needle{Volume: missed.Source, Key: key, Cookie: missed.DeletedCookies[index]}
	}
	return errors.Join(cutoverErr, s.deleteNeedles(ctx, needles))
}

// checkMissedCutover suspends the import, and fails, unless the metadata has a cutover.
// It does not repeat the tombstones of missed, since they may be an importer's. If they are for another map, the operator has to.
func (s *Service) checkMissedCutover(ctx context.Context, missed *protocol.ImportState) error {
	if !missed.IsSwitched && !missed.HasOnlyTombstones() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
	defer cancel()
	switch _, current, err := s.lookUpVolume(ctx, fileid.Needle{Volume: missed.Source}, 0); {
	case err == nil && missed.HasUntranslatedTombstones(current.State):
		return s.metadata.SuspendImport(ctx, true)
	case err != nil || current.State.GetIsSwitched():
		return err
	case current.Settings.GetIsSuspended():
		return errCutoverMissed
	default:
		return errors.Join(errCutoverMissed, s.metadata.SuspendImport(ctx, false))
	}
}
