package serve

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// SettleMissedState handles a state that release 0.3.0 kept because a rebuild had missed it. It repeats the recorded
// deletes. If a cutover was missed, so were the tombstones that followed it, and it suspends the import.
func (s *Service) SettleMissedState(ctx context.Context, missed *protocol.ImportState) error {
	// A state with only tombstones has no MapVersion.
	if missed.IsSwitched || missed.MapFile != 0 && missed.MapVersion == 0 {
		_, current, err := s.lookUpVolume(ctx, fileid.Needle{Volume: missed.Source}, 0)
		if err == nil && !current.State.GetIsSwitched() && !current.Settings.GetIsSuspended() {
			ctx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
			defer cancel()
			err = s.metadata.SuspendImport(ctx)
		}
		if err != nil {
			return err
		}
	}
	needles := make([]fileid.Needle, len(missed.DeletedKeys))
	for index, key := range missed.DeletedKeys {
		needles[index] = fileid.Needle{Volume: missed.Source, Key: key, Cookie: missed.DeletedCookies[index]}
	}
	return s.deleteNeedles(ctx, needles)
}
