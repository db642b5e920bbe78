package cli

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/timeouts"
)

// errFileUnavailable accompanies a client.ErrUnavailable that other files need not share.
var errFileUnavailable = errors.New("skipped")

// outageTracker lets a batch continue past the files of unavailable volumes.
type outageTracker struct {
	store *client.Client
	// failedVolumes has, as keys, the volumes whose last file was unavailable.
	failedVolumes sync.Map
}

// processFile calls process, which reads or deletes id. In a volume that has just failed, it waits
// only for timeouts.Promised, and not for the client's retry timeout.
func (t *outageTracker) processFile(ctx context.Context, id fileid.ID, process func() error) (err error) {
	if _, hasFailed := t.failedVolumes.Load(id.Volume); hasFailed {
		statCtx, cancel := context.WithTimeout(ctx, timeouts.Promised)
		_, err = t.store.Stat(statCtx, id.String())
		cancel()
	}
	if !errors.Is(err, client.ErrUnavailable) {
		t.failedVolumes.Delete(id.Volume)
		if err = process(); !errors.Is(err, client.ErrUnavailable) {
			return err
		}
	}
	// A majority of the metadata nodes answers that volume 0 does not exist.
	if _, lookupErr := t.store.LookupVolume(ctx, 0); errors.Is(lookupErr, client.ErrUnavailable) {
		return err
	}
	t.failedVolumes.Store(id.Volume, true)
	return fmt.Errorf("%w: %w", errFileUnavailable, err)
}
