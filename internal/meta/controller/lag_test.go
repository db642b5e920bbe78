package controller

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

const uploadPeriod = 100 * time.Millisecond

// lagFixture runs the sampling of one controller. The replicas keep reporting that they lack nothing.
type lagFixture struct {
	*simulation
	isCutOff atomic.Bool
}

func runLagFixture(t *testing.T, test func(*testing.T, *lagFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &lagFixture{simulation: newSimulation(t, 3)}
		f.runFor(time.Second)
		ctx, cancel := context.WithCancel(t.Context())
		var sampling sync.WaitGroup
		defer sampling.Wait()
		defer cancel()
		sampling.Go(func() {
			f.controllers[0].lag.run(ctx, func(context.Context) error {
				if f.isCutOff.Load() {
					return replog.ErrUnavailable
				}
				return nil
			})
		})
		synctest.Wait()
		test(t, f)
	})
}

// commit saves a file that only the given two replicas of volume hold.
func (f *lagFixture) commit(volume, firstHolder, secondHolder uint32) (key uint32) {
	key = f.Grant(volume, 1)
	f.commitKey(volume, key, firstHolder, secondHolder)
	return key
}

func (f *lagFixture) commitKey(volume, key, firstHolder, secondHolder uint32) {
	command := new(metadata.CommitFiles)
	command.Add(volume, key, firstHolder, secondHolder)
	f.Apply(command)
}

func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func TestUploadsInFlightNeverDegradeTheStatus(t *testing.T) {
	const reportDelay = maxInFlightAge - lagSamplePeriod - uploadPeriod
	runLagFixture(t, func(t *testing.T, f *lagFixture) {
		advanceTime(maxInFlightAge)
		// The volume is newer than the samples, and is then drained and sealed under load.
		volume := f.CreateVolume(diskSize/16, 1, 2, 3)
		const fileCount = 150
		f.Grant(volume, fileCount)
		for step := range 200 {
			if key := uint32(step); key < fileCount {
				f.commitKey(volume, key, 1+key%3, 1+(key+1)%3)
			}
			if key := uint32(step - int(reportDelay/uploadPeriod)); key < fileCount {
				f.Hold(volume, 1+(key+2)%3, key)
			}
			switch step {
			case 10:
				f.ReportSize(volume, 0, 0) // The first heartbeats.
			case 100:
				f.Change(volume, metadata.VolumeChange_DRAIN, 0)
			case fileCount - 1:
				f.Seal(volume)
			}
			advanceTime(uploadPeriod)
			require.Zero(t, f.getStatus().DegradedVolumeCount, "step %d", step)
		}
	})
}

func TestUploadsInFlightDoNotDegradeTheStatusAfterAStart(t *testing.T) {
	runLagFixture(t, func(t *testing.T, f *lagFixture) {
		f.commit(1, 1, 2)
		require.Zero(t, f.getStatus().DegradedVolumeCount)
	})
}

func TestMissedFileDegradesTheStatusWithinThreeSeconds(t *testing.T) {
	runLagFixture(t, func(t *testing.T, f *lagFixture) {
		for range lagSamplePeriod / uploadPeriod {
			key := f.commit(1, 1, 2)
			advanceTime(maxInFlightAge + time.Nanosecond)
			require.Equal(t, [4]uint64{2: 1}, f.listCopyCounts())
			require.EqualValues(t, 1, f.getStatus().MissingCopyCount)
			f.Hold(1, 3, key)
			require.Zero(t, f.getStatus().DegradedVolumeCount)
			advanceTime(uploadPeriod)
		}
	})
}

func TestFilesThatANodeAppliesLateAreNotInFlight(t *testing.T) {
	runLagFixture(t, func(t *testing.T, f *lagFixture) {
		f.isCutOff.Store(true)
		advanceTime(time.Minute)
		f.commit(1, 1, 2) // The other nodes may have committed it a minute ago.
		f.isCutOff.Store(false)
		require.Equal(t, [4]uint64{2: 1}, f.listCopyCounts())
		advanceTime(time.Second)
		require.Equal(t, [4]uint64{2: 1}, f.listCopyCounts())
	})
}

func TestStatusCountsTheCopiesOfEachFile(t *testing.T) {
	runLagFixture(t, func(t *testing.T, f *lagFixture) {
		f.commit(1, 1, 2)
		f.commit(1, 2, 3)
		f.commit(1, 3, 1)
		advanceTime(time.Minute)
		require.Equal(t, [4]uint64{2: 1}, f.listCopyCounts(), "no replica is complete, and every file has two copies")
		f.unreachable[1] = true
		require.Equal(t, [4]uint64{1: 1}, f.listCopyCounts())
		f.unreachable[2] = true
		require.Equal(t, [4]uint64{0: 1}, f.listCopyCounts())
	})
}

func TestMissedFilesAreCountedWithoutTheUploadsInFlight(t *testing.T) {
	runLagFixture(t, func(t *testing.T, f *lagFixture) {
		missed := []uint32{f.commit(1, 1, 2), f.commit(1, 1, 2)}
		for range 2 * maxInFlightAge / uploadPeriod {
			key := f.commit(1, 1, 2)
			advanceTime(uploadPeriod)
			f.Hold(1, 3, key)
		}
		f.commit(1, 1, 2)
		require.Equal(t, [4]uint64{2: 1}, f.listCopyCounts())
		require.EqualValues(t, len(missed), f.getStatus().MissingCopyCount)
		f.Hold(1, 3, missed...)
		require.Zero(t, f.getStatus().DegradedVolumeCount)
	})
}
