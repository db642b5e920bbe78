package replication

import (
	"fmt"
	"time"

	"github.com/mosaic-lens/smalti/internal/protocol"
)

// An upload that lacks a quorum waits for slow disks, but not for silent servers:
// those would keep it from answering 503 within a second. The times count from the
// end of the content.
const (
	// At pingTime, the replicas that have not voted get a call that needs no disk.
	pingTime = 250 * time.Millisecond
	// At silenceTime, those that have not answered it count as failed.
	silenceTime = 750 * time.Millisecond
	// answerTime bounds the lookup that explains a failure, and leaves a busy machine time to answer within a second.
	answerTime = 875 * time.Millisecond
)

var (
	errSilent = fmt.Errorf("no answer for %v", silenceTime)
	errNoVote = fmt.Errorf("no vote for %v", replicaTimeout)
)

// startWatchdog is called once the content is complete.
func (u *upload) startWatchdog() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.contentEndTime = time.Now()
	u.scheduleLocked(pingTime, u.pingVoters)
}

func (u *upload) scheduleLocked(delay time.Duration, step func()) {
	if u.phase == phaseVoting {
		u.watchdog = time.AfterFunc(delay, step)
	}
}

// listAwaited returns the indexes of the replicas that have not voted, and schedules the next step.
func (u *upload) listAwaited(delay time.Duration, next func()) (indexes []int) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for index := range u.voters {
		if u.phase == phaseVoting && !u.voters[index].hasVoted {
			indexes = append(indexes, index)
		}
	}
	if next != nil {
		u.scheduleLocked(delay, next)
	}
	return indexes
}

func (u *upload) pingVoters() {
	for _, index := range u.listAwaited(silenceTime-pingTime, u.failSilentVoters) {
		if v := &u.voters[index]; v.peer != nil {
			protocol.Notify.Start(v.peer.client, &protocol.NotifyRequest{}, func(_ *protocol.Empty, err error) {
				v.isAlive.Store(err == nil)
			})
		}
	}
}

// failSilentVoters also gives up on a slow disk if a replica has refused the content. The upload
// would depend on that one disk, and the client can do better with a new id.
func (u *upload) failSilentVoters() {
	isRefused := u.hasRefusal()
	for _, index := range u.listAwaited(replicaTimeout-silenceTime, u.failAllVoters) {
		if v := &u.voters[index]; isRefused || v.peer != nil && !v.isAlive.Load() {
			u.recordVote(index, ballot{err: errSilent})
		}
	}
}

func (u *upload) hasRefusal() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for index := range u.voters {
		if vote := u.voters[index].vote; vote != protocol.Vote_VOTE_UNKNOWN && vote != protocol.Vote_VOTE_STORED {
			return true
		}
	}
	return false
}

func (u *upload) failAllVoters() {
	for _, index := range u.listAwaited(0, nil) {
		u.recordVote(index, ballot{err: errNoVote})
	}
}
