package diskset

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

func TestReopenWaitsForAnOnlyDiskThatTheEarlierSetStillLocks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		paths, options := []string{firstPath}, storage.Options{FS: f, Logger: slog.New(slog.DiscardHandler)}
		_, err := Open(paths, options, nil)
		require.ErrorIs(t, err, vfs.ErrLocked)

		earlier := f.set
		f.set, err = Reopen(paths, options, nil)
		require.NoError(t, err)
		require.NoError(t, f.set.Initialize(t.Context(), func(context.Context, []uint64) ([]*protocol.DiskStatus, error) { return nil, nil }))
		f.requireHealth(failed)

		require.NoError(t, earlier.Close())
		time.Sleep(2 * minRetryDelay)
		f.requireHealth(healthy)
	})
}
