package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
)

const (
	closedLoopConcurrency = 256
	openLoopConcurrency   = 4096
)

// errNoFile skips an operation that has no file to act on.
var errNoFile = errors.New("no saved file")

// run is the state of one execution of a Command.
type run struct {
	*Command
	driver   driver
	seed     uint64
	catalog  catalog
	ids      idSet
	recorder *recorder
}

// Measure runs the workload, and calls onStart when the measurement begins. If
// ctx ends early, the report covers the time until then.
func (c *Command) Measure(ctx context.Context, config client.Config, onStart func()) (*Report, error) {
	if err := c.check(); err != nil {
		return nil, err
	}
	store, suffixLength, err := c.openDriver(config)
	if err != nil {
		return nil, err
	}
	defer store.Close()
	r := &run{Command: c, driver: store, seed: cmp.Or(c.Seed, rand.Uint64()), ids: idSet{suffixLength: suffixLength}}
	if c.Mix.needsFiles() {
		err := r.forEach(ctx, c.Preload, func(ctx context.Context, index int) error {
			_, err := r.upload(ctx, rand.New(rand.NewPCG(^r.seed, uint64(index))))
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("preload: %w", err)
		}
	}

	r.recorder = newRecorder(time.Now().Add(c.Warmup), c.Interval)
	defer time.AfterFunc(c.Warmup, onStart).Stop()
	loadCtx, cancel := context.WithTimeout(ctx, c.Warmup+c.Duration)
	defer cancel()
	r.generateLoad(loadCtx)
	report := r.recorder.buildReport(r.seed, min(c.Duration, time.Since(r.recorder.start)))

	if files := r.catalog.list(); c.ReadBack {
		err := r.forEach(ctx, len(files), func(ctx context.Context, index int) error {
			return r.read(ctx, files[index], 0, files[index].content.size)
		})
		if err != nil {
			return nil, fmt.Errorf("read back: %w", err)
		}
		report.ReadBackCount = len(files)
	}
	return report, nil
}

// forEach calls visit for each index below count, concurrently, until one fails.
func (r *run) forEach(ctx context.Context, count int, visit func(context.Context, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	for range min(cmp.Or(r.Concurrency, closedLoopConcurrency), closedLoopConcurrency) {
		group.Go(func() (err error) {
			for index := int(next.Add(1)) - 1; index < count && err == nil; index = int(next.Add(1)) - 1 {
				visitCtx, cancel := context.WithTimeout(ctx, r.Timeout)
				err = cmp.Or(ctx.Err(), visit(visitCtx, index))
				cancel()
			}
			return err
		})
	}
	return group.Wait()
}

func (r *run) generateLoad(ctx context.Context) {
	concurrency := closedLoopConcurrency
	getSendTime := func() (time.Time, bool) { return time.Now(), ctx.Err() == nil }
	if r.Rate > 0 {
		concurrency = openLoopConcurrency
		sendTimes := make(chan time.Time, 1<<16)
		go r.schedule(ctx, sendTimes)
		getSendTime = func() (time.Time, bool) {
			sendTime, ok := <-sendTimes
			return sendTime, ok
		}
	}
	var workers sync.WaitGroup
	for index := range cmp.Or(r.Concurrency, concurrency) {
		workers.Go(func() { r.work(rand.New(rand.NewPCG(r.seed, uint64(index))), getSendTime) })
	}
	workers.Wait()
}

// schedule emits every send time of the run, even if the workers fall behind.
func (r *run) schedule(ctx context.Context, sendTimes chan<- time.Time) {
	defer close(sendTimes)
	first := r.recorder.start.Add(-r.Warmup)
	for index := 0.0; !errors.Is(ctx.Err(), context.Canceled); index++ {
		offset := time.Duration(index * float64(time.Second) / float64(r.Rate))
		if offset >= r.Warmup+r.Duration {
			return
		}
		time.Sleep(time.Until(first.Add(offset)))
		sendTimes <- first.Add(offset)
	}
}

// sharedDeadlineSlack is how long a worker reuses a context. A timer for each
// operation would cost more than an assign does.
const sharedDeadlineSlack = 100 * time.Millisecond

func (r *run) work(random *rand.Rand, getSendTime func() (time.Time, bool)) {
	samples := make([]sample, 0, 256)
	ctx, cancel := context.Background(), func() {}
	for sendTime, ok := getSendTime(); ok; sendTime, ok = getSendTime() {
		if deadline, _ := ctx.Deadline(); deadline.Before(sendTime.Add(r.Timeout)) {
			cancel()
			ctx, cancel = context.WithDeadline(context.Background(), sendTime.Add(r.Timeout+sharedDeadlineSlack))
		}
		result := sample{operation: r.Mix.draw(random), offset: sendTime.Sub(r.recorder.start), err: ctx.Err()}
		if result.err == nil {
			result.size, result.err = r.perform(ctx, result.operation, random)
		}
		if errors.Is(result.err, errNoFile) {
			continue
		}
		result.latency = time.Since(sendTime)
		if samples = append(samples, result); len(samples) == cap(samples) {
			r.recorder.add(samples)
			samples = samples[:0]
		}
	}
	cancel()
	r.recorder.add(samples)
}

// perform runs and verifies one operation, and returns the bytes of content that it moved.
func (r *run) perform(ctx context.Context, operation Operation, random *rand.Rand) (int64, error) {
	switch operation {
	case Assign:
		id, err := r.driver.assign(ctx)
		if err != nil {
			return 0, err
		}
		return 0, r.ids.add(id)
	case Upload:
		return r.upload(ctx, random)
	case Delete:
		return 0, r.remove(ctx, r.catalog.claimForDelete(random))
	}
	files := r.catalog.list()
	if len(files) == 0 {
		return 0, errNoFile
	}
	f := files[drawZipf(random, r.Zipf, len(files))]
	if operation == Lookup {
		return 0, r.lookUp(ctx, f)
	}
	offset, length := int64(0), f.content.size
	if operation == ReadRange {
		length = min(length, int64(r.RangeSize))
		offset = random.Int64N(f.content.size - length + 1)
	}
	return length, r.read(ctx, f, offset, length)
}

func (r *run) upload(ctx context.Context, random *rand.Rand) (int64, error) {
	f := &file{content: content{stamp: random.Uint64(), size: r.Sizes.drawSize(random)}}
	size, err := r.driver.upload(ctx, f)
	if err != nil {
		return 0, err
	}
	if size != f.content.size {
		return 0, newWrongAnswer("%s was saved with %d bytes, expected %d", f.id, size, f.content.size)
	}
	r.catalog.add(f)
	return size, r.ids.add(f.id)
}

func (r *run) read(ctx context.Context, f *file, offset, length int64) error {
	return f.checkExistence(func() error {
		output := &verifier{content: f.content, offset: offset, end: offset + length}
		err := r.driver.read(ctx, f, output)
		if err == nil {
			err = output.finish()
		}
		if err != nil {
			return fmt.Errorf("read %s: %w", f.id, err)
		}
		return nil
	})
}

func (r *run) lookUp(ctx context.Context, f *file) error {
	return f.checkExistence(func() error {
		count, err := r.driver.lookUp(ctx, f)
		if err == nil && count == 0 {
			return newWrongAnswer("the lookup of %s has no location", f.id)
		}
		return err
	})
}

func (r *run) remove(ctx context.Context, f *file) error {
	if f == nil {
		return errNoFile
	}
	// "Not found" answers the retry of a delete that took effect.
	if err := r.driver.remove(ctx, f); err != nil && !errors.Is(err, errNotFound) {
		return err
	}
	f.state.Store(deleted)
	return nil
}
