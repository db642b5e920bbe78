package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

type recordingOwner struct {
	IDOwner
	released chan fileid.ID
}

func (o recordingOwner) ReleaseFiles(ids ...fileid.ID) {
	for _, id := range ids {
		o.released <- id
	}
}

func TestPrefetchedIDIsNeitherUsedNorReleasedBeforeItsClaimEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		owner, claim := recordingOwner{released: make(chan fileid.ID, 3)}, &pendingClaim{done: make(chan struct{})}
		ids := &claimedIDs{ClaimingUploader: new(Client).NewClaimingUploader(owner)}
		for volume := range uint32(3) {
			ids.prefetcher.add([]target{{id: fileid.ID{Volume: volume}, destination: &destination{assignedAt: time.Now(), claim: claim}}})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := ids.assignAhead(ctx)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		ids.discardVolume(1)
		synctest.Wait()
		require.Empty(t, owner.released)

		close(claim.done)
		require.ElementsMatch(t, []fileid.ID{{Volume: 0}, {Volume: 1}}, []fileid.ID{<-owner.released, <-owner.released})
		_, err = ids.assignAhead(t.Context())
		require.NoError(t, err)
		require.Equal(t, []fileid.ID{{Volume: 2}}, ids.taken)
	})
}

func TestLimitOfDeletesCountsTheirKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestTime, duration = 50 * time.Millisecond, 30 * time.Second
		var (
			uploader     = new(Client).NewClaimingUploader(nil)
			server       = queueingServer{serviceTime: requestTime}
			callers      sync.WaitGroup
			successCount atomic.Int64
		)
		endTime := time.Now().Add(duration)
		for range 100 {
			callers.Go(func() {
				for startTime := time.Now(); startTime.Before(endTime); startTime = time.Now() {
					err := uploader.RunLimitedDelete(t.Context(), 1000, func(func() func()) error { return server.call(t.Context()) })
					if err == nil {
						successCount.Add(1)
					}
					if time.Until(endTime) < duration/2 {
						assert.Less(t, time.Since(startTime), 2*time.Second, "error %v", err)
					}
				}
			})
		}
		callers.Wait()
		require.GreaterOrEqual(t, successCount.Load(), int64(duration/requestTime))
		require.Zero(t, uploader.bulkDeleteLimiter.runningCount.Load())
	})
}

func TestBulkDeleteDelaysOnlyBulkDeletesAndNotWhileItWaitsForItsClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const phaseDuration = 5 * time.Second
		uploader := new(Client).NewClaimingUploader(nil)
		deleteKeys := func(keyCount int) error {
			return uploader.RunLimitedDelete(t.Context(), keyCount, func(func() func()) error { return nil })
		}
		for range 20 { // The initial limits decay.
			require.NoError(t, deleteKeys(1))
			require.NoError(t, deleteKeys(2))
			time.Sleep(targetLatency)
		}
		var caller sync.WaitGroup
		defer caller.Wait()
		caller.Go(func() {
			assert.NoError(t, uploader.RunLimitedDelete(t.Context(), 1000, func(beginWait func() func()) error {
				endWait := beginWait()
				time.Sleep(phaseDuration)
				endWait()
				beginWait()() // A wait shorter than stallDelay releases nothing.
				time.Sleep(phaseDuration)
				return nil
			}))
		})
		synctest.Wait()
		require.NoError(t, deleteKeys(2), "while the first call waits for its client")

		time.Sleep(phaseDuration)
		require.ErrorIs(t, deleteKeys(2), errOverloaded, "while the first call waits for the owner")
		require.NoError(t, deleteKeys(1))

		caller.Wait()
		require.Zero(t, uploader.bulkDeleteLimiter.runningCount.Load())
	})
}
