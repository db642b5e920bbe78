package indexclient

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// pausedTransport answers no query before resumeTime.
type pausedTransport struct {
	Transport
	resumeTime time.Time
}

func (p pausedTransport) RunQuery(ctx context.Context, _ *schema.Query) (*schema.QueryResult, error) {
	select {
	case <-time.After(time.Until(p.resumeTime)):
		return &schema.QueryResult{}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestCallsOfAFailingIndexLeaveMemoryForOtherRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestBytes, requestInterval = 512 << 10, 20 * time.Millisecond
		resumeTime, budget := time.Now().Add(15*time.Second), bufferpool.NewBudget(64<<20)
		client := New(pausedTransport{resumeTime: resumeTime})
		client.WatchMemory(budget)
		var requests sync.WaitGroup
		for range 20 * time.Second / requestInterval {
			require.NoError(t, budget.Reserve(requestBytes, bufferpool.ShareStream))
			requests.Go(func() {
				defer budget.Unreserve(requestBytes)
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				isAfterOutage := time.Now().After(resumeTime)
				if _, err := client.RunQuery(ctx, &schema.Query{}); isAfterOutage {
					assert.NoError(t, err)
				}
			})
			time.Sleep(requestInterval)
		}
		requests.Wait()
	})
}

func TestCallsWaitForAFailingIndexWhileMemoryIsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := New(pausedTransport{resumeTime: time.Now().Add(5 * time.Second)})
		client.WatchMemory(bufferpool.NewBudget(1 << 20))
		var requests sync.WaitGroup
		for range 100 {
			requests.Go(func() {
				_, err := client.RunQuery(t.Context(), &schema.Query{})
				assert.NoError(t, err)
			})
			time.Sleep(100 * time.Millisecond)
		}
		requests.Wait()
	})
}
