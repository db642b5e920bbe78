package replog

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
)

// stallThreshold is the lateness of the log's goroutine that is worth a warning. If the goroutine
// was not busy meanwhile, the whole process was paused or starved.
const stallThreshold = 250 * time.Millisecond

// inputs is what has arrived for the node since its last Flush.
type inputs struct {
	proposals []request
	reads     []func(*ReadRound, error)
	waits     []waitRequest
	messages  []receivedMessage
	jobs      []*Job
	tasks     []func()
}

// inbox passes inputs to the goroutine of Run, which takes them all at once.
type inbox struct {
	mutex sync.Mutex
	inputs
	isClosed bool
	wake     async.Signal
}

// push appends input to queue, which is a field of box.
func push[T any](box *inbox, queue *[]T, input T) error {
	box.mutex.Lock()
	defer box.mutex.Unlock()
	switch {
	case box.isClosed:
		return errStopped
	case len(*queue) >= maxQueueLength:
		return ErrOverloaded
	}
	if *queue = append(*queue, input); len(*queue) == 1 {
		box.wake.Notify()
	}
	return nil
}

// swap exchanges the pending inputs with previous, whose memory it reuses.
func (box *inbox) swap(previous *inputs) {
	emptied := inputs{
		proposals: emptySlice(previous.proposals),
		reads:     emptySlice(previous.reads),
		waits:     emptySlice(previous.waits),
		messages:  emptySlice(previous.messages),
		jobs:      emptySlice(previous.jobs),
		tasks:     emptySlice(previous.tasks),
	}
	box.mutex.Lock()
	defer box.mutex.Unlock()
	*previous, box.inputs = box.inputs, emptied
}

func (box *inbox) close() {
	box.mutex.Lock()
	defer box.mutex.Unlock()
	box.isClosed = true
}

func emptySlice[T any](slice []T) []T { return slices.Delete(slice, 0, len(slice)) }

// driver is the Driver of a Log.
type driver struct{ *Log }

func (d driver) StartJob(job *Job) {
	d.jobs.Go(func() {
		start := time.Now()
		job.Run()
		if job.Kind == JobCommit {
			d.metrics.syncLatency.Observe(time.Since(start).Seconds())
		}
		_ = push(&d.inbox, &d.inbox.jobs, job) // It fails only after the node has stopped.
	})
}

// Run serves the log until ctx ends, when it returns nil, or until the disk fails.
func (l *Log) Run(ctx context.Context) error {
	l.fs.isRetrying.Store(true)
	err := l.runLoop(ctx)
	l.fs.isRetrying.Store(false)
	l.inbox.close()
	var remaining inputs
	l.inbox.swap(&remaining)
	l.submitRequests(&remaining)
	l.node.failRequests(never)
	l.node.snapshots.cancelJobs()
	l.jobs.Wait()
	return errors.Join(err, l.node.Close())
}

func (l *Log) runLoop(ctx context.Context) error {
	l.startTime = time.Now()
	timer := time.NewTimer(0)
	defer timer.Stop()
	var isConfirmed bool
	var pending inputs
	var timerDeadline, wakeDeadline, nextStatusTime, busyTime time.Duration
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-l.inbox.wake:
		case <-timer.C:
			timerDeadline = never
		}
		l.inbox.swap(&pending)
		now := time.Since(l.startTime)
		if lateness := now - wakeDeadline; lateness > stallThreshold {
			l.config.Logger.Warn("log was stalled", "duration", lateness, "busy", busyTime)
		}
		l.node.SetTime(now)
		for _, job := range pending.jobs {
			l.node.Complete(job)
		}
		for i := range pending.messages {
			l.deliverMessage(l.node, &pending.messages[i], now)
		}
		l.submitRequests(&pending)
		if err := l.checkRollback(); err != nil {
			return err
		}
		deadline, err := l.node.Flush()
		if err != nil {
			return err
		}
		if isConfirmed != l.node.comparisons.isConfirmed {
			isConfirmed = !isConfirmed
			l.publishConfirmation(isConfirmed)
		}
		if now >= nextStatusTime {
			l.publishStatus()
			nextStatusTime = now + statusInterval
		} else {
			deadline = min(deadline, nextStatusTime)
		}
		wakeDeadline, busyTime = max(deadline, now), time.Since(l.startTime)-now
		l.metrics.busySeconds.Add(busyTime.Seconds())
		// A timer that fires early costs one Flush, which is less than resetting it every time.
		if deadline < timerDeadline {
			timerDeadline = deadline
			timer.Reset(deadline - now - busyTime)
		}
	}
}

func (l *Log) submitRequests(pending *inputs) {
	for i, proposal := range pending.proposals {
		if i == 0 { // Those that arrive together mostly share a batch, so one represents them.
			proposal.done = l.metrics.measureProposal(proposal.Class, proposal.done)
		}
		l.node.Propose(proposal.Proposal, proposal.done)
	}
	for i, done := range pending.reads {
		if i == 0 {
			done = measureCallback(l.metrics.readLatency, done)
		}
		l.node.Read(done)
	}
	for _, wait := range pending.waits {
		l.node.addWait(wait)
	}
	for _, task := range pending.tasks {
		task()
	}
}
