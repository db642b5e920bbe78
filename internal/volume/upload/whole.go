package upload

import (
	"cmp"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
)

// Whole content is forwarded to the peers while it arrives, as long as it is at most maxForwardingLag
// behind minForwardingRate. Three servers then hold it for about a second at most. If the client
// slows down, the peers discard what they have, and get all of it at the end. See journal/photo-replication.md.
const (
	minForwardingRate = 8 << 20 // Bytes per second.
	maxForwardingLag  = 250 * time.Millisecond
)

func (t *transfer) forwardIfFast(head *bufferpool.Content) {
	t.isSlow = t.isSlow || time.Since(t.startTime) > maxForwardingLag+time.Duration(head.Size())*time.Second/minForwardingRate
	// A peer takes sizeHint from its disk's quota.
	if !t.isSlow && int64(head.Size()) <= t.sizeHint && t.hasSpareMemory() {
		t.window.add(head)
		t.wakeSinks()
	}
}

// storeWhole stores the content, which is complete, in the local replica.
func (s *sink) storeWhole() (result vote) {
	t := s.transfer
	if _, err := s.useExtent(0, func(segments [][]byte) { result = t.replicator.storeWhole(&t.Target, *t.sum.Load(), segments) }); err != nil {
		return vote{err: err}
	}
	return result
}

// sendWhole aborts if the content is incomplete and stops arriving, has to be streamed, or would
// have to wait for the quota: in that queue, each slow client would delay all photos behind it.
func (s *sink) sendWhole() vote {
	t := s.transfer
	held, weight := s.quota, min(max(t.sizeHint, t.window.getEnd()), maxExtentSize)
	if sum := t.sum.Load(); sum != nil {
		weight = min(sum.Size, maxExtentSize)
		var err error
		if held, err = s.acquireQuota(weight); err != nil {
			return vote{err: err}
		}
	} else if !s.quota.tryAcquire(weight) {
		return vote{err: errAborted}
	}
	defer held.release(weight)
	return s.callPeer(true, func(remote *remoteCopy) vote {
		var err, sendErr error
		for offset := int64(0); err == nil && sendErr == nil && !t.isStreamed.Load(); {
			if sum := t.sum.Load(); sum != nil && sum.Size == offset {
				return remote.commit(*sum)
			}
			if offset < t.window.getEnd() {
				offset, err = t.useContent(offset, func(segments [][]byte) { sendErr = remote.send(segments, nil) })
			} else {
				err = s.waitForChange(time.After(maxForwardingLag))
			}
		}
		return vote{err: cmp.Or(err, sendErr, errAborted)}
	})
}
