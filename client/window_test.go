package client

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestUploadsDoNotOverfillASlowLink(t *testing.T) {
	const size, count = 400_000, 1000
	for _, transmissionTime := range []time.Duration{160 * time.Millisecond, 100 * time.Microsecond} {
		synctest.Test(t, func(t *testing.T) {
			store, link := &Client{core: &core{config: Config{RetryTimeout: DefaultRetryTimeout}}}, make(chan struct{}, 1)
			var uploads sync.WaitGroup
			startTime := time.Now()
			for range count {
				uploads.Go(func() {
					assert.NoError(t, store.limitUpload(t.Context(), &source{size: size}, func() error {
						sendTime := time.Now()
						link <- struct{}{}
						time.Sleep(transmissionTime)
						<-link
						time.Sleep(10 * time.Millisecond)
						assert.Less(t, time.Since(sendTime), 2*windowLatency)
						return nil
					}))
				})
			}
			uploads.Wait()
			require.Less(t, time.Since(startTime), count*transmissionTime+100*time.Millisecond, "the link was idle")
		})
	}
}

func TestWindowKeepsItsThroughputInAnOverload(t *testing.T) {
	const size, count, transmissionTime, callerTimeout = 100_000, 6000, 20 * time.Millisecond, 5 * time.Second
	synctest.Test(t, func(t *testing.T) {
		window, link := sendWindow{hasFixedTimeout: true}, make(chan struct{}, 1)
		var uploads sync.WaitGroup
		var confirmedCount atomic.Int64
		for range count {
			uploads.Go(func() {
				startTime := time.Now()
				err := window.run(t.Context(), size, time.Second, func() error {
					link <- struct{}{}
					time.Sleep(transmissionTime)
					<-link
					return nil
				})
				if err == nil && time.Since(startTime) < callerTimeout {
					confirmedCount.Add(1)
				}
			})
			time.Sleep(transmissionTime / 2)
		}
		uploads.Wait()
		require.GreaterOrEqual(t, confirmedCount.Load(), int64(count/2))
	})
}

func TestPhotosDoNotFillTheWindowOfSmallUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &Client{core: &core{config: Config{RetryTimeout: time.Minute, QueueTimeout: time.Second}}}
		var photos sync.WaitGroup
		defer photos.Wait()
		for range minWindowCount {
			photos.Go(func() {
				assert.NoError(t, store.limitUpload(t.Context(), &source{size: 6 << 20}, func() error {
					time.Sleep(4 * time.Second)
					return nil
				}))
			})
		}
		synctest.Wait()
		require.NoError(t, store.limitUpload(t.Context(), &source{size: 20_000}, func() error { return nil }))
	})
}

// uploadPhotos returns how many of 40 concurrent uploads succeed, if each attempt takes duration and returns result.
func uploadPhotos(t *testing.T, duration time.Duration, result error) int64 {
	store := &Client{core: &core{config: Config{RetryTimeout: DefaultRetryTimeout}}}
	var uploads sync.WaitGroup
	var savedCount atomic.Int64
	for range 40 {
		uploads.Go(func() {
			if store.limitUpload(t.Context(), &source{size: 6_000_000}, func() error { time.Sleep(duration); return result }) == nil {
				savedCount.Add(1)
			}
		})
		time.Sleep(time.Millisecond)
	}
	uploads.Wait()
	return savedCount.Load()
}

func TestPhotosWaitForUploadsThatOutlastTheRetryTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { require.EqualValues(t, 40, uploadPhotos(t, 2*DefaultRetryTimeout, nil)) })
}

func TestPhotosDoNotWaitForASeriesOfFailedUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const attemptDuration = 4 * time.Second
		startTime := time.Now()
		require.Zero(t, uploadPhotos(t, attemptDuration, errSilentServer))
		require.Less(t, time.Since(startTime), DefaultRetryTimeout+attemptDuration)
	})
}

func TestFixedTimeoutAdmitsAShortBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window, link := sendWindow{hasFixedTimeout: true}, make(chan struct{}, 1)
		var uploads sync.WaitGroup
		var failedCount atomic.Int64
		for range 250 {
			uploads.Go(func() {
				if window.run(t.Context(), 200_000, 700*time.Millisecond, func() error {
					link <- struct{}{}
					time.Sleep(8 * time.Millisecond)
					<-link
					return nil
				}) != nil {
					failedCount.Add(1)
				}
			})
		}
		uploads.Wait()
		require.Zero(t, failedCount.Load())
	})
}
