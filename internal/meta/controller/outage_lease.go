package controller

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// leaseExpiry has the time since which the registered processes have been unchanged.
type leaseExpiry struct {
	registered metadata.RegisteredLeases
	startTime  time.Time
}

// lowerOutageReadLease lowers the cluster's maximum outage-read-lease once no process
// has been able to renew so long a lease for its duration. A later round repeats a failed proposal.
func (c *Controller) lowerOutageReadLease(ctx context.Context) {
	maxLease := c.state.GetMaxOutageReadLease()
	if maxLease == 0 {
		return
	}
	registered := c.state.GetRegisteredLeases()
	if registered != c.leaseExpiry.registered {
		c.leaseExpiry = leaseExpiry{registered: registered, startTime: time.Now()}
	}
	if registered.MaxLease < maxLease && time.Since(c.leaseExpiry.startTime) >= replicaset.AddLeaseMargin(maxLease) {
		command := &metadata.LowerOutageReadLease{LeaseNanoseconds: int64(registered.MaxLease), LastRegistration: registered.LastRegistration}
		_, _ = c.log.Propose(ctx, metadata.NewProposal(command))
	}
}
