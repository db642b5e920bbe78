package replicaset

import "time"

// leaseMarginDivisor extends the wait by a fraction of the lease, for clocks that run at different rates.
const leaseMarginDivisor = 16

// AddLeaseMargin returns how long another process must wait for the expiry of an outage-read-lease.
func AddLeaseMargin(lease time.Duration) time.Duration { return lease + lease/leaseMarginDivisor }
