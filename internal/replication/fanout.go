package replication

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/mosaic-lens/smalti/internal/async"
	"github.com/mosaic-lens/smalti/internal/bufferpool"
	"github.com/mosaic-lens/smalti/internal/rpc"
	"github.com/mosaic-lens/smalti/internal/storage"
	"github.com/mosaic-lens/smalti/internal/timeouts"
)

const (
	chunkSize = 256 << 10
	// A replica may be maxWindow chunks behind the client, or minWindow if memory is short.
	maxWindow = 16
	minWindow = 1

	// The last replica is dropped from an upload if it delays the others by
	// maxLag at once, or has taken twice as long as they have, plus lagAllowance.
	// For lagPenalty after that, no upload waits for it.
	maxLag       = 250 * time.Millisecond
	lagAllowance = 100 * time.Millisecond
	lagPenalty   = 5 * time.Second
)

var (
	errLagging = errors.New("dropped from the upload for lagging")
	errAborted = errors.New("the upload was aborted")
	errTimeout = rpc.Errorf(rpc.Unavailable, "fewer than two replicas made progress for %v", replicaTimeout)
)

// fanout sends one streamed upload to all replicas, at the pace of the second fastest.
type fanout struct {
	*upload
	buffers *bufferpool.Pool
	source  io.Reader
	sinks   []*sink
	// progress is signaled when a sink has room for a chunk, or has ended.
	progress async.Signal
	outcome  chan error

	hasher   xxh3.Hasher
	info     storage.FileInfo
	isAtEnd  bool
	deadline *time.Timer
}

// Upload saves the content of source, in bounded memory. No replica stores it
// unless source ends with io.EOF; any other error of source is returned.
func (r *Replicator) Upload(ctx context.Context, target Target, source io.Reader) (storage.FileInfo, error) {
	if err := r.buffers.Reserve(writerMemory, bufferpool.ShareStream); err != nil {
		return storage.FileInfo{}, err
	}
	defer r.buffers.Unreserve(writerMemory)
	f := &fanout{
		upload: r.newUpload(target), buffers: r.buffers, source: source, info: storage.FileInfo{Attributes: target.Attributes},
		progress: async.NewSignal(), outcome: make(chan error, 1), deadline: time.NewTimer(replicaTimeout),
	}
	defer f.deadline.Stop()
	f.done = func(err error) { f.outcome <- err }
	for index := range f.voters {
		f.sinks = append(f.sinks, f.startSink(index))
	}
	err := f.run()
	for _, s := range f.sinks {
		s.finish(err)
	}
	if errors.Is(err, errNoQuorum) {
		err = f.explainFailure(ctx, f.digestRemainder)
	}
	return f.info, err
}

func (f *fanout) run() error {
	for !f.isAtEnd {
		chunk, err := f.readChunk()
		if err == nil && len(chunk.Bytes) > lengthSize {
			err = f.distribute(chunk)
		}
		if chunk.Release(); err != nil {
			return err
		}
	}
	f.size = f.info.Size
	f.startWatchdog()
	for _, s := range f.sinks {
		s.endContent(f.info.Digest)
	}
	return <-f.outcome
}

// readChunk returns a content frame, even with an error.
func (f *fanout) readChunk() (*bufferpool.Buffer, error) {
	chunk := f.buffers.Get(lengthSize + chunkSize)
	count, err := ReadUntilFull(f.source, chunk.Bytes[lengthSize:])
	chunk.Bytes = chunk.Bytes[:lengthSize+count]
	binary.LittleEndian.PutUint32(chunk.Bytes, uint32(count))
	content := chunk.Bytes[lengthSize:]
	_, _ = f.hasher.Write(content) // Never fails.
	f.info.Size += int64(count)
	f.info.Checksum = crc32.Update(f.info.Checksum, castagnoli, content)
	if errors.Is(err, io.EOF) {
		f.info.Digest, f.isAtEnd, err = f.hasher.Sum128().Bytes(), true, nil
	}
	return chunk, err
}

// ReadUntilFull is like io.ReadFull, but returns the source's error unchanged, so
// that the end of the content (io.EOF) differs from a truncation.
func ReadUntilFull(source io.Reader, buffer []byte) (total int, err error) {
	for total < len(buffer) && err == nil {
		var count int
		count, err = source.Read(buffer[total:])
		total += count
	}
	return total, err
}

func (f *fanout) digestRemainder() (storage.Digest, error) {
	for !f.isAtEnd {
		chunk, err := f.readChunk()
		if chunk.Release(); err != nil {
			return storage.Digest{}, err
		}
	}
	return f.info.Digest, nil
}

// distribute queues chunk for every sink that has not ended, and drops a last sink that lags.
func (f *fanout) distribute(chunk *bufferpool.Buffer) error {
	window := minWindow
	if f.buffers.HasRoom(bufferpool.ShareOptional) {
		window = maxWindow
	}
	f.mutex.Lock()
	f.beginWaitLocked()
	f.mutex.Unlock()
	f.deadline.Reset(timeouts.Ping)
	var detectors []silenceDetector // One for each sink, from the first timeout on.
	waiting, accepted := slices.Clone(f.sinks), make([]*sink, 0, len(f.sinks))
	var lagTimer <-chan time.Time
	isProbing := false
	for {
		waiting = slices.DeleteFunc(waiting, func(s *sink) bool {
			isAccepted, hasEnded := s.offer(chunk, window)
			if isAccepted {
				accepted = append(accepted, s)
			}
			return isAccepted || hasEnded
		})
		switch {
		case len(accepted) < quorum:
		case len(waiting) == 0:
			return nil
		case lagTimer == nil:
			busyTime := max(accepted[0].getBusyTime(), accepted[1].getBusyTime())
			lagTimer = time.After(min(waiting[0].getLagLimit(), 2*busyTime+lagAllowance-waiting[0].getBusyTime()))
		case isProbing && accepted[0].hasAnsweredProbe() && accepted[1].hasAnsweredProbe():
			for _, s := range waiting {
				s.dropAsLagging()
			}
			return nil
		}
		select {
		case <-f.progress:
		case <-lagTimer:
			// A paused replica looks fast until its socket buffers are full, so the
			// other two must show that they are really waiting for this one.
			isProbing = true
			accepted[0].sendProbe()
			accepted[1].sendProbe()
		case err := <-f.outcome:
			return err
		case <-f.deadline.C:
			if time.Since(f.waitStartTime) >= replicaTimeout {
				return errTimeout
			}
			detectors = f.dropSilentSinks(waiting, detectors)
			f.deadline.Reset(timeouts.Request - timeouts.Ping)
		}
	}
}

// dropSilentSinks stops the waiting sinks that have not answered the previous ping, and pings the others.
func (f *fanout) dropSilentSinks(waiting []*sink, detectors []silenceDetector) []silenceDetector {
	if detectors == nil {
		detectors = make([]silenceDetector, len(f.sinks))
		f.mutex.Lock()
		f.startLookupLocked(timeouts.Request - timeouts.Ping)
		f.mutex.Unlock()
	}
	for index, s := range f.sinks {
		switch {
		case s.peer == nil || !slices.Contains(waiting, s):
		case detectors[index].isSilent():
			s.stop(errSilent)
		default:
			s.peer.ping(&detectors[index])
		}
	}
	return detectors
}
