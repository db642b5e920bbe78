package upload

import (
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

var errNoProgress = rpc.Errorf(rpc.Unavailable, "fewer than two replicas made progress for %v", replicaTimeout)

// waitForQuorum waits until two replicas have written all content so far. Like the watchdog,
// it waits for replicas that are slow or catching up, and fails if too few answer at all.
func (t *transfer) waitForQuorum() error {
	lastTotal, lastProgressTime := t.sumWrittenSizes(), time.Now()
	for {
		t.mutex.Lock()
		t.beginWaitLocked()
		t.mutex.Unlock()
		if isWritten, err := t.waitForWrites(timeouts.Ping); isWritten || err != nil {
			return err
		}
		detectors := t.probeSinks()
		if isWritten, err := t.waitForWrites(timeouts.Request - timeouts.Ping); isWritten || err != nil {
			return err
		}
		if failures := t.listFailures(detectors); !replicaset.HasUploadQuorum(len(t.sinks) - len(failures)) {
			for voterIndex, failure := range failures {
				t.recordVote(voterIndex, failure)
			}
			return <-t.outcome
		}
		if total := t.sumWrittenSizes(); total != lastTotal {
			lastTotal, lastProgressTime = total, time.Now()
		} else if time.Since(lastProgressTime) >= replicaTimeout {
			return errNoProgress
		}
	}
}

func (t *transfer) waitForWrites(timeout time.Duration) (isWritten bool, err error) {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for !replicaset.HasUploadQuorum(t.countCurrentSinks()) {
		select {
		case <-t.progress:
		case err := <-t.outcome:
			return false, err
		case <-timer.C:
			return false, nil
		}
	}
	return true, nil
}

// countCurrentSinks returns the number of replicas that are known to have all content so far.
func (t *transfer) countCurrentSinks() (count int) {
	for _, s := range t.sinks {
		if (!t.needsProbe.Load() || s.isProbed.Load()) && s.writtenSize.Load() >= t.window.getEnd() {
			count++
		}
	}
	return count
}

func (t *transfer) sumWrittenSizes() (total int64) {
	for _, s := range t.sinks {
		total += max(s.writtenSize.Load(), 0)
	}
	return total
}

// probeSinks pings the peers, ends the backoff of the sinks, and starts the lookup that would explain a failure.
func (t *transfer) probeSinks() []silenceDetector {
	detectors := make([]silenceDetector, len(t.sinks))
	for index, s := range t.sinks {
		s.retryNow.Notify()
		if s.peer != nil {
			t.findPeer(s.member).ping(&detectors[index])
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startLookupLocked(timeouts.Request - timeouts.Ping)
	return detectors
}

// listFailures returns the votes of the replicas that are failing or silent, by voter index.
func (t *transfer) listFailures(detectors []silenceDetector) map[int]vote {
	failures := map[int]vote{}
	for index, s := range t.sinks {
		if failure := s.failure.Load(); failure != nil {
			failures[index] = *failure
		} else if detectors[index].isSilent() {
			failures[index] = vote{err: errSilent}
		}
	}
	return failures
}
