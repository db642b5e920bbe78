package upload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/stagetrace"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

var (
	errDeleted  = rpc.Errorf(rpc.Gone, "the file is deleted, and its id cannot be used again")
	errConflict = rpc.Errorf(rpc.Conflict, "the file id already has other content, and files are immutable")
	errSealed   = rpc.Errorf(rpc.Sealed, "the volume is sealed: %s", rpc.SealedMarker)
	// errNoQuorum is not returned to clients; explainFailure replaces it.
	errNoQuorum = errors.New("too few replicas stored the content")
)

type phase uint8

const (
	phaseVoting phase = iota
	phaseCommitting
	phaseSaved
	phaseFailed
)

// upload is the coordinator's state of one upload. It is driven by callbacks from
// the goroutines that deliver votes and the commit, and has none of its own.
type upload struct {
	replicator *Replicator
	Target
	// size is set before the first vote for the content.
	size int64
	// done is called once, with nil if the file is saved.
	done   func(error)
	isDone atomic.Bool
	// votingTime is the time.Duration from waitStartTime to the end of the voting.
	votingTime atomic.Int64

	mutex  sync.Mutex
	phase  phase
	voters []voter
	// watchdog is stopped when the upload ends.
	watchdog *time.Timer
	// waitStartTime is when the content ended or, before that, when a stream last began to wait for its replicas.
	waitStartTime  time.Time
	commitSilence  silenceDetector
	getEarlyLookup func() (*protocol.FileRecord, error)
	// hasContentEnded is set before the replicas learn of that end, without which none stores the content.
	hasContentEnded bool
	// savedAttributes is nil unless the upload repeats an earlier one, whose attributes the replicas have kept.
	savedAttributes atomic.Pointer[storage.Attributes]
}

type voter struct {
	member *protocol.VolumeMember
	peer   *peer // nil for the local replica.
	vote
	hasVoted bool
	silence  silenceDetector // Only the watchdog uses it.
	isNamed  bool            // As a holder, by the commit.
}

func (r *Replicator) newUpload(target Target) *upload {
	members := target.Replica.Volume().Replicas
	u := &upload{replicator: r, Target: target, voters: make([]voter, len(members))}
	for index, member := range members {
		u.voters[index].member = member
		if member.Id != target.Replica.ID() {
			u.voters[index].peer = r.getPeer(member.Location.GetAddress())
		}
	}
	return u
}

// StartUpload saves content of at most protocol.MaxInlineSize bytes, without
// blocking. It calls release when it no longer needs content, and done with the
// outcome, in either order. Neither may block.
func (r *Replicator) StartUpload(target Target, content []byte, release func(), done func(storage.FileInfo, error)) {
	if err := r.admission.Begin(); err != nil {
		release()
		done(storage.FileInfo{}, err)
		return
	}
	sum := target.Replica.DigestScheme().ComputeSum(content)
	u := r.newUpload(target)
	u.size = sum.Size
	u.done = func(err error) {
		r.admission.End(time.Duration(u.votingTime.Load()))
		if !errors.Is(err, errNoQuorum) {
			done(u.describeFile(sum), err)
			return
		}
		r.tasks.Go(func() {
			err := u.explainFailure(r.ctx, func() (digest.Sum, error) { return sum, nil })
			done(u.describeFile(sum), err)
		})
	}
	u.startWatchdog()
	localIndex := 0
	for index := range u.voters {
		peer := u.voters[index].peer
		if peer == nil {
			localIndex = index
			continue
		}
		request := target.encode(u.voters[index].member)
		request.Digest, request.Checksum, request.Content = sum.Digest[:], sum.Checksum, content
		protocol.Replicate.Start(peer.client, request, func(response *protocol.ReplicateResponse, err error) {
			peer.countAnswer(err)
			u.recordVote(index, decodeVote(response, err))
		})
	}
	r.startVote(&u.Target, sum, [][]byte{content}, func(result vote) {
		release()
		u.recordVote(localIndex, result)
	})
}

// recordVote counts a replica's first vote. While the voting lasts, a vote for the content also replaces the watchdog's.
func (u *upload) recordVote(index int, result vote) {
	u.mutex.Lock()
	v := &u.voters[index]
	if v.hasVoted && (u.phase != phaseVoting || result.kind != protocol.Vote_VOTE_STORED) {
		u.mutex.Unlock()
		return
	}
	v.vote, v.hasVoted = result, true
	if u.phase != phaseVoting {
		if u.phase == phaseSaved {
			u.notify(v)
		}
		u.mutex.Unlock()
		return
	}
	storedCount, awaitedCount := u.countVotes(protocol.Vote_VOTE_STORED)
	var holders [replicaset.Quorum]metaclient.Holder
	var failure error
	switch {
	case replicaset.HasUploadQuorum(storedCount):
		u.phase, holders = phaseCommitting, u.nameHolders()
		u.getEarlyLookup = nil // The commit may be refused because another upload has saved the file since.
	case result.kind == protocol.Vote_VOTE_DELETED:
		u.phase, failure = phaseFailed, errDeleted
	case !replicaset.HasUploadQuorum(storedCount+awaitedCount) && !u.awaitsLastRefusal():
		u.phase, failure = phaseFailed, errNoQuorum
	default:
		u.mutex.Unlock()
		return
	}
	u.votingTime.Store(int64(time.Since(u.waitStartTime)))
	if failure != nil {
		u.stopWatchdogLocked()
		u.recordDelayLocked()
		u.mutex.Unlock()
		u.finish(failure)
		return
	}
	if u.commitSilence.isStarted() {
		u.watchCommitLocked()
	}
	u.mutex.Unlock()
	u.Replica.StartCommit(u.Key, holders, u.size, u.finishCommit)
}

// recordDelayLocked reports the stages of an upload that ends late.
func (u *upload) recordDelayLocked() {
	if delay := time.Since(u.waitStartTime); delay >= stagetrace.SlowDelay && !u.waitStartTime.IsZero() {
		request := stagetrace.SlowRequest{Operation: "upload", StartTime: u.waitStartTime, Delay: delay}
		votingTime := time.Duration(u.votingTime.Load())
		request.Durations[stagetrace.Replication], request.Durations[stagetrace.Metadata] = votingTime, delay-votingTime
		u.replicator.slowRequests.AddSlowRequest(request)
	}
}

// describeFile returns the file as the replicas have stored it, once the upload has succeeded.
func (u *upload) describeFile(sum digest.Sum) storage.FileInfo {
	return storage.FileInfo{Attributes: *cmp.Or(u.savedAttributes.Load(), &u.Attributes), Size: sum.Size, Checksum: sum.Checksum, Digest: sum.Digest}
}

// finish reports the first outcome.
func (u *upload) finish(err error) {
	if !u.isDone.Swap(true) {
		u.done(err)
	}
}

func (u *upload) countVotes(kind protocol.Vote) (voteCount, awaitedCount int) {
	for index := range u.voters {
		if !u.voters[index].hasVoted {
			awaitedCount++
		} else if u.voters[index].kind == kind {
			voteCount++
		}
	}
	return voteCount, awaitedCount
}

func (u *upload) nameHolders() (holders [replicaset.Quorum]metaclient.Holder) {
	named := holders[:0]
	for index := range u.voters {
		if v := &u.voters[index]; v.kind == protocol.Vote_VOTE_STORED {
			v.isNamed, named = true, append(named, metaclient.Holder{Replica: v.member.Id, Token: v.Token})
			if v.earlierAttributes != nil && (v.peer == nil || u.savedAttributes.Load() == nil) {
				u.savedAttributes.Store(v.earlierAttributes)
			}
		}
	}
	return holders
}

func (u *upload) finishCommit(state protocol.FileState, err error) {
	if err == nil {
		u.replicator.commitCount.Add(1)
	}
	switch {
	case err != nil:
	case state == protocol.FileState_FILE_STATE_DELETED:
		err = errDeleted
	case state == protocol.FileState_FILE_STATE_SUPERSEDED:
		err = errNoQuorum
	case state != protocol.FileState_FILE_STATE_SAVED:
		err = errSealed
	}
	u.mutex.Lock()
	u.stopWatchdogLocked()
	u.recordDelayLocked()
	u.phase = phaseFailed
	if err == nil {
		u.phase = phaseSaved
		for index := range u.voters {
			if u.voters[index].hasVoted {
				u.notify(&u.voters[index])
			}
		}
	}
	u.mutex.Unlock()
	u.finish(err)
}

// notify tells a replica that has voted that the file is saved.
func (u *upload) notify(v *voter) {
	file := protocol.PackFile(u.Replica.Volume().Id, u.Key)
	switch isStored := v.kind == protocol.Vote_VOTE_STORED; {
	case isStored && v.peer == nil:
		u.Replica.MarkSaved(u.Key, v.isNamed)
	case isStored:
		v.peer.queueSaved(file, v.Incarnation, v.isNamed)
	case v.peer == nil:
		u.replicator.missedCopies.Inc()
		u.Replica.AddMissedKey(u.Key)
	default:
		u.replicator.missedCopies.Inc()
		v.peer.queueMissed(file)
	}
}

// explainFailure returns the outcome of an upload without a quorum. That is
// success if it repeats a saved file, whose holders may be away or replaced.
func (u *upload) explainFailure(ctx context.Context, getSum func() (digest.Sum, error)) error {
	u.mutex.Lock()
	lookUp := u.getEarlyLookup
	u.mutex.Unlock()
	if lookUp == nil {
		lookUp = func() (*protocol.FileRecord, error) { return u.lookUpFile(ctx, u.getRemainingTime()) }
	}
	record, err := lookUp()
	switch {
	case err != nil:
		return err
	case record.State == protocol.FileState_FILE_STATE_DELETED:
		return errDeleted
	case record.State != protocol.FileState_FILE_STATE_SAVED:
		return u.describeVotes()
	}
	if err := u.Replica.WaitUntilConfirmed(ctx, time.Now().Add(u.getRemainingTime())); err != nil {
		return err
	} else if u.Replica.IsDeleted(u.Key) {
		return errDeleted
	}
	sum, err := getSum()
	if err != nil {
		return err
	}
	switch err = u.compareSaved(ctx, record, sum); {
	case errors.Is(err, storage.ErrConflict):
		return errConflict
	case rpc.CodeOf(err) == rpc.NotFound: // Since the lookup.
		return errDeleted
	}
	return err
}

// compareSaved returns nil, and sets savedAttributes, if the saved file has the content that sum describes.
func (u *upload) compareSaved(ctx context.Context, record *protocol.FileRecord, sum digest.Sum) error {
	reader := u.replicator.reads.NewReader(u.Replica)
	if err := reader.CompareSaved(ctx, u.Key, record, sum); err != nil {
		return err
	}
	file, err := reader.Open(ctx, u.Key)
	if err != nil {
		return err
	}
	defer file.Close()
	u.savedAttributes.Store(new(file.Info.Attributes))
	return nil
}

func (u *upload) lookUpFile(ctx context.Context, timeout time.Duration) (*protocol.FileRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return u.Replica.LookupFile(ctx, u.Key)
}

// describeVotes returns why the replicas did not store a file that is not saved.
func (u *upload) describeVotes() error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	count := func(kind protocol.Vote) int {
		voteCount, _ := u.countVotes(kind)
		return voteCount
	}
	var causes []string
	for index := range u.voters {
		if v := &u.voters[index]; v.err != nil {
			causes = append(causes, fmt.Sprintf("%s: %v", v.member.Location.GetAddress(), v.err))
		} else if v.hasVoted {
			causes = append(causes, v.member.Location.GetAddress()+": "+voteDescriptions[v.kind])
		}
	}
	detail := strings.Join(causes, "; ")
	switch {
	case u.lacksSpace() && !u.mayBeStored():
		return rpc.Errorf(rpc.NoSpace, "no space for two copies (%s)", detail)
	case u.Replica.Volume().State >= protocol.VolumeState_VOLUME_STATE_SEALING:
		return errSealed
	case replicaset.HasUploadQuorum(count(protocol.Vote_VOTE_STORED)):
		return rpc.Errorf(rpc.Unavailable, "a replica restarted or moved between its vote and the commit (%s)", detail)
	case count(protocol.Vote_VOTE_CLOSED)+count(protocol.Vote_VOTE_NO_SPACE) > 0:
		// A retry would get the same vote from that replica.
		return rpc.Errorf(rpc.Sealed, "the volume is sealed for this key: %s (%s)", rpc.SealedMarker, detail)
	case count(protocol.Vote_VOTE_CONFLICT) > 0:
		// This content cannot be saved now, and the other may never be, so the id is not known to have any.
		return rpc.Errorf(rpc.Sealed, "another upload to this id has the vote of a replica: %s (%s)", rpc.SealedMarker, detail)
	default:
		return rpc.Errorf(rpc.Unavailable, "fewer than two replicas stored the content (%s)", detail)
	}
}

var voteDescriptions = map[protocol.Vote]string{
	protocol.Vote_VOTE_STORED:   "stored",
	protocol.Vote_VOTE_CONFLICT: "has other content",
	protocol.Vote_VOTE_NO_SPACE: "no space left on the disk",
	protocol.Vote_VOTE_CLOSED:   "sealed or restarted after the assign",
}
