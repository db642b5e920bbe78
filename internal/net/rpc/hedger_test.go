package rpc

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	backlogLength  = 2000
	testHedgeDelay = 30 * time.Millisecond
)

// startBacklog starts calls to three nodes that never answer. countAttempts
// returns how many requests each node has after a further duration.
func startBacklog(t *testing.T) (clients []*Client, countAttempts func(time.Duration) []int) {
	for range 3 {
		client := &Client{pool: new(Pool)}
		client.answeredAt.Store(int64(time.Since(processStart))) // Virtual time begins before the process.
		client.connection.Store(newConnection(nil))
		clients = append(clients, client)
	}
	hedger := &Hedger{MinDelay: testHedgeDelay}
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	t.Cleanup(func() {
		cancel()
		calls.Wait()
		require.Zero(t, hedger.hedgeCount.Load())
	})
	for range backlogLength {
		calls.Go(func() { _, _ = Ping.CallHedged(ctx, hedger, clients, new(Bytes)) })
		time.Sleep(time.Microsecond)
	}
	return clients, func(duration time.Duration) (counts []int) {
		time.Sleep(duration)
		synctest.Wait()
		for _, client := range clients {
			connection := client.connection.Load()
			connection.mutex.Lock()
			counts = append(counts, len(connection.pending))
			connection.mutex.Unlock()
		}
		return counts
	}
}

func TestBacklogAtAllNodesIsHedgedOnlyAfterTheLongestDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, countAttempts := startBacklog(t)
		require.Equal(t, []int{backlogLength, maxSpeculativeCount, maxSpeculativeCount}, countAttempts(maxHedgeDelay-testHedgeDelay))
		require.Equal(t, backlogLength, countAttempts(testHedgeDelay)[1])
	})
}

func TestBacklogAtASilentNodeIsHedgedAfterOneDelay(t *testing.T) {
	for _, healthyIndex := range []int{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			clients, countAttempts := startBacklog(t)
			clients[healthyIndex].recordAnswer(time.Since(processStart) + testHedgeDelay)
			require.Equal(t, backlogLength, countAttempts(time.Duration(healthyIndex) * testHedgeDelay)[healthyIndex])
		})
	}
}

func TestOnlySuccessCountsAsAnAnswer(t *testing.T) {
	_, refusing := startServer(t, func(context.Context, *Bytes) (*Bytes, error) { return nil, Errorf(Unavailable, "no majority") })
	_, healthy := startServer(t, handleEcho)
	pool := newPool(t, Dialer{})
	clients := []*Client{pool.Client(refusing), pool.Client(healthy)}
	time.Sleep(time.Millisecond) // The resolution of answeredAt.
	_, err := echo.CallHedged(t.Context(), new(Hedger), clients, newBytes("a"))
	require.NoError(t, err)
	require.Zero(t, clients[0].answeredAt.Load())
	require.Positive(t, clients[1].answeredAt.Load())
}

func TestRefusedCallSkipsTheOtherOverloadedNodes(t *testing.T) {
	var refusalCount atomic.Int32
	pool := newPool(t, Dialer{})
	var clients []*Client
	for range 3 {
		_, address := startServer(t, func(context.Context, *Bytes) (*Bytes, error) {
			refusalCount.Add(1)
			return nil, fmt.Errorf("save the file: %w", Errorf(Overloaded, "no memory"))
		})
		clients = append(clients, pool.Client(address))
	}
	hedger := &Hedger{MinDelay: time.Hour}
	_, err := echo.CallHedged(t.Context(), hedger, clients, newBytes(""))
	require.Equal(t, Overloaded, CodeOf(err))
	require.EqualValues(t, 3, refusalCount.Swap(0))

	for _, client := range clients {
		require.NotZero(t, client.overloadedUntil.Swap(math.MaxInt64))
	}
	_, err = echo.CallHedged(t.Context(), hedger, clients, newBytes(""))
	require.Equal(t, Overloaded, CodeOf(err))
	require.EqualValues(t, 1, refusalCount.Swap(0))

	_, idle := startServer(t, handleEcho)
	_, err = echo.CallHedged(t.Context(), hedger, append(clients, pool.Client(idle)), newBytes(""))
	require.NoError(t, err)
	require.EqualValues(t, 1, refusalCount.Load())
}

func TestOverloadedIsSentAsUnavailable(t *testing.T) {
	tag, text := encodeError(Errorf(Overloaded, "overloaded: no memory"))
	require.EqualValues(t, Unavailable, tag)
	require.Equal(t, "overloaded: no memory", string(text))
}

func TestCallToASilentNodeIsHedgedSoonerThanToASlowOne(t *testing.T) {
	const mean, deviation = 20 * time.Millisecond, 5 * time.Millisecond
	for lastAnswerTime, expected := range map[time.Duration]time.Duration{0: mean + 4*deviation, mean + 3*deviation: 2*mean + 4*deviation} {
		synctest.Test(t, func(t *testing.T) {
			clients, hedger := []*Client{{pool: new(Pool)}, {pool: new(Pool)}}, new(Hedger)
			for _, client := range clients {
				client.connection.Store(newConnection(nil))
			}
			hedger.mean.Store(int64(mean))
			hedger.deviation.Store(int64(deviation))
			clients[0].answeredAt.Store(int64(time.Since(processStart) + lastAnswerTime))
			go func() { _, _ = Ping.CallHedged(t.Context(), hedger, clients, new(Bytes)) }()
			for hedgeCount, duration := range []time.Duration{expected - 1, 1} {
				time.Sleep(duration)
				synctest.Wait()
				require.EqualValues(t, hedgeCount, hedger.hedgeCount.Load())
			}
		})
	}
}

func TestHedgesInAnOverloadAreBoundedUnlessTheNodeIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 100 * hedgeCost
		hedger, node, hedgedCount := new(Hedger), new(Client), 0
		node.answeredAt.Store(int64(time.Since(processStart)))
		hedger.debt.Store(maxHedgeDebt)
		require.Zero(t, hedger.getPostponement(node, nil, maxHedgeDelay), "most calls are fast")
		hedger.mean.Store(int64(time.Second))
		for range callCount {
			hedger.observe(time.Second)
			if hedger.getPostponement(node, nil, maxHedgeDelay) == 0 {
				hedger.addDebt(hedgeCost)
				hedgedCount++
			}
		}
		require.Equal(t, callCount/hedgeCost, hedgedCount)
		time.Sleep(maxHedgeDelay)
		require.Zero(t, hedger.getPostponement(node, nil, maxHedgeDelay))
	})
}

func TestBudgetBurstBoundsTheFirstHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hedger, node, hedgedCount := &Hedger{BudgetLatency: time.Millisecond, BudgetBurst: 2}, new(Client), 0
		node.answeredAt.Store(int64(time.Since(processStart)))
		hedger.mean.Store(int64(50 * time.Millisecond))
		for range maxSpeculativeCount {
			if hedger.getPostponement(node, nil, hedger.Delay()) == 0 {
				hedger.addDebt(hedgeCost)
				hedgedCount++
			}
		}
		require.Equal(t, 2, hedgedCount)
		time.Sleep(hedger.Delay())
		require.Zero(t, hedger.getPostponement(node, nil, hedger.Delay()), "the node is silent")
	})
}
