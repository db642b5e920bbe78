package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// errFileUnavailable accompanies a client.ErrUnavailable that other files need not share.
var errFileUnavailable = errors.New("skipped")

// failedVolumeThreshold is the count of unavailable files in a row that shows a fault of their volume.
const failedVolumeThreshold = 64

// outageTracker lets a batch continue past the files of unavailable volumes.
type outageTracker struct {
	store *client.Client
	// failureCounts maps a volume id to the *atomic.Int64 count of its unavailable files since the last other one.
	failureCounts sync.Map
}

// isRecordedDelete reports whether err is that of a delete which has taken effect, and is not yet on two replicas.
func isRecordedDelete(err error) bool {
	return err != nil && strings.Contains(err.Error(), protocol.RecordedMarker)
}

// processFile calls process, which reads or deletes id. In a volume that has just failed, it waits
// only for timeouts.Promised, and not for the client's retry timeout.
func (t *outageTracker) processFile(ctx context.Context, id fileid.ID, process func() error) (err error) {
	if count, found := t.failureCounts.Load(id.Volume); found && count.(*atomic.Int64).Load() >= failedVolumeThreshold {
		statCtx, cancel := context.WithTimeout(ctx, timeouts.Promised)
		_, err = t.store.Stat(statCtx, id.String())
		cancel()
	}
	if !errors.Is(err, client.ErrUnavailable) {
		if err = process(); !errors.Is(err, client.ErrUnavailable) {
			t.failureCounts.Delete(id.Volume)
			return err
		}
		// The delete has taken effect, as the next ones will, although the reads of its volume may get 503.
		if isRecordedDelete(err) {
			t.failureCounts.Delete(id.Volume)
			return fmt.Errorf("%w: %w", errFileUnavailable, err)
		}
	}
	// A majority of the metadata nodes answers that volume 0 does not exist.
	if _, lookupErr := t.store.LookupVolume(ctx, 0); errors.Is(lookupErr, client.ErrUnavailable) {
		return err
	}
	count, _ := t.failureCounts.LoadOrStore(id.Volume, new(atomic.Int64))
	count.(*atomic.Int64).Add(1)
	return fmt.Errorf("%w: %w", errFileUnavailable, err)
}
