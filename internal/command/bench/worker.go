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

var errNotSent = errors.New("not sent: delayed for more than --max-delay")

func (r *run) generateLoad(ctx context.Context) {
	var workers sync.WaitGroup
	startWorker := func(index int, getSendTime func() (time.Time, bool)) {
		workers.Go(func() { r.work(rand.New(rand.NewPCG(r.seed, uint64(index))), getSendTime) })
	}
	if r.Rate > 0 {
		pool := workerPool{limit: cmp.Or(r.Concurrency, openLoopConcurrency), startWorker: startWorker}
		pool.hasEnded.L = &pool.mutex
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

// maxIdleWorkers ends the workers that a stall has left behind. Each collection
// would scan their stacks, and so cause the next stall.
const maxIdleWorkers = 1024

// workerPool starts workers on demand and reuses the most recent first, whose
// stacks are still in the processor's cache. One goroutine calls dispatch and close.
type workerPool struct {
	limit        int
	startWorker  func(index int, getSendTime func() (time.Time, bool))
	startedCount int

	mutex     sync.Mutex
	busyCount int
	hasEnded  sync.Cond // Signaled when busyCount falls.
	idle      []chan time.Time
}

// takeIdle waits until another operation may start. It returns nil if no worker is idle.
func (p *workerPool) takeIdle() (inbox chan time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.busyCount == p.limit {
		p.hasEnded.Wait()
	}
	p.busyCount++
	if last := len(p.idle) - 1; last >= 0 {
		inbox, p.idle = p.idle[last], p.idle[:last]
	}
	return inbox
}

// addIdle closes inbox if its worker is not needed.
func (p *workerPool) addIdle(inbox chan time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.busyCount--
	p.hasEnded.Signal()
	if len(p.idle) < maxIdleWorkers {
		p.idle = append(p.idle, inbox)
	} else {
		close(inbox)
	}
}

func (p *workerPool) dispatch(sendTime time.Time) {
	if inbox := p.takeIdle(); inbox != nil {
		inbox <- sendTime
		return
	}
	inbox, isNew := make(chan time.Time, 1), true
	p.startWorker(p.startedCount, func() (time.Time, bool) {
		if isNew {
			isNew = false
			return sendTime, true
		}
		p.addIdle(inbox)
		next, ok := <-inbox
		return next, ok
	})
	p.startedCount++
}

func (p *workerPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.busyCount > 0 {
		p.hasEnded.Wait()
	}
	for _, inbox := range p.idle {
		close(inbox)
	}
}

func (r *run) work(random *rand.Rand, getSendTime func() (time.Time, bool)) {
	var samples []sample
	const samplesPerFlush = 32
	ctx, cancel := context.Background(), func() {}
	for sendTime, ok := getSendTime(); ok; sendTime, ok = getSendTime() {
		if deadline, _ := ctx.Deadline(); deadline.Before(sendTime.Add(r.Timeout)) {
			cancel()
			ctx, cancel = context.WithDeadline(context.Background(), sendTime.Add(r.Timeout+sharedDeadlineSlack))
		}
		result := sample{operation: r.Mix.draw(random), offset: sendTime.Sub(r.recorder.start), err: ctx.Err()}
		if r.MaxDelay > 0 && time.Since(sendTime) > r.MaxDelay {
			result.err = errNotSent
		}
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
