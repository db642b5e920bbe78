package admission

import (
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
)

const (
	// A handshake is overdue if its ClientHello has waited in the kernel for overdueAge, as during a pause of the node.
	overdueAge = timeouts.Request
	// Overdue handshakes are served unless more than maxOverdueCount are read within overdueCountDelay.
	maxOverdueCount   = 32
	overdueCountDelay = 50 * time.Millisecond
	// overdueLead is how much younger than the oldest a handshake is when it is refused. The
	// clients of the oldest have used their idle connections for about that long before they dialed.
	overdueLead = 110 * time.Millisecond
)

// overdueFilter refuses the handshakes that a pause has accumulated, so that their clients try a node that need
// not catch up. Refusals keep the order and the rate of the arrivals: each caller is left the same time for its
// retry, and the retries find open connections. All at once, they would need as many new ones.
type overdueFilter struct {
	mutex   sync.Mutex
	backlog *overdueBacklog
}

// overdueBacklog is the overdue handshakes that are read in one period of timeouts.Promised.
type overdueBacklog struct {
	readTime, oldestArrivalTime time.Time
	count                       int
	// isLarge is closed once count exceeds maxOverdueCount.
	isLarge chan struct{}
}

// admit waits, and reports whether a handshake may proceed whose ClientHello arrived helloAge ago.
func (f *overdueFilter) admit(helloAge time.Duration) bool {
	if helloAge <= overdueAge {
		return true
	}
	refusalTime, isLarge := f.add(time.Now().Add(-helloAge))
	select {
	case <-time.After(overdueCountDelay):
		return true
	case <-isLarge:
		time.Sleep(min(time.Until(refusalTime), overdueAge))
		return false
	}
}

func (f *overdueFilter) add(arrivalTime time.Time) (refusalTime time.Time, isLarge <-chan struct{}) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.backlog == nil || time.Since(f.backlog.readTime) >= timeouts.Promised {
		f.backlog = &overdueBacklog{readTime: time.Now(), oldestArrivalTime: arrivalTime, isLarge: make(chan struct{})}
	}
	b := f.backlog
	if arrivalTime.Before(b.oldestArrivalTime) {
		b.oldestArrivalTime = arrivalTime
	}
	if b.count++; b.count == maxOverdueCount+1 {
		close(b.isLarge)
	}
	return b.readTime.Add(arrivalTime.Sub(b.oldestArrivalTime) - overdueLead), b.isLarge
}
