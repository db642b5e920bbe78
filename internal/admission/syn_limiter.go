package admission

import (
	"maps"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	synWindow = 100 * time.Millisecond
	// A window is congested if clients abandon more connections than maxAbandonedPerThread for each of at least two threads.
	maxAbandonedPerThread = 4
	// The first toleratedWindowCount congested windows drop nothing, because the backlog of a pause fills that many.
	toleratedWindowCount = 2
	// The share of SYNs that pass halves in each further one, and otherwise rises by synShareGrowth: from minSYNShare to 1 in 4 s.
	minSYNShare    = 1.0 / 256
	synShareGrowth = 1.15

	// Clients also cancel requests at a healthy node. So those count only while the first data of new connections
	// waits for saturatedAcceptDelay on average, and a handshake otherwise only after minAbandonedHandshakeAge.
	saturatedAcceptDelay     = 20 * time.Millisecond
	minAbandonedHandshakeAge = 100 * time.Millisecond

	// An address counts, and is filtered, once it has abandoned minAbandonedPerAddress connections
	// in abandonmentPeriod, which a health check does not. That ends addressLifetime after its last.
	abandonmentPeriod      = time.Second
	minAbandonedPerAddress = 3
	addressLifetime        = 30 * time.Second
	// Two filters of maxFilteredAddressCount fit into the 20 KiB that net.core.optmem_max allows on older kernels.
	maxFilteredAddressCount = 512
	maxTrackedAddressCount  = 8 * maxFilteredAddressCount
)

// synLimiter makes the kernel drop a share of the SYNs of clients that abandon connections.
//
// An HTTP/1.1 client closes a connection to time out or to cancel a hedge, and opens another to retry. Accepting
// and closing those can take all of a node's CPU, so that every attempt times out, also after the load has fallen.
// A dropped SYN costs the process nothing, and the client's other requests use the connections that are open.
type synLimiter struct {
	maxAbandonedCount int
	// isRunning and isSaturated change only under the mutex. Windows end only while isRunning.
	isRunning, isSaturated atomic.Bool

	mutex sync.Mutex
	// setFilter is nil before Controller.WatchListener.
	setFilter                     func(addresses []netip.Addr, passedShare float64)
	passedShare                   float64
	congestedWindowCount          int
	abandonedCount, acceptedCount int
	acceptDelaySum                time.Duration
	addresses                     map[netip.Addr]abandonmentRecord
}

type abandonmentRecord struct {
	count     int
	expiresAt time.Time
}

func (r abandonmentRecord) hasExpired() bool { return time.Until(r.expiresAt) <= 0 }

func newSYNLimiter(config Config) *synLimiter {
	l := &synLimiter{maxAbandonedCount: maxAbandonedPerThread * max(2, config.ThreadCount), passedShare: 1, addresses: make(map[netip.Addr]abandonmentRecord)}
	promauto.With(config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "smalti_admission_syn_drop_ratio", Help: "Share of the connection attempts that is dropped, of clients that abandon connections.",
	}, func() float64 {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return 1 - l.passedShare
	})
	return l
}

// WatchListener lets the controller drop SYNs at listener. reportError gets the failures to do so.
func (c *Controller) WatchListener(listener *net.TCPListener, reportError func(error)) {
	c.syns.mutex.Lock()
	defer c.syns.mutex.Unlock()
	c.syns.setFilter = func(addresses []netip.Addr, passedShare float64) {
		if err := setSYNFilter(listener, addresses, passedShare); err != nil {
			reportError(err)
		}
	}
}

// recordAccept takes the time for which the first data of a connection has waited in the kernel.
func (l *synLimiter) recordAccept(delay time.Duration) {
	if delay < saturatedAcceptDelay && !l.isRunning.Load() {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.acceptedCount, l.acceptDelaySum = l.acceptedCount+1, l.acceptDelaySum+delay
	l.startLocked()
}

func (l *synLimiter) recordAbandonment(address netip.Addr) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.startLocked()
	record, found := l.addresses[address]
	if !found && len(l.addresses) >= maxTrackedAddressCount {
		return
	}
	if record.hasExpired() {
		record = abandonmentRecord{expiresAt: time.Now().Add(abandonmentPeriod)}
	}
	if record.count++; record.count >= minAbandonedPerAddress {
		record.expiresAt = time.Now().Add(addressLifetime)
		l.abandonedCount++ // Dropping SYNs cannot lower the count of other addresses.
	}
	l.addresses[address] = record
}

func (l *synLimiter) startLocked() {
	if !l.isRunning.Swap(true) {
		time.AfterFunc(synWindow, l.endWindow)
	}
}

func (l *synLimiter) endWindow() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previousShare := l.passedShare
	if l.abandonedCount <= l.maxAbandonedCount {
		if l.passedShare = min(l.passedShare*synShareGrowth, 1); previousShare == 1 {
			l.congestedWindowCount = max(0, min(l.congestedWindowCount, toleratedWindowCount)-1)
		}
	} else if l.congestedWindowCount++; l.congestedWindowCount > toleratedWindowCount {
		l.passedShare = max(l.passedShare/2, minSYNShare)
	}
	maps.DeleteFunc(l.addresses, func(_ netip.Addr, record abandonmentRecord) bool {
		return record.hasExpired()
	})
	if l.setFilter != nil && min(previousShare, l.passedShare) < 1 {
		l.setFilter(l.listFilteredAddressesLocked(), l.passedShare)
	}

	isDelayed := l.acceptDelaySum >= saturatedAcceptDelay*time.Duration(max(1, l.acceptedCount))
	l.isSaturated.Store(isDelayed || l.isSaturated.Load() && l.acceptedCount == 0 && l.congestedWindowCount > 0)
	l.abandonedCount, l.acceptedCount, l.acceptDelaySum = 0, 0, 0
	l.isRunning.Store(false)
	if isDelayed || l.congestedWindowCount > 0 {
		l.startLocked()
	}
}

func (l *synLimiter) listFilteredAddressesLocked() (addresses []netip.Addr) {
	for address, record := range l.addresses {
		if record.count >= minAbandonedPerAddress && len(addresses) < maxFilteredAddressCount {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
