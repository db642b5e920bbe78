package replication

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mosaic-lens/smalti/internal/async"
	"github.com/mosaic-lens/smalti/internal/bufferpool"
	"github.com/mosaic-lens/smalti/internal/digest"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/storage"
)

const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = time.Second
	// maxRestartCount bounds how often a replica may lose what it had written of one upload.
	maxRestartCount = 16
)

// copyWriter writes streamed content to one replica.
type copyWriter interface {
	// write appends content. With nil, it only checks that the replica accepts the upload.
	write(content *bufferpool.Content) (refusal ballot, isWritten bool)
	// commit ends the content, and returns the replica's vote.
	commit(sum digest.Sum) ballot
	// close discards content that was not committed.
	close()
}

// sink is the goroutine that passes a transfer's content to one replica, and records its vote.
type sink struct {
	transfer *transfer
	member   *protocol.Replica
	peer     *peer // nil for the local replica.
	// quota bounds the content that all sinks hold for the peer or the local disk, in case that hangs.
	quota *semaphore.Weighted

	contentAdded, retryNow async.Signal
	// writtenSize is how much of a stream the replica has. It is -1 until the replica accepts the upload.
	writtenSize atomic.Int64
	// failure is the result of the last attempt at a stream, until the next one is accepted.
	failure atomic.Pointer[ballot]
}

func (t *transfer) startSinks(send func(*sink) ballot) {
	for index := range t.voters {
		v := &t.voters[index]
		s := &sink{transfer: t, member: v.member, peer: v.peer, contentAdded: async.NewSignal(), retryNow: async.NewSignal()}
		if s.peer != nil {
			s.quota = s.peer.quota
		} else {
			s.quota = t.replicator.getDiskQuota(t.Replica)
		}
		s.writtenSize.Store(-1)
		t.sinks = append(t.sinks, s)
	}
	t.userCount.Add(int32(len(t.sinks)))
	for index, s := range t.sinks {
		t.replicator.tasks.Go(func() {
			result := send(s)
			if cause := context.Cause(t.ctx); cause != nil && result.err != nil {
				result.err = cause
			}
			t.recordVote(index, result)
			if t.userCount.Add(-1) == 0 {
				t.close(errAborted)
			}
		})
	}
}

// takeExtent returns the content at offset, which is below the window's end, once the quota has room.
func (s *sink) takeExtent(offset int64) (content *bufferpool.Content, release func(), err error) {
	t := s.transfer
	weight := min(t.window.getEnd()-offset, maxExtentSize)
	if err := s.quota.Acquire(t.ctx, weight); err != nil {
		return nil, nil, err
	}
	content, windowStart := t.window.find(offset)
	if content == nil {
		content, err = t.readBack(offset, min(windowStart, (offset/storage.ExtentSize+1)*storage.ExtentSize))
	}
	if err != nil {
		s.quota.Release(weight)
		return nil, nil, err
	}
	return content, func() {
		content.Release()
		s.quota.Release(weight)
	}, nil
}

func (s *sink) sendWhole() ballot {
	t, scheme := s.transfer, s.transfer.Replica.DigestScheme()
	for {
		content, release, err := s.takeExtent(0)
		if err != nil {
			return ballot{err: err}
		}
		if s.peer == nil {
			result := t.replicator.storeWhole(&t.Target, *t.sum.Load(), content)
			release()
			return result
		}
		request := t.encode(s.member)
		request.IsWhole = true
		remote, err := s.peer.openCopy(t.ctx, scheme, request)
		if err != nil {
			release()
			return ballot{err: err}
		}
		err = remote.send(content, encodeTrailer(scheme, *t.sum.Load()))
		release()
		result := remote.receiveVote(err)
		remote.close()
		// The peer may have closed an idle stream, which says nothing about a new one.
		if !remote.isUnconfirmed {
			return result
		}
	}
}

// streamWithRetries starts over after a failure that may pass, such as a restart, until the content ends.
func (s *sink) streamWithRetries() ballot {
	t := s.transfer
	for delay, restartCount := minRetryDelay, 0; ; delay = min(2*delay, maxRetryDelay) {
		result := s.streamOnce()
		if result.vote == protocol.Vote_VOTE_STORED {
			return result
		}
		s.failure.Store(&result)
		if s.writtenSize.Swap(-1) > 0 {
			restartCount++
		}
		if !s.mayPass(result) || t.sum.Load() != nil || restartCount > maxRestartCount {
			return result
		}
		select {
		case <-time.After(delay):
		case <-s.retryNow:
		case <-t.ctx.Done():
			return result
		}
	}
}

// mayPass reports whether another attempt may have a better result. A peer that has just
// restarted refuses keys for which it could have forgotten a vote, until it has ruled that out.
func (s *sink) mayPass(failure ballot) bool {
	isSealed := s.transfer.Replica.Volume().State >= protocol.VolumeState_VOLUME_STATE_SEALING
	return failure.vote == protocol.Vote_VOTE_UNKNOWN || failure.vote == protocol.Vote_VOTE_CLOSED && s.peer != nil && !isSealed
}

func (s *sink) streamOnce() ballot {
	t := s.transfer
	if s.peer == nil {
		local, err := t.replicator.openCopy(&t.Target, t.id, t.sizeHint)
		if err != nil {
			return t.replicator.makeBallot(err)
		}
		return s.streamTo(local)
	}
	for {
		request := t.encode(s.member)
		request.UploadId, request.SizeHint = t.id, uint64(max(t.sizeHint, 0))
		remote, err := s.peer.openCopy(t.ctx, t.Replica.DigestScheme(), request)
		if err != nil {
			return ballot{err: err}
		}
		if result := s.streamTo(remote); !remote.isUnconfirmed || t.ctx.Err() != nil {
			return result
		}
	}
}

// streamTo writes all content to destination, and closes it.
func (s *sink) streamTo(destination copyWriter) ballot {
	defer destination.close()
	t := s.transfer
	if refusal, isAccepted := destination.write(nil); !isAccepted {
		return refusal
	}
	s.failure.Store(nil)
	for offset := int64(0); ; {
		s.writtenSize.Store(offset)
		t.trimWindow()
		t.progress.Notify()
		if sum, err := s.waitForContent(offset); err != nil {
			return ballot{err: err}
		} else if sum != nil {
			return destination.commit(*sum)
		}
		content, release, err := s.takeExtent(offset)
		if err != nil {
			return ballot{err: err}
		}
		offset += int64(content.Size())
		refusal, isWritten := destination.write(content)
		release()
		if !isWritten {
			return refusal
		}
	}
}

// waitForContent returns nil once there is content at offset, or the sum if the content ends there.
func (s *sink) waitForContent(offset int64) (*digest.Sum, error) {
	t := s.transfer
	for offset == t.window.getEnd() {
		if sum := t.sum.Load(); sum != nil && sum.Size == offset {
			return sum, nil
		}
		select {
		case <-s.contentAdded:
		case <-t.ctx.Done():
			return nil, t.ctx.Err()
		}
	}
	return nil, nil
}
