package cli

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestDownloadsDoNotOverfillASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, link := newTransferLimiter(), make(chan struct{}, 1)
		var downloads sync.WaitGroup
		for range parallelDownloadCount {
			downloads.Go(func() {
				assert.NoError(t, limiter.run(func() error {
					startTime := time.Now()
					link <- struct{}{}
					time.Sleep(240 * time.Millisecond)
					<-link
					assert.Less(t, time.Since(startTime), 2*transferLatency)
					return nil
				}))
			})
		}
		downloads.Wait()
	})
}

func TestTinyFilesDoNotRaiseTheLimitOfStreams(t *testing.T) {
	limiter := newTransferLimiter()
	for range parallelDownloadCount {
		assert.NoError(t, limiter.limitIfStreamed(2000, func() error { return nil }))
	}
	assert.Equal(t, minTransferCount, limiter.limit)
}
