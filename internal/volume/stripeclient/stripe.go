package stripeclient

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// LeaseTime is how long a shard outlasts its last read or renewal.
const LeaseTime = 8 * time.Second

// leaseRenewalInterval lets a lease survive a few lost renewals.
const leaseRenewalInterval = time.Second

// Stripe is a stripe and its current members. It is safe for concurrent use.
type Stripe struct {
	*Descriptor

	client    *Client
	placement atomic.Pointer[protocol.Stripe]

	mutex     sync.Mutex
	openCount int
	// renewalTimer is set while openCount is positive.
	renewalTimer *time.Timer
}

// NewStripe does no I/O.
func (c *Client) NewStripe(descriptor *Descriptor, placement *protocol.Stripe) *Stripe {
	s := &Stripe{Descriptor: descriptor, client: c}
	s.placement.Store(placement)
	return s
}

// UpdateMembers ignores placement unless it is that of s.
func (s *Stripe) UpdateMembers(placement *protocol.Stripe) {
	if GetID(placement) == s.ID {
		s.placement.Store(placement)
	}
}

// addOpenCount renews the leases of the shards while files are open, so that a download outlasts a re-encoding.
func (s *Stripe) addOpenCount(delta int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch s.openCount += delta; {
	case s.openCount == 0:
		s.renewalTimer.Stop()
		s.renewalTimer = nil
	case s.renewalTimer == nil:
		s.renewalTimer = time.AfterFunc(leaseRenewalInterval, s.renewLeases)
	}
}

func (s *Stripe) renewLeases() {
	placement := s.placement.Load()
	for _, member := range placement.Members {
		protocol.RenewShardLease.Send(s.client.peers.Client(member.Address), newLocator(placement, member))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.renewalTimer != nil {
		s.renewalTimer.Reset(leaseRenewalInterval)
	}
}
