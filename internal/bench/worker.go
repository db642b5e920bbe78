package bench

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"
)

// sharedDeadlineSlack is how long a worker reuses a context. A timer for each
// operation would cost more than an assign does.
const sharedDeadlineSlack = 100 * time.Millisecond

func (r *run) generateLoad(ctx context.Context) {
	var workers sync.WaitGroup
	startWorker := func(index int, getSendTime func() (time.Time, bool)) {
		workers.Go(func() { r.work(rand.New(rand.NewPCG(r.seed, uint64(index))), getSendTime) })
	}
	if r.Rate > 0 {
		pool := workerPool{limit: cmp.Or(r.Concurrency, openLoopConcurrency), startWorker: startWorker}
		pool.hasIdle.L = &pool.mutex
		r.schedule(ctx, pool.dispatch)
		pool.close()
	} else {
		for index := range cmp.Or(r.Concurrency, closedLoopConcurrency) {
			startWorker(index, func() (time.Time, bool) { return time.Now(), ctx.Err() == nil })
		}
	}
	workers.Wait()
}

// schedule dispatches every send time of the run, even if the workers fall behind.
func (r *run) schedule(ctx context.Context, dispatch func(time.Time)) {
	first := r.recorder.start.Add(-r.Warmup)
	for index := 0.0; !errors.Is(ctx.Err(), context.Canceled); index++ {
		offset := time.Duration(index * float64(time.Second) / float64(r.Rate))
		if offset >= r.Warmup+r.Duration {
			return
		}
		time.Sleep(time.Until(first.Add(offset)))
		dispatch(first.Add(offset))
	}
}

// workerPool starts workers on demand and reuses the most recent first, whose
// stacks are still in the processor's cache. One goroutine calls its methods.
type workerPool struct {
	limit        int
	startWorker  func(index int, getSendTime func() (time.Time, bool))
	startedCount int

	mutex   sync.Mutex
	hasIdle sync.Cond
	idle    []chan time.Time
}

// takeIdle returns nil if no worker is idle and shouldWait is false.
func (p *workerPool) takeIdle(shouldWait bool) (inbox chan time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.idle) == 0 && shouldWait {
		p.hasIdle.Wait()
	}
	if last := len(p.idle) - 1; last >= 0 {
		inbox, p.idle = p.idle[last], p.idle[:last]
	}
	return inbox
}

func (p *workerPool) dispatch(sendTime time.Time) {
	if inbox := p.takeIdle(p.startedCount == p.limit); inbox != nil {
		inbox <- sendTime
		return
	}
	inbox, isNew := make(chan time.Time, 1), true
	p.startWorker(p.startedCount, func() (time.Time, bool) {
		if isNew {
			isNew = false
			return sendTime, true
		}
		p.mutex.Lock()
		p.idle = append(p.idle, inbox)
		p.mutex.Unlock()
		p.hasIdle.Signal()
		next, ok := <-inbox
		return next, ok
	})
	p.startedCount++
}

func (p *workerPool) close() {
	for range p.startedCount {
		close(p.takeIdle(true))
	}
}

func (r *run) work(random *rand.Rand, getSendTime func() (time.Time, bool)) {
	var samples []sample
	const samplesPerFlush = 128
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
		if samples = append(samples, result); len(samples) == samplesPerFlush {
			r.recorder.add(samples)
			samples = samples[:0]
		}
	}
	cancel()
	r.recorder.add(samples)
}
