package upload

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

const (
	// maxExtentSize bounds the first extent, which has to show whether the content fits one record.
	// The others end at multiples of storage.ExtentSize.
	maxExtentSize = storage.MaxAppendSize + bufferpool.SegmentSize
	// An extent ends early while memory is short: at minExtentSize if maxGatheringFraction of it is used, and at
	// a length that rises to maxExtentSize as that falls to minGatheringFraction. With one threshold for all
	// lengths, the uploads of thousands of slow clients would send gigabytes to the disks at the same moment.
	minExtentSize                              = 1 << 20
	minGatheringFraction, maxGatheringFraction = 0.55, 0.7

	// gracePeriod is how long the last replica may continue after the file is saved; repair
	// copies what it then lacks. shortGracePeriod applies while memory is short.
	gracePeriod      = 2 * time.Second
	shortGracePeriod = 250 * time.Millisecond
)

var (
	errLagging = errors.New("too far behind the other replicas")
	errAborted = errors.New("the upload was aborted")
)

// transfer coordinates an upload of more than protocol.MaxInlineSize bytes.
//
// It gathers the content in extents, and sends each in one burst, so a slow client holds memory at
// this server alone. Content of one extent is whole: a replica stores it as one record
// (whole.go). Any other is streamed at the pace of the second fastest replica.
type transfer struct {
	*upload
	id        uint64
	source    io.Reader // Writes to hasher.
	sizeHint  int64
	hasher    *digest.Hasher
	isAtEnd   bool
	startTime time.Time
	isSlow    bool

	window window
	sinks  []*sink // Empty until there is content to send.
	// isStreamed is set once the content is known not to be whole.
	isStreamed atomic.Bool
	// needsProbe is set if the content ends without a further extent, whose write would show that a replica has restarted.
	needsProbe atomic.Bool
	// sum is set once the replicas may vote.
	sum atomic.Pointer[digest.Sum]
	// progress is signaled when a sink has written an extent.
	progress async.Signal
	outcome  chan error

	// ctx bounds the sinks, which may outlive the request.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// userCount counts the request and the sinks that have not ended.
	userCount atomic.Int32
}

// Upload saves the content of source. No replica stores it unless source ends with io.EOF; any
// other error of source is returned. sizeHint is the approximate size, or negative.
func (r *Replicator) Upload(ctx context.Context, target Target, source io.Reader, sizeHint int64) (storage.FileInfo, error) {
	if target.Replica.IsDeleted(target.Key) {
		return storage.FileInfo{}, errDeleted
	}
	if sizeHint > protocol.MaxInlineSize {
		if err := r.admission.Photos.Admit(); err != nil {
			return storage.FileInfo{}, err
		}
	}
	head := r.buffers.NewContent(sizeHint)
	if sizeHint <= maxExtentSize {
		switch err := head.Fill(source, protocol.MaxInlineSize+1); {
		case err != nil && !errors.Is(err, io.EOF):
			head.Release()
			return storage.FileInfo{}, err
		case head.Size() <= protocol.MaxInlineSize:
			return async.Await(context.Background(), func(done func(storage.FileInfo, error)) {
				r.StartUpload(target, head.Segments()[0], head.Release, done)
			})
		}
	}
	t := r.newTransfer(target, head, source, sizeHint)
	err := t.run(head)
	t.endRequest(err)
	if errors.Is(err, errNoQuorum) {
		err = t.explainFailure(ctx, t.hashRemainder)
	}
	return t.describeFile(t.hasher.Sum()), err
}

func (r *Replicator) newTransfer(target Target, head *bufferpool.Content, remainder io.Reader, sizeHint int64) *transfer {
	target.blockChecksums = &storage.BlockChecksums{}
	t := &transfer{
		upload: r.newUpload(target), id: rand.Uint64(), sizeHint: sizeHint, hasher: target.Replica.DigestScheme().NewHasherWith(target.blockChecksums),
		startTime: time.Now(), progress: async.NewSignal(), outcome: make(chan error, 1),
	}
	for _, segment := range head.Segments() {
		_, _ = t.hasher.Write(segment)
	}
	t.source = io.TeeReader(remainder, t.hasher)
	t.done = func(err error) { t.outcome <- err }
	t.ctx, t.cancel = context.WithCancelCause(r.ctx)
	t.userCount.Store(1)
	return t
}

// run takes over head, the start of the first extent.
func (t *transfer) run(head *bufferpool.Content) error {
	var err error
	// Content that is known to be long is announced first, so that a refusal precedes it.
	if t.sizeHint <= maxExtentSize {
		err = t.fillExtent(head, maxExtentSize, func() { t.forwardIfFast(head) })
	}
	if err == nil {
		t.window.add(head) // First, because a stream may trim it.
		t.isStreamed.Store(!t.isAtEnd || head.Size() > storage.MaxAppendSize)
	}
	head.Release()
	if err == nil && t.isStreamed.Load() {
		t.wakeSinks()
		err = t.streamExtents()
	}
	if err != nil {
		return err
	}
	t.replicator.admission.Photos.BeginWait()
	t.endContent()
	err = <-t.outcome
	t.replicator.admission.Photos.EndWait(time.Duration(t.votingTime.Load()))
	return err
}

// streamExtents reads each extent while the replicas write the previous one.
func (t *transfer) streamExtents() error {
	if t.window.getEnd() == 0 {
		if err := t.waitForQuorum(); err != nil {
			return err
		}
	}
	for !t.isAtEnd {
		content := t.replicator.buffers.NewContent(-1)
		err := t.fillExtent(content, int(storage.ExtentSize-t.window.getEnd()%storage.ExtentSize), t.trimWindow)
		if err == nil {
			err = t.waitForQuorum()
		}
		if err != nil {
			content.Release()
			return err
		}
		t.window.add(content)
		t.needsProbe.Store(content.Size() == 0)
		content.Release()
		t.trimWindow()
		t.wakeSinks()
	}
	return t.waitForQuorum()
}

// fillExtent reads until content has size bytes, the source ends, or memory is short.
func (t *transfer) fillExtent(content *bufferpool.Content, size int, afterSegment func()) error {
	for content.Size() < size && content.Size() < computeExtentLimit(t.replicator.buffers.GetUsedFraction()) {
		segmentEnd := (content.Size()/bufferpool.SegmentSize + 1) * bufferpool.SegmentSize
		if err := content.Fill(t.source, segmentEnd); errors.Is(err, io.EOF) {
			t.isAtEnd = true
			return nil
		} else if err != nil {
			return err
		}
		afterSegment()
	}
	return nil
}

// computeExtentLimit returns the length at which an extent ends while usedFraction of the memory is in use.
func computeExtentLimit(usedFraction float64) int {
	spareFraction := max(0, maxGatheringFraction-usedFraction) / (maxGatheringFraction - minGatheringFraction)
	return minExtentSize + int(spareFraction*(maxExtentSize-minExtentSize))
}

func (t *transfer) hasSpareMemory() bool {
	return t.replicator.buffers.HasRoom(bufferpool.ShareOptional)
}

func (t *transfer) hashRemainder() (digest.Sum, error) {
	_, err := io.Copy(io.Discard, t.source)
	return t.hasher.Sum(), err
}

func (t *transfer) endContent() {
	sum := t.hasher.Sum()
	t.size = sum.Size
	t.startWatchdog()
	t.sum.Store(&sum)
	t.wakeSinks()
	for _, s := range t.sinks {
		s.retryNow.Notify()
	}
}

// countWritten returns the number of replicas that have written the first size bytes.
func (t *transfer) countWritten(size int64) (count int) {
	for _, s := range t.sinks {
		if s.writtenSize.Load() >= size {
			count++
		}
	}
	return count
}

// trimWindow keeps an extent that a quorum has written only while the last replica is likely to need it soon.
func (t *transfer) trimWindow() {
	t.window.trim(func(oldest *extent, windowSize int64) bool {
		writtenCount := t.countWritten(oldest.end)
		return replicaset.HasUploadQuorum(writtenCount) && (writtenCount == len(t.sinks) || windowSize > maxWindowSize ||
			time.Since(oldest.addedAt) > gracePeriod || !t.hasSpareMemory())
	})
}

// endRequest is called with the outcome of the upload.
func (t *transfer) endRequest(outcome error) {
	switch {
	case t.userCount.Add(-1) == 0 || outcome != nil:
		t.close(errAborted)
	case t.hasSpareMemory():
		t.replicator.releaseLater(t.ctx, gracePeriod, func() { t.close(errLagging) })
	default:
		t.replicator.releaseLater(t.ctx, shortGracePeriod, func() { t.close(errLagging) })
	}
}

// close stops the sinks, and frees the content. It is idempotent.
func (t *transfer) close(cause error) {
	t.cancel(cause)
	t.window.trim(func(*extent, int64) bool { return true })
}
