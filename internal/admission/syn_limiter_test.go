package admission

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type synFilter struct {
	addresses   []netip.Addr
	passedShare float64
}

// newTestSYNLimiter also returns a function for the filter that was set last.
func newTestSYNLimiter() (_ *synLimiter, getFilter func() synFilter) {
	l, filter := newTestController().syns, synFilter{passedShare: 1}
	l.setFilter = func(addresses []netip.Addr, passedShare float64) { filter = synFilter{addresses, passedShare} }
	return l, func() synFilter {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return filter
	}
}

// abandonConnections records one abandonment in each millisecond of duration.
func (l *synLimiter) abandonConnections(duration time.Duration, getAddress func(index int) netip.Addr) {
	for index := range int(duration / time.Millisecond) {
		l.recordAbandonment(getAddress(index))
		time.Sleep(time.Millisecond)
	}
}

func getTestAddress(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 0, byte(index >> 8), byte(index)})
}

func TestSYNsAreDroppedOnlyWhileAnAddressAbandonsConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, getFilter := newTestSYNLimiter()
		pool, healthCheck := getTestAddress(1), getTestAddress(2)
		l.abandonConnections(5*time.Second, func(index int) netip.Addr {
			if l.recordAccept(time.Second); index%1000 == 0 {
				return healthCheck
			}
			return pool
		})
		require.Equal(t, synFilter{[]netip.Addr{pool}, minSYNShare}, getFilter())
		require.True(t, l.isSaturated.Load())
		time.Sleep(5 * time.Second)
		require.EqualValues(t, 1, getFilter().passedShare)
		require.False(t, l.isRunning.Load())
		require.False(t, l.isSaturated.Load())
	})
}

func TestNoSYNIsDroppedForAPauseOrForScatteredClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, getFilter := newTestSYNLimiter()
		for range 3 {
			l.abandonConnections(toleratedWindowCount*synWindow, func(int) netip.Addr { return getTestAddress(0) })
			time.Sleep(time.Second)
		}
		l.abandonConnections(10*time.Second, getTestAddress)
		require.Equal(t, synFilter{passedShare: 1}, getFilter())
	})
}
