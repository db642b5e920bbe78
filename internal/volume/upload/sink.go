package upload

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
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
	write(content [][]byte) (refusal vote, isWritten bool)
	// commit ends the content, and returns the replica's vote.
	commit(sum digest.Sum) vote
	// close discards content that was not committed.
	close()
}

// sink is the goroutine that passes a transfer's content to one replica, and records its vote.
type sink struct {
	transfer *transfer
	member   *protocol.VolumeMember
	peer     *peer // As of the start of the upload; nil for the local replica.
	quota    quota

	changed, retryNow async.Signal
	// writtenSize is how much of a stream the replica has. It is -1 until the replica accepts the upload.
	writtenSize atomic.Int64
	// isProbed is set once the replica has answered the probe that transfer.needsProbe asks for.
	isProbed atomic.Bool
	// failure is the result of the last attempt at a stream, until the next one is accepted.
	failure atomic.Pointer[vote]
}

func (t *transfer) startSinks() {
	for index := range t.voters {
		v := &t.voters[index]
		s := &sink{transfer: t, member: v.member, peer: v.peer, changed: async.NewSignal(), retryNow: async.NewSignal()}
		if s.peer != nil {
			s.quota = s.peer.getDiskQuota(s.member.Disk)
		} else {
			s.quota = t.replicator.getDiskQuota(t.Replica.DiskID())
		}
		s.writtenSize.Store(-1)
		t.sinks = append(t.sinks, s)
	}
	t.userCount.Add(int32(len(t.sinks)))
	for index, s := range t.sinks {
		t.replicator.tasks.Go(func() {
			result := s.run()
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

// wakeSinks is called after a change of the window, isStreamed or sum.
func (t *transfer) wakeSinks() {
	if len(t.sinks) == 0 {
		t.startSinks()
	}
	for _, s := range t.sinks {
		s.changed.Notify()
	}
}

func (s *sink) run() vote {
	t := s.transfer
	isDecided := func() bool { return t.sum.Load() != nil || t.isStreamed.Load() }
	if s.peer != nil && !isDecided() {
		if result := s.sendWhole(); result.kind != protocol.Vote_VOTE_UNKNOWN {
			return result
		}
	}
	for !isDecided() {
		if err := s.waitForChange(nil); err != nil {
			return vote{err: err}
		}
	}
	switch {
	case t.isStreamed.Load():
		return s.streamWithRetries()
	case s.peer == nil:
		return s.storeWhole()
	}
	return s.sendWhole()
}

func (s *sink) waitForChange(timeout <-chan time.Time) error {
	select {
	case <-s.changed:
		return nil
	case <-timeout:
		return context.DeadlineExceeded
	case <-s.transfer.ctx.Done():
		return s.transfer.ctx.Err()
	}
}

// useExtent calls use with the content at offset, which is below the window's end, once the
// quota has room. It returns the offset after that content.
func (s *sink) useExtent(offset int64, use func(segments [][]byte)) (end int64, err error) {
	t := s.transfer
	weight := min(t.window.getEnd()-offset, maxExtentSize)
	held, err := s.acquireQuota(weight)
	if err != nil {
		return 0, err
	}
	defer held.release(weight)
	return t.useContent(offset, use)
}

// useContent is useExtent for a sink that holds its quota.
func (t *transfer) useContent(offset int64, use func(segments [][]byte)) (end int64, err error) {
	e := t.window.find(offset)
	if e.content == nil {
		e.end = min(e.end, (offset/storage.ExtentSize+1)*storage.ExtentSize)
		if e.content, err = t.readBack(offset, e.end); err != nil {
			return 0, err
		}
		e.segments = e.content.Segments()
	}
	defer e.content.Release()
	use(e.segments)
	return e.end, nil
}

// callPeer returns the result of send on a stream to the peer.
func (s *sink) callPeer(isWhole bool, send func(*remoteCopy) vote) vote {
	t := s.transfer
	request := t.encode(s.member)
	request.IsWhole, request.UploadId, request.SizeHint = isWhole, t.id, uint64(max(t.sizeHint, t.window.getEnd()))
	for {
		remote, err := t.findPeer(s.member).openCopy(t.ctx, t.Replica.DigestScheme(), request)
		if err != nil {
			return vote{err: err}
		}
		result := send(remote)
		remote.close()
		if !remote.wasClosedWhileIdle || t.ctx.Err() != nil {
			return result
		}
	}
}

// streamWithRetries starts over after a transient failure, such as a restart, until the content ends.
func (s *sink) streamWithRetries() vote {
	t := s.transfer
	for delay, restartCount := minRetryDelay, 0; ; delay = min(2*delay, maxRetryDelay) {
		result := s.streamOnce()
		if result.kind == protocol.Vote_VOTE_STORED {
			return result
		}
		s.failure.Store(&result)
		if s.writtenSize.Swap(-1) > 0 {
			restartCount++
		}
		if !s.isRetryable(result) || t.sum.Load() != nil || restartCount > maxRestartCount {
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

// isRetryable reports whether another attempt may have a better result. A peer that has just
// restarted refuses keys for which it could have forgotten a vote, until it has ruled that out.
func (s *sink) isRetryable(failure vote) bool {
	isSealed := s.transfer.Replica.Volume().State >= protocol.VolumeState_VOLUME_STATE_SEALING
	return failure.kind == protocol.Vote_VOTE_UNKNOWN || failure.kind == protocol.Vote_VOTE_CLOSED && s.peer != nil && !isSealed
}

func (s *sink) streamOnce() vote {
	t := s.transfer
	if s.peer != nil {
		return s.callPeer(false, func(remote *remoteCopy) vote { return s.streamTo(remote) })
	}
	local, err := t.replicator.openCopy(&t.Target, t.id, t.sizeHint)
	if err != nil {
		return t.makeVote(err)
	}
	defer local.close()
	return s.streamTo(local)
}

func (s *sink) streamTo(destination copyWriter) vote {
	t := s.transfer
	refusal, isWritten := destination.write(nil)
	for offset := int64(0); isWritten; {
		s.failure.Store(nil)
		s.writtenSize.Store(offset)
		t.trimWindow()
		t.progress.Notify()
		for offset == t.window.getEnd() {
			if sum := t.sum.Load(); sum != nil && sum.Size == offset {
				return destination.commit(*sum)
			}
			if t.needsProbe.Load() && !s.isProbed.Load() {
				if refusal, isWritten = destination.write(nil); !isWritten {
					return refusal
				}
				s.isProbed.Store(true)
				t.progress.Notify()
			}
			if err := s.waitForChange(nil); err != nil {
				return vote{err: err}
			}
		}
		var err error
		if offset, err = s.useExtent(offset, func(segments [][]byte) { refusal, isWritten = destination.write(segments) }); err != nil {
			return vote{err: err}
		}
	}
	return refusal
}
