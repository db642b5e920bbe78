package rpc

import (
	"strconv"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/net/dial"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestSilentNodeIsLeftWithinASecondOnACongestedLink(t *testing.T) {
	const queueDelay = 230 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(Dialer{Link: new(dial.Link)})
		defer pool.Close()
		var clients []*Client
		for index, interval := range []time.Duration{time.Hour, queueDelay, queueDelay} {
			clients = append(clients, pool.Client(strconv.Itoa(index)))
			answerCalls(t.Context(), clients[index], interval)
			pool.GetLink().Record(clients[index].address, dial.SendState{}, dial.SendState{DeliveredCount: 100, RoundTrip: queueDelay})
		}
		isLeft := false
		for range time.Second / pauseCheckInterval {
			isLeft = isLeft || clients[0].IsSilentOnWorkingLink(clients[1:]...)
			time.Sleep(pauseCheckInterval)
			synctest.Wait()
		}
		knownbug.ExpectFailure(t, "A client can confuse a bad link and a failed node", `the client has not left the silent node`, func(t require.TestingT) {
			require.True(t, isLeft, "the client has not left the silent node")
		})
	})
}

func TestNewClientConnectsThroughALongQueue(t *testing.T) {
	t.Parallel()
	_, address := startServer(t, handleNever)
	delayConnect := func(string, string, syscall.RawConn) error {
		time.Sleep(connectTimeout + 100*time.Millisecond)
		return nil
	}
	client := newPool(t, Dialer{Link: new(dial.Link), Control: delayConnect}).Client(address)
	_, err := Ping.Call(t.Context(), newPool(t, Dialer{}).Client(address), new(Bytes))
	require.NoError(t, err)
	for range 4 {
		if _, err = Ping.Call(t.Context(), client, new(Bytes)); err == nil {
			break
		}
		time.Sleep(200 * time.Millisecond)
	}
	require.NoError(t, err)
}

func TestNodeThatRecoversLastFromAStallOfTheLinkIsNotLeft(t *testing.T) {
	const stallDuration, backoff = 1500 * time.Millisecond, 800 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(Dialer{Link: new(dial.Link)})
		defer pool.Close()
		for index, delay := range []time.Duration{stallDuration + backoff, stallDuration, stallDuration} {
			answerCallsAfter(t.Context(), pool.Client(strconv.Itoa(index)), delay, 3*time.Millisecond)
		}
		isLeft := false
		for range (stallDuration + backoff) / pauseCheckInterval {
			isLeft = isLeft || pool.Client("0").IsSilentOnWorkingLink()
			time.Sleep(pauseCheckInterval)
			synctest.Wait()
		}
		require.False(t, isLeft)
	})
}
