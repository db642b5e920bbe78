// Package audit writes one line of JSON for each delete and admin command, before it is executed. No upload or read waits for it.
package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// maxPendingBytes bounds the records that wait for a blocked or failing output.
const maxPendingBytes = 16 << 20

const flushTimeout = 2 * time.Second

var errQueueFull = fmt.Errorf("%d bytes of records are waiting for the output", maxPendingBytes)

// Event is what a caller has been authorized to do. Only Action is required.
type Event struct {
	Action     string `json:"action"`
	Collection string `json:"collection,omitempty"`
	File       string `json:"file,omitempty"`
	Bucket     string `json:"bucket,omitempty"`
	Key        string `json:"key,omitempty"`
	// Details is encoded as JSON.
	Details any `json:"details,omitempty"`
}

type record struct {
	Time    time.Time `json:"time"`
	Message string    `json:"msg"`
	Caller  string    `json:"caller"`
	Address string    `json:"address,omitempty"`
	Gateway string    `json:"gateway,omitempty"`
	Event
}

type batch struct {
	lines     []byte
	callbacks []func(struct{}, error)
}

// Log is safe for concurrent use. A nil Log records nothing.
type Log struct {
	outputName string
	// write returns the size of the lines that it keeps for its next call.
	write func([]byte) (backlogSize int, err error)
	// backlogSize is part of pendingBytes. Only writeBatch uses it.
	backlogSize  int
	batches      async.Coalescer[batch]
	pendingBytes atomic.Int64
	failureCount prometheus.Counter
	// writeStartTime is nil unless a write is in progress. lastError is nil unless the last write has failed.
	writeStartTime atomic.Pointer[time.Time]
	lastError      atomic.Pointer[error]
}

func newLog(outputName string, write func([]byte) (int, error), registerer prometheus.Registerer) *Log {
	l := &Log{outputName: outputName, write: write, failureCount: promauto.With(registerer).NewCounter(prometheus.CounterOpts{
		Name: "smalti_audit_log_failures_total", Help: "Deletes and admin commands whose audit records could not be written.",
	})}
	l.batches.MaxInFlight, l.batches.Process = 1, l.writeBatch
	return l
}

// NewStreamLog returns a log whose callers fail unless output, which is standard error, has accepted their records.
func NewStreamLog(output io.Writer, registerer prometheus.Registerer) *Log {
	return newLog("standard error", (&streamWriter{output: output}).writeLines, registerer)
}

// streamWriter keeps the lines that it could not write, since those of system events are not repeated, and writes them before the next.
type streamWriter struct {
	output  io.Writer
	backlog []byte
}

func (w *streamWriter) writeLines(lines []byte) (backlogSize int, _ error) {
	if w.backlog = append(w.backlog, lines...); len(w.backlog) == 0 {
		return 0, nil
	}
	writtenCount, err := w.output.Write(w.backlog)
	if err == nil {
		w.backlog = nil
		return 0, nil
	}
	// The output may end inside a line, so the next write starts with a newline and repeats that line.
	if w.backlog = w.backlog[bytes.LastIndexByte(w.backlog[:writtenCount], '\n')+1:]; !bytes.HasPrefix(w.backlog, []byte{'\n'}) {
		w.backlog = append([]byte{'\n'}, w.backlog...)
	}
	return len(w.backlog), err
}

// appendToFile syncs lines, and the directory entry of a new file. It first ends a line that a failed write has left incomplete.
func appendToFile(path string, lines []byte) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	lastByte := []byte{'\n'}
	if info.Size() == 0 {
		err = vfs.OS{}.SyncDir(filepath.Dir(path))
	} else if len(lines) > 0 {
		_, err = file.ReadAt(lastByte, info.Size()-1)
	}
	if err != nil {
		return err
	}
	if lastByte[0] != '\n' {
		lines = append([]byte{'\n'}, lines...)
	}
	_, err = file.Write(lines)
	return errors.Join(err, file.Sync())
}

// OpenFileLog returns a log whose callers fail unless their records are synced. It opens path
// for each batch, so a rotation only renames the file. Only its owner can read the file, because it has file ids.
func OpenFileLog(path string, registerer prometheus.Registerer) (*Log, error) {
	l := newLog("--audit-log", func(lines []byte) (int, error) { return 0, appendToFile(path, lines) }, registerer)
	if _, err := l.write(nil); err != nil {
		return nil, fmt.Errorf("--audit-log: %w", err)
	}
	return l, nil
}

// Record writes events in the name of the caller of ctx. If it fails, they must not be executed.
func (l *Log) Record(ctx context.Context, events ...Event) error {
	if l == nil || len(events) == 0 {
		return nil
	}
	caller, err := rpc.IdentifyCaller(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	if _, err := async.Await(ctx, func(done func(struct{}, error)) { l.queueRecords(caller, events, done) }); err != nil {
		return rpc.Errorf(rpc.Unavailable, "write the audit log to %s: %v", l.outputName, err)
	}
	return nil
}

// Flush writes the records that still wait, before the process exits.
func (l *Log) Flush() error {
	if l == nil || l.pendingBytes.Load() == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
	defer cancel()
	_, err := async.Await(ctx, func(done func(struct{}, error)) {
		l.batches.Join(func(next *batch) { next.callbacks = append(next.callbacks, done) })
	})
	if err != nil {
		return fmt.Errorf("write the last records of the audit log: %w", err)
	}
	return nil
}

// DescribeProblem returns why the output refuses records, or "". It does not block. After a failed write it starts
// another, so that the problem ends without a request.
func (l *Log) DescribeProblem() string {
	if l == nil {
		return ""
	}
	if startTime := l.writeStartTime.Load(); startTime != nil && time.Since(*startTime) > timeouts.Request {
		return "a write to " + l.outputName + " is blocked"
	}
	err := l.lastError.Load()
	if err == nil {
		return ""
	}
	l.batches.Join(func(next *batch) {
		if l.pendingBytes.Load() == 0 { // An empty write would succeed on a full disk.
			next.lines, _ = encodeRecords(rpc.Caller{Name: rpc.SystemCaller}, []Event{{Action: "CheckAuditLog"}}) // It has no Details that could fail.
			l.pendingBytes.Add(int64(len(next.lines)))
		}
	})
	return fmt.Sprintf("%.300s", (*err).Error())
}

// RecordSystemEvents does not block, and reports a failure only in the metric, so that files expire on time.
func (l *Log) RecordSystemEvents(events ...Event) {
	if l != nil && len(events) > 0 {
		l.queueRecords(rpc.Caller{Name: rpc.SystemCaller}, events, func(struct{}, error) {})
	}
}

func (l *Log) queueRecords(caller rpc.Caller, events []Event, done func(struct{}, error)) {
	lines, err := encodeRecords(caller, events)
	if err == nil && l.pendingBytes.Load() >= maxPendingBytes {
		err = errQueueFull
		l.batches.Join(func(*batch) {}) // It writes the backlog, if the output works again.
	}
	if err != nil {
		l.failureCount.Inc()
		done(struct{}{}, err)
		return
	}
	l.pendingBytes.Add(int64(len(lines)))
	l.batches.Join(func(next *batch) {
		next.lines, next.callbacks = append(next.lines, lines...), append(next.callbacks, done)
	})
}

func encodeRecords(caller rpc.Caller, events []Event) (lines []byte, _ error) {
	now := time.Now().UTC()
	for _, event := range events {
		line, err := json.Marshal(record{now, "audit", caller.Name, caller.Address, caller.Gateway, event})
		if err != nil {
			return nil, err
		}
		lines = append(append(lines, line...), '\n')
	}
	return lines, nil
}

func (l *Log) writeBatch(b *batch) {
	l.writeStartTime.Store(new(time.Now()))
	backlogSize, err := l.write(b.lines)
	if err == nil {
		l.lastError.Store(nil)
	} else {
		l.lastError.Store(&err)
	}
	l.writeStartTime.Store(nil)
	l.pendingBytes.Add(int64(backlogSize - l.backlogSize - len(b.lines)))
	l.backlogSize = backlogSize
	if err != nil {
		l.failureCount.Add(float64(len(b.callbacks)))
	}
	for _, callback := range b.callbacks {
		callback(struct{}{}, err)
	}
}
