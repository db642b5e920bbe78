package metaclient

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// A barrier closes every replica that another process has taken over, and applies every change of a replica set.
// So a process that was superseded at some time holds no lease from Config.OutageReadLease after that time on.

const (
	leaseRenewalInterval = time.Second
	// maxOfferedLease bounds how long the setting of one server, which may be a mistake, delays the deletes of other processes.
	maxOfferedLease = time.Hour
)

// GetOutageReadLease returns Config.OutageReadLease, or 0 without Config.OutageReads.
func (s *Session) GetOutageReadLease() time.Duration {
	if !s.config.OutageReads {
		return 0
	}
	return s.config.OutageReadLease
}

func (s *Session) getOfferedLease() time.Duration {
	return min(s.GetOutageReadLease(), maxOfferedLease)
}

// isLeasePending reports whether the last registration preceded cluster version 5, so that the metadata ignored its lease.
func (s *Session) isLeasePending() bool {
	for _, grant := range s.registration.grants {
		if time.Duration(grant.OutageReadLeaseNanoseconds) != s.getOfferedLease() {
			return s.config.Version.Get() >= version.Cluster5
		}
	}
	return false
}

// IsOutageReadLeaseExpired is always false if GetOutageReadLease returns 0. Either clock can expire the lease:
// the wall clock may be set back, and the monotonic clock stops while the host is suspended.
func (s *Session) IsOutageReadLeaseExpired() bool {
	lease, startTime := s.GetOutageReadLease(), s.leaseStartTime.Load()
	if lease == 0 || startTime == nil {
		return lease != 0
	}
	now := time.Now()
	return max(now.Sub(*startTime), now.Round(0).Sub(startTime.Round(0))) >= lease
}

// runLeaseRenewals starts the barriers of a server that gets no reads.
func (s *Session) runLeaseRenewals(ctx context.Context) {
	select {
	case <-s.started:
	case <-ctx.Done():
		return
	}
	for isRunning := true; isRunning; isRunning = async.Sleep(ctx, leaseRenewalInterval) {
		s.startBarrier()
	}
}
