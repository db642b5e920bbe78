package async

import (
	"context"
	"sync"
)

// Tracker counts tasks in progress. Unlike with a sync.WaitGroup, a task may begin
// during Wait, and Wait can be canceled. The zero value is ready to use.
type Tracker struct {
	mutex sync.Mutex
	count int
	// idle, if not nil, is closed when count reaches 0.
	idle chan struct{}
}

// Begin adds a task, until End.
func (t *Tracker) Begin() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.count++
}

// End removes a task.
func (t *Tracker) End() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.count--
	if t.count == 0 && t.idle != nil {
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

// Wait returns when no task is in progress, or when ctx ends.
func (t *Tracker) Wait(ctx context.Context) {
	t.mutex.Lock()
	if t.count == 0 {
		t.mutex.Unlock()
		return
	}
	if t.idle == nil {
		t.idle = make(chan struct{})
	}
	idle := t.idle
	t.mutex.Unlock()
	select {
	case <-idle:
	case <-ctx.Done():
	}
}
