package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/process/ballast"
)

const (
	closedLoopConcurrency = 256
	openLoopConcurrency   = 4096
	// ballastSize is untouched memory that counts as live heap. A collection delays every
	// request for 10 ms, so with the default --gc-percent there is one for each 1.5 GiB of garbage.
	ballastSize = 192 << 20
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
	defer debug.SetGCPercent(debug.SetGCPercent(cmp.Or(c.GCPercent, 100)))
	if c.Threads > 0 {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(c.Threads))
	}
	defer runtime.KeepAlive(ballast.Allocate(ballastSize))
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

	if fileCount := r.catalog.countFiles(); c.ReadBack {
		err := r.forEach(ctx, fileCount, func(ctx context.Context, index int) error {
			f := r.catalog.get(index)
			return r.read(ctx, f, 0, f.content.size)
		})
		if err != nil {
			return nil, fmt.Errorf("read back: %w", err)
		}
		report.ReadBackCount = fileCount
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
	fileCount := r.catalog.countFiles()
	if fileCount == 0 {
		return 0, errNoFile
	}
	f := r.catalog.get(drawZipf(random, r.Zipf, fileCount))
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
