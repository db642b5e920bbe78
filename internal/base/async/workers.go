package async

import (
	"context"
	"sync"
)

const (
	// maxIdleWorkerCount bounds the stacks that a burst leaves behind to 4 MiB.
	maxIdleWorkerCount = 512
	// workerFrameSize makes the stack 8 KiB, which a read or a delete does not exceed.
	workerFrameSize = 6 << 10
)

// WorkerPool runs short tasks on goroutines that it reuses. Starting a goroutine and growing its
// stack was a tenth of the CPU of a small read (journal/small-files.md).
type WorkerPool struct {
	mutex    sync.Mutex
	idle     []chan func() // The last has run most recently, so its stack is in the processor's cache.
	isClosed bool
}

// NewWorkerPool returns a pool that keeps idle goroutines until ctx ends.
func NewWorkerPool(ctx context.Context) *WorkerPool {
	p := new(WorkerPool)
	context.AfterFunc(ctx, p.close)
	return p
}

// Go is like a go statement: it does not wait, however many tasks are running.
func (p *WorkerPool) Go(task func()) {
	if tasks := p.takeIdle(); tasks != nil {
		tasks <- task
	} else {
		go p.runWorker(task)
	}
}

func (p *WorkerPool) runWorker(task func()) {
	growStack(0)
	for tasks := make(chan func(), 1); task != nil; task = <-tasks {
		task()
		if !p.addIdle(tasks) {
			return
		}
	}
}

// takeIdle returns nil if no worker is idle.
func (p *WorkerPool) takeIdle() (tasks chan func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		tasks, p.idle = p.idle[last], p.idle[:last]
	}
	return tasks
}

// addIdle returns false if the worker must end.
func (p *WorkerPool) addIdle(tasks chan func()) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idle) == maxIdleWorkerCount {
		return false
	}
	p.idle = append(p.idle, tasks)
	return true
}

func (p *WorkerPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.idle, p.isClosed = nil, true
}

// growStack grows the stack while it is empty. Growing it on demand adjusts every frame of a deep
// call (journal/restart-backlog.md). It takes index only to keep the compiler from removing its frame.
//
//go:noinline
func growStack(index int) byte {
	var frame [workerFrameSize]byte
	frame[index] = 1
	return frame[workerFrameSize-1-index]
}
