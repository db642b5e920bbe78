package capture

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/base/async"
)

// checkProgressInterval keeps the other hosts of a shared backup within their PeerTimeout.
const checkProgressInterval = 10 * time.Second

const missingObjectsOutcome = `lack intact objects of earlier runs, so the backup is not complete; 0 stands for the name index; ` +
	`if a mount has hidden them, or a copy of data/ was partial, copy them; otherwise run "smalti backup verify", and pass the volumes that it names to --repair`

// checkObjects precedes the commit of manifest. It fails unless the target has every object that manifest needs.
func (b *backup) checkObjects(ctx context.Context, manifest *repository.Manifest) error {
	return runWithBackground(ctx, []func(context.Context) error{b.writeEmptyProgress}, func(ctx context.Context) error {
		var failures clusterclient.VolumeFailures
		keptErr := b.repository.CheckKeptObjects(ctx, manifest, b.previous, func(volume uint32, cause error) error {
			// No run can copy a replaced index or an unavailable volume again. It then reports an ErasureRefusal or an Omission.
			mayBeUnrepairable := volume == 0 && manifest.ErasureRefusal != "" || manifest.Omission != ""
			if mayBeUnrepairable && slices.Contains(b.RepairedVolumes, volume) || failures.Add(volume, cause) < maxFailedVolumeCount {
				return nil
			}
			return failures.Join("and possibly others " + missingObjectsOutcome)
		})
		// The error of an unmounted directory takes precedence, since --repair is no remedy for it.
		return cmp.Or(b.repository.CheckNewObjects(ctx, manifest, b.previous, b.RepairedVolumes), keptErr, failures.Join(missingObjectsOutcome))
	})
}

// writeEmptyProgress shows the other hosts that this one works, until ctx ends.
func (b *backup) writeEmptyProgress(ctx context.Context) error {
	for async.Sleep(ctx, checkProgressInterval) {
		if err := b.repository.WriteProgress(ctx, b.generation, new(repository.Progress)); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}
