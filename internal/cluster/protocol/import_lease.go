package protocol

import (
	"sync"
	"time"
)

// LeaseTimeout is how long the lease of an import must go without a renewal to count as abandoned.
const LeaseTimeout = 10 * time.Second

// LeaseObserver detects abandoned leases of imports. Its zero value is ready, and safe for concurrent use.
type LeaseObserver struct {
	// leases has an observedLease by reserved id.
	leases sync.Map
}

// observedLease is a lease that has not changed since a time.
type observedLease struct {
	session      uint64
	renewalCount uint32
	since        time.Time
}

// IsAbandoned reports whether the calls for a volume have seen no renewal for LeaseTimeout.
func (o *LeaseObserver) IsAbandoned(state *ImportState) bool {
	stored, _ := o.leases.Load(state.Source)
	observed, found := stored.(observedLease)
	if !found || observed.session != state.Session || observed.renewalCount != state.RenewalCount {
		o.leases.Store(state.Source, observedLease{state.Session, state.RenewalCount, time.Now()})
		return false
	}
	return time.Since(observed.since) >= LeaseTimeout
}
