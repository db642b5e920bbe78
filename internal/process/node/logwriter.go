package node

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLineCount = 4096
	// logWriteTimeout is how long a caller waits for its line, which a crash would otherwise lose.
	logWriteTimeout  = 10 * time.Millisecond
	logFlushTimeout  = time.Second
	logFlushInterval = time.Millisecond
)

// logWriter keeps a log that is not being read from blocking the node. Each Write is one line.
type logWriter struct {
	queue                      chan logLine
	pendingCount, droppedCount atomic.Int64
}

type logLine struct {
	text    []byte
	written chan struct{}
}

func newLogWriter() *logWriter { return &logWriter{queue: make(chan logLine, maxQueuedLineCount)} }

// Write waits only if no earlier line is pending, and drops the line if the queue is full.
func (w *logWriter) Write(text []byte) (int, error) {
	pendingCount := w.pendingCount.Add(1)
	if pendingCount > maxQueuedLineCount {
		w.droppedCount.Add(1)
		w.pendingCount.Add(-1)
		return len(text), nil
	}
	line := logLine{bytes.Clone(text), make(chan struct{})}
	w.queue <- line
	if pendingCount == 1 {
		select {
		case <-line.written:
		case <-time.After(logWriteTimeout):
		}
	}
	return len(text), nil
}

// copyLines writes the queued lines to output. When it has caught up, it reports how many were dropped.
func (w *logWriter) copyLines(output io.Writer, reportDropped func(lineCount int64)) {
	for line := range w.queue {
		_, _ = output.Write(line.text) // There is no other output for the error.
		if len(w.queue) == 0 && w.droppedCount.Load() > 0 {
			reportDropped(w.droppedCount.Swap(0))
		}
		w.pendingCount.Add(-1)
		close(line.written)
	}
}

// flush waits up to logFlushTimeout for the queued lines.
func (w *logWriter) flush() {
	for deadline := time.Now().Add(logFlushTimeout); w.pendingCount.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(logFlushInterval)
	}
}
