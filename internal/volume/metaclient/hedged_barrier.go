package metaclient

import (
	"context"
	"time"
)

// barrierHedgeDelay is how long a read waits for its barrier alone. It exceeds the time in which the failure of
// a minority is hidden, so that only an outage makes the replicas ask each other.
const barrierHedgeDelay = 150 * time.Millisecond

// PermitsPeerReads reports whether Config.OutageReads is set, and every delete that this server has not applied has a coordinator.
// When it returns, the server has applied the tombstones up to the slot of every volume state that was read before the call.
func (s *Session) PermitsPeerReads() bool {
	s.feed.mutex.Lock()
	defer s.feed.mutex.Unlock()
	return s.config.OutageReads && s.feed.permitsPeerReads && s.refusal.Load() == nil && !s.mayHaveReplacedLog()
}

// EndPeerReads precedes the start of a rebuilt log, whose answers may differ from those of the log that the replicas know.
func (s *Session) EndPeerReads() { s.peerReadsEndTime.Store(new(time.Now())) }

// mayHaveReplacedLog turns false if the rebuild was abandoned, and the previous log runs again.
func (s *Session) mayHaveReplacedLog() bool {
	endTime, syncTime := s.peerReadsEndTime.Load(), s.heartbeats.lastSyncTime.Load()
	return s.config.Witness.IsReplaced() || endTime != nil && (syncTime == nil || !syncTime.After(*endTime))
}

// WaitForHedgedBarrier is WaitForBarrier that also calls hedge if the barrier fails or is late, or if the
// last one was. It returns nil and no error if hedge succeeds first. hedge has returned when it returns.
// Without Config.OutageReads, it never calls hedge.
func (s *Session) WaitForHedgedBarrier(ctx context.Context, deadline time.Time, hedge func(context.Context) (isDecided bool)) (*Barrier, error) {
	if !s.config.OutageReads {
		return s.WaitForBarrier(ctx, deadline)
	}
	current := s.startBarrier()
	if !s.isBarrierLate.Load() && current.wait(ctx, time.Now().Add(barrierHedgeDelay)) && current.err == nil {
		return current, nil
	} else if ctx.Err() != nil {
		return nil, errNoMajority
	}
	if !s.isBarrierLate.Load() {
		s.isBarrierLate.Store(true)
	}
	hedgeCtx, cancelHedge := context.WithDeadline(ctx, deadline)
	defer cancelHedge()
	go func() {
		select {
		case <-current.done:
			if current.err == nil {
				cancelHedge()
			}
		case <-hedgeCtx.Done():
		}
	}()
	if hedge(hedgeCtx) {
		return nil, nil
	}
	return s.waitUntilBarrierSucceeds(ctx, deadline, current)
}
