package async

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Tracker counts tasks in progress. Unlike with a sync.WaitGroup, a task may begin
// during Wait, and Wait can be canceled. The zero value is ready to use.
type Tracker struct {
	count atomic.Int64
	// isAwaited is set by the first Wait. Until then, a task takes no lock.
	isAwaited, isStopped atomic.Bool

	mutex sync.Mutex
	// idle, if not nil, is closed when count is 0.
	idle chan struct{}
}

// Begin adds a task, until End.
func (t *Tracker) Begin() { t.count.Add(1) }

// End removes a task.
func (t *Tracker) End() {
	if t.count.Add(-1) == 0 && t.isAwaited.Load() {
		t.wakeIfIdle()
	}
}

func (t *Tracker) wakeIfIdle() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.idle != nil && t.count.Load() == 0 {
		close(t.idle)
		t.idle = nil
	}
}

// Go runs task in a new goroutine.
func (t *Tracker) Go(task func()) {
	t.Begin()
	go func() {
		defer t.End()
		task()
	}()
}

// AfterFunc is time.AfterFunc for a task that is counted while it runs, and that does not start after Stop.
func (t *Tracker) AfterFunc(delay time.Duration, task func()) *time.Timer {
	return time.AfterFunc(delay, func() {
		t.Begin()
		defer t.End()
		if !t.isStopped.Load() {
			task()
		}
	})
}

// Stop cancels all present and future timers of AfterFunc, and waits until no task is in progress.
func (t *Tracker) Stop() {
	t.isStopped.Store(true)
	t.Wait(context.Background())
}

// Wait returns when no task is in progress, or when ctx ends.
func (t *Tracker) Wait(ctx context.Context) {
	t.isAwaited.Store(true)
	t.mutex.Lock()
	if t.idle == nil {
		t.idle = make(chan struct{})
	}
	idle := t.idle
	t.mutex.Unlock()
	t.wakeIfIdle()
	select {
	case <-idle:
	case <-ctx.Done():
	}
}
