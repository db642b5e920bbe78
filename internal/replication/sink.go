package replication

import (
	"context"
	"encoding/binary"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/bufferpool"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/storage"
)

// sink is the goroutine that passes a streamed upload to one replica, and records its vote.
type sink struct {
	fanout *fanout
	peer   *peer // nil for the local replica.
	ctx    context.Context
	cancel context.CancelCauseFunc

	// chunks is closed at the end of the content, after digest is set.
	chunks chan *bufferpool.Buffer
	digest storage.Digest
	// busyTime is the sum of the times that the replica took to accept chunks.
	busyTime atomic.Int64
	// isProbing is set until the replica has answered the last probe.
	isProbing atomic.Bool
	// hasSentAll is set once the sink holds no more chunks.
	hasSentAll atomic.Bool

	// mutex orders offers against the release of the queued chunks.
	mutex sync.Mutex
}

func (f *fanout) startSink(voterIndex int) *sink {
	s := &sink{fanout: f, peer: f.voters[voterIndex].peer, chunks: make(chan *bufferpool.Buffer, maxWindow+1)}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	go func() {
		var result ballot
		if s.peer == nil {
			result = f.replicator.voteOnStream(&f.Target, s.writeLocal)
		} else {
			result = s.writeRemote(voterIndex)
		}
		if cause := context.Cause(s.ctx); cause != nil && result.err != nil {
			result.err = cause
		}
		s.stop(errAborted)
		f.recordVote(voterIndex, result)
		s.fanout.progress.Notify()
	}()
	return s
}

// offer queues a reference to chunk, unless window chunks are queued.
func (s *sink) offer(chunk *bufferpool.Buffer, window int) (isAccepted, hasEnded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if hasEnded = s.ctx.Err() != nil; hasEnded || len(s.chunks) >= window {
		return false, hasEnded
	}
	chunk.Retain()
	s.chunks <- chunk
	return true, false
}

// sendProbe queues a frame that the replica answers once it has processed all earlier ones.
func (s *sink) sendProbe() {
	if s.isProbing.CompareAndSwap(false, true) {
		probe := s.fanout.buffers.Get(lengthSize)
		binary.LittleEndian.PutUint32(probe.Bytes, probeLength)
		s.offer(probe, maxWindow+1)
		probe.Release()
	}
}

func (s *sink) hasAnsweredProbe() bool { return !s.isProbing.Load() && s.ctx.Err() == nil }

func isProbe(frame []byte) bool { return binary.LittleEndian.Uint32(frame) == probeLength }

func (s *sink) endContent(digest storage.Digest) {
	s.digest = digest
	close(s.chunks)
}

// stop releases the queued chunks at once, even if the replica hangs in a write.
func (s *sink) stop(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cancel(cause)
	for {
		select {
		case chunk := <-s.chunks:
			if chunk == nil {
				return
			}
			chunk.Release()
		default:
			return
		}
	}
}

// finish is called with the outcome of the upload. After a success, the last replica gets a moment to catch up.
func (s *sink) finish(outcome error) {
	switch {
	case outcome != nil:
		s.stop(errAborted)
	case !s.hasSentAll.Load():
		time.AfterFunc(s.getLagLimit(), func() {
			if !s.hasSentAll.Load() && s.ctx.Err() == nil {
				s.dropAsLagging()
			}
		})
	}
}

func (s *sink) getBusyTime() time.Duration { return time.Duration(s.busyTime.Load()) }

func (s *sink) getLagLimit() time.Duration {
	if s.peer != nil && time.Now().UnixNano() < s.peer.laggingUntil.Load() {
		return 0
	}
	return maxLag
}

func (s *sink) dropAsLagging() {
	if s.peer != nil && s.getLagLimit() > 0 {
		s.peer.laggingUntil.Store(time.Now().Add(lagPenalty).UnixNano())
	}
	s.stop(errLagging)
}

// forEachFrame calls write for each content frame, and returns the digest.
func (s *sink) forEachFrame(write func(frame []byte) error) (storage.Digest, error) {
	for {
		var chunk *bufferpool.Buffer
		select {
		case chunk = <-s.chunks:
		case <-s.ctx.Done():
		}
		// stop takes chunks from the queue only after it has canceled ctx, so without that, none was skipped.
		if err := s.ctx.Err(); err != nil {
			if chunk != nil {
				chunk.Release()
			}
			return storage.Digest{}, err
		}
		if chunk == nil {
			s.hasSentAll.Store(true)
			return s.digest, nil
		}
		s.fanout.progress.Notify()
		startTime := time.Now()
		err := write(chunk.Bytes)
		s.busyTime.Add(int64(time.Since(startTime)))
		if err == nil && isProbe(chunk.Bytes) {
			s.isProbing.Store(false)
			s.fanout.progress.Notify()
		}
		if chunk.Release(); err != nil {
			return storage.Digest{}, err
		}
	}
}

func (s *sink) writeLocal(writer io.Writer) (storage.Digest, error) {
	return s.forEachFrame(func(frame []byte) error {
		_, err := writer.Write(frame[lengthSize:])
		return err
	})
}

func (s *sink) writeRemote(voterIndex int) ballot {
	stream, err := s.peer.takeStream(s.ctx)
	if err != nil {
		return ballot{err: err}
	}
	stopClosing := context.AfterFunc(s.ctx, stream.close)
	var digest storage.Digest
	if err = stream.writeFrame(encodeFrame(s.fanout.encode(s.fanout.voters[voterIndex].member))); err == nil {
		digest, err = s.forEachFrame(stream.writeFrame)
	}
	if err == nil {
		err = stream.writeFrame(appendFrame(appendFrame(nil, nil), digest[:]))
	}
	if err == nil {
		err = stream.conn.SetReadDeadline(time.Now().Add(replicaTimeout))
	}
	if err != nil {
		stream.close()
	}
	result := stream.readBallot()
	if stopClosing() && result.vote == protocol.Vote_VOTE_STORED {
		s.peer.returnStream(stream)
	} else {
		stream.close()
	}
	return result
}
