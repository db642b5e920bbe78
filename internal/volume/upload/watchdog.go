package upload

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// An upload waits for slow disks and busy servers, but not for silent ones: those
// would keep it from answering 503 in time. From the end of the content:
//
//	Ping                 replicas that have not voted get a call that needs no disk
//	Request - LastStep   if the voting is about to fail, the lookup that explains the failure starts
//	Request              replicas that have answered no call since Ping count as failed,
//	                     and so does a commit if no other has succeeded since then

// replicaTimeout is how long a replica that answers pings may take to write an extent, or to vote.
const replicaTimeout = 30 * time.Second

var (
	errSilent   = fmt.Errorf("no answer for %v", timeouts.Request)
	errNoVote   = fmt.Errorf("no vote for %v", replicaTimeout)
	errNoCommit = rpc.Errorf(rpc.Unavailable, "no majority of the metadata nodes: no commit of this server has succeeded for %v", timeouts.Request-timeouts.Ping)
)

// silenceDetector tells whether a counter of answers has advanced since start.
type silenceDetector struct {
	answerCount  *atomic.Uint64 // nil before start.
	initialCount uint64
}

func (d *silenceDetector) start(answerCount *atomic.Uint64) {
	d.answerCount, d.initialCount = answerCount, answerCount.Load()
}

func (d *silenceDetector) isStarted() bool { return d.answerCount != nil }

func (d *silenceDetector) isSilent() bool {
	return d.isStarted() && d.answerCount.Load() == d.initialCount
}

// ping starts detector. The votes on other uploads count as answers too, so a
// peer whose connection has a long queue is not silent.
func (p *peer) ping(detector *silenceDetector) {
	detector.start(&p.answerCount)
	protocol.Notify.Start(p.client, &protocol.NotifyRequest{}, func(_ *protocol.Empty, err error) { p.countAnswer(err) })
}

func (p *peer) countAnswer(err error) {
	if err == nil {
		p.answerCount.Add(1)
	}
}

// getRemainingTime returns how long the upload may wait for the metadata nodes.
// If less than timeouts.LastStep of timeouts.Promised remains, it gets a full timeouts.Request.
func (u *upload) getRemainingTime() time.Duration {
	elapsed := time.Since(u.waitStartTime)
	if elapsed > timeouts.Promised-timeouts.LastStep {
		return timeouts.Request
	}
	return max(timeouts.Request-elapsed, timeouts.LastStep)
}

// startWatchdog is called once the content is complete, before the replicas learn that.
func (u *upload) startWatchdog() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.beginWaitLocked()
	u.hasContentEnded = true
	u.watchdog = u.replicator.tasks.AfterFunc(timeouts.Ping, u.pingVoters)
}

func (u *upload) beginWaitLocked() { u.waitStartTime, u.getEarlyLookup = time.Now(), nil }

// scheduleLocked runs step at offset after the end of the content, unless the voting has ended by then.
func (u *upload) scheduleLocked(offset time.Duration, step func()) {
	if u.phase == phaseVoting {
		u.watchdog = u.replicator.tasks.AfterFunc(offset-time.Since(u.waitStartTime), step)
	}
}

// listAwaited returns the indexes of the replicas that have not voted.
func (u *upload) listAwaited() (indexes []int) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for index := range u.voters {
		if u.phase == phaseVoting && !u.voters[index].hasVoted {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (u *upload) pingVoters() {
	for _, index := range u.listAwaited() {
		if v := &u.voters[index]; v.peer != nil {
			u.findPeer(v.member).ping(&v.silence)
		}
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.commitSilence.start(&u.replicator.commitCount)
	if u.phase == phaseCommitting {
		u.watchCommitLocked()
	}
	u.scheduleLocked(timeouts.Request-timeouts.LastStep, u.prepareFailure)
}

func (u *upload) prepareFailure() {
	isFailing := len(u.listUnresponsive()) > 0
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if isFailing {
		u.startLookupLocked(timeouts.LastStep)
	}
	// After a pause of this process, the answers in its sockets must still be read.
	u.scheduleLocked(max(timeouts.Request, time.Since(u.waitStartTime)+timeouts.Ping), u.failSilentVoters)
}

// startLookupLocked runs the lookup of explainFailure while the upload still waits for votes.
func (u *upload) startLookupLocked(timeout time.Duration) {
	var record *protocol.FileRecord
	var err error
	done := make(chan struct{})
	u.getEarlyLookup = func() (*protocol.FileRecord, error) {
		<-done
		return record, err
	}
	u.replicator.tasks.Go(func() {
		defer close(done)
		record, err = u.lookUpFile(u.replicator.ctx, timeout)
	})
}

// listUnresponsive returns the awaited replicas that are silent or, once a replica has refused
// the content, slow. The upload would depend on that one disk, and a retry with a new id is faster,
// unless the content takes longer than that to send again.
func (u *upload) listUnresponsive() []int {
	isRefused := u.hasRefusal() && u.size <= storage.MaxAppendSize
	return slices.DeleteFunc(u.listAwaited(), func(index int) bool { return !isRefused && !u.voters[index].silence.isSilent() })
}

func (u *upload) failSilentVoters() {
	for _, index := range u.listUnresponsive() {
		u.recordVote(index, vote{err: errSilent})
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.phase == phaseVoting {
		u.getEarlyLookup = nil // It would be stale by the time of a later failure.
	}
	u.scheduleLocked(replicaTimeout, u.failAllVoters)
}

func (u *upload) hasRefusal() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for index := range u.voters {
		if kind := u.voters[index].kind; kind != protocol.Vote_VOTE_UNKNOWN && kind != protocol.Vote_VOTE_STORED {
			return true
		}
	}
	return false
}

func (u *upload) failAllVoters() {
	for _, index := range u.listAwaited() {
		u.recordVote(index, vote{err: errNoVote})
	}
}

// watchCommitLocked replaces the steps that follow pingVoters.
func (u *upload) watchCommitLocked() {
	u.stopWatchdogLocked()
	u.watchdog = u.replicator.tasks.AfterFunc(u.getRemainingTime(), u.failSilentCommit)
}

func (u *upload) stopWatchdogLocked() {
	if u.watchdog != nil {
		u.watchdog.Stop()
	}
}

// failSilentCommit answers the client, and lets the commit continue.
func (u *upload) failSilentCommit() {
	u.mutex.Lock()
	isSilent := u.commitSilence.isSilent()
	u.mutex.Unlock()
	if isSilent {
		u.finish(errNoCommit)
	}
}
