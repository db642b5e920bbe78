package maintenance

import (
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/disk/diskguard"
)

// countSteps runs background work for a minute, on a disk that has gap between its syncs.
func countSteps(t *testing.T, syncDuration, gap time.Duration) (stepCount, collisionCount int) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMemory(1)
		guard := diskguard.New(memory, "/")
		file, err := guard.OpenFile("/file", os.O_CREATE)
		require.NoError(t, err)
		memory.SetHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationSync {
				time.Sleep(syncDuration)
			}
			return nil
		})
		var foreground sync.WaitGroup
		t.Cleanup(foreground.Wait)
		foreground.Go(func() {
			for async.Sleep(t.Context(), gap) && assert.NoError(t, file.Sync()) {
			}
		})
		throttle := newDiskThrottle(guard, 10<<20)
		for start := time.Now(); time.Since(start) < time.Minute; stepCount++ {
			require.NoError(t, throttle.wait(t.Context(), 1<<20))
			collisionCount += guard.GetStats().CallsInFlight
		}
	})
	return stepCount, collisionCount
}

func TestStepsStartInIdleTime(t *testing.T) {
	stepCount, collisionCount := countSteps(t, 70*time.Millisecond, 61*time.Millisecond+time.Microsecond)
	require.Greater(t, stepCount, 400)
	require.Zero(t, collisionCount)
}

func TestDiskThatIsNeverIdleDoesNotStarveTheSteps(t *testing.T) {
	stepCount, _ := countSteps(t, 70*time.Millisecond, time.Microsecond)
	require.InDelta(t, 600/maxSlowdown, stepCount, 15)
}

func TestFastDiskThatIsNeverIdleKeepsTheFullRate(t *testing.T) {
	stepCount, _ := countSteps(t, 250*time.Microsecond, time.Microsecond)
	require.InDelta(t, 600, stepCount, 15)
}
