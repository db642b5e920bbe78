package rpc

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/net/dial"
)

// answerCalls gives client a connection on which all pending calls succeed once in each interval.
func answerCalls(ctx context.Context, client *Client, interval time.Duration) {
	answerCallsAfter(ctx, client, 0, interval)
}

func answerCallsAfter(ctx context.Context, client *Client, initialDelay, interval time.Duration) {
	connection := newConnection(client.pool.dialer.Load())
	client.connection.Store(connection)
	go func() {
		for delay := initialDelay + interval; async.Sleep(ctx, delay); delay = interval {
			connection.mutex.Lock()
			calls := connection.pending
			connection.pending = map[uint64]pendingCall{}
			connection.mutex.Unlock()
			for _, call := range calls {
				call.done(nil, nil)
			}
		}
	}()
}

func TestPromptPingsOverrideTheLinkEstimate(t *testing.T) {
	const prompt, retransmitted, queued, silent = 3 * time.Millisecond, 330 * time.Millisecond, 770 * time.Millisecond, time.Hour
	for name, test := range map[string]struct {
		intervals       []time.Duration
		isHedgeExpected bool
	}{
		"one silent node":         {[]time.Duration{silent, prompt, prompt}, true},
		"three silent nodes":      {[]time.Duration{silent, silent, silent, prompt, prompt, prompt}, true},
		"call waits in the node":  {[]time.Duration{prompt, prompt, prompt}, true},
		"retransmitted pings":     {[]time.Duration{retransmitted, prompt, prompt}, false},
		"long queue":              {[]time.Duration{silent, queued, queued}, false},
		"most connections starve": {[]time.Duration{silent, silent, silent, queued, prompt}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			pool := NewPool(Dialer{Link: new(dial.Link)})
			defer pool.Close()
			var clients []*Client
			for index, interval := range test.intervals {
				client := pool.Client(strconv.Itoa(index))
				answerCalls(t.Context(), client, interval)
				pool.GetLink().Record(client.address, dial.SendState{}, dial.SendState{DeliveredCount: 100, LostCount: 10})
				clients = append(clients, client)
			}
			var waitedTime time.Duration
			for ; waitedTime < 4*time.Second && isDelayedByLink(clients[0], clients[1:], waitedTime); waitedTime += pauseCheckInterval {
				time.Sleep(pauseCheckInterval)
				synctest.Wait()
			}
			if test.isHedgeExpected {
				assert.LessOrEqual(t, waitedTime, 600*time.Millisecond, name)
			} else {
				assert.Equal(t, 4*time.Second, waitedTime, name)
			}
			time.Sleep(time.Second)
			synctest.Wait()
			for _, client := range clients {
				assert.Zero(t, client.pings.remainingRounds, name)
			}
		})
	}
}
