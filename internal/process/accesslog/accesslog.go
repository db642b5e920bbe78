// Package accesslog writes one line of JSON for each HTTP request. A slow log file delays no request.
package accesslog

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// queueLength is about half a second of a busy node's requests.
const queueLength = 16384

// closeTimeout keeps a blocked file from delaying the exit of the process.
const closeTimeout = 2 * time.Second

// Record is one line. It has neither the query nor Authorization, which may hold a token.
type Record struct {
	Time   time.Time `json:"time"`
	Client string    `json:"client"`
	Method string    `json:"method"`
	Path   string    `json:"path"`
	Status int       `json:"status"`
	// RequestBytes is the Content-Length, or -1.
	RequestBytes  int64   `json:"request_bytes"`
	ResponseBytes int64   `json:"response_bytes"`
	Seconds       float64 `json:"seconds"`
	ForwardedFor  string  `json:"forwarded_for,omitempty"`
	UserAgent     string  `json:"user_agent,omitempty"`
}

// NewRecord describes a request that starts now.
func NewRecord(r *http.Request) *Record {
	return &Record{
		Time: time.Now(), Client: r.RemoteAddr, Method: copyField(r.Method), Path: copyField(r.URL.Path), RequestBytes: r.ContentLength,
		ForwardedFor: copyField(r.Header.Get("X-Forwarded-For")), UserAgent: copyField(r.UserAgent()),
	}
}

// copyField bounds the memory of a queued record.
func copyField(text string) string {
	const maxLength = 256
	return strings.Clone(text[:min(len(text), maxLength)])
}

// Log is safe for concurrent use.
type Log struct {
	path         string
	file         atomic.Pointer[os.File]
	queue        chan *Record
	droppedCount prometheus.Counter
	stop         context.CancelFunc
	writer       sync.WaitGroup
}

// Open appends to the file at path.
func Open(path string, registerer prometheus.Registerer) (*Log, error) {
	l := &Log{path: path, queue: make(chan *Record, queueLength), droppedCount: promauto.With(registerer).NewCounter(prometheus.CounterOpts{
		Name: "smalti_access_log_dropped_total", Help: "Requests that the access log lacks, because its file was slow or failed.",
	})}
	if err := l.Reopen(); err != nil {
		return nil, err
	}
	var ctx context.Context
	ctx, l.stop = context.WithCancel(context.Background())
	l.writer.Go(func() { l.writeRecords(ctx) })
	return l, nil
}

// Reopen starts a new file after a rotation. Only its owner can read it, because a path permits reading its file.
func (l *Log) Reopen() error {
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("access log: %w", err)
	}
	if previous := l.file.Swap(file); previous != nil {
		return previous.Close()
	}
	return nil
}

// Add completes a record and queues it.
func (l *Log) Add(record *Record, status int, responseBytes int64) {
	record.Status, record.ResponseBytes, record.Seconds = status, responseBytes, time.Since(record.Time).Seconds()
	select {
	case l.queue <- record:
	default:
		l.droppedCount.Inc()
	}
}

func (l *Log) writeRecords(ctx context.Context) {
	var batch bytes.Buffer
	encoder := json.NewEncoder(&batch)
	for ctx.Err() == nil || len(l.queue) > 0 {
		select {
		case first := <-l.queue:
			_ = encoder.Encode(first) // A Record always encodes.
			queuedCount := len(l.queue)
			for range queuedCount {
				_ = encoder.Encode(<-l.queue)
			}
			if l.writeBatch(batch.Bytes()) != nil {
				l.droppedCount.Add(float64(1 + queuedCount))
			}
			batch.Reset()
		case <-ctx.Done():
		}
	}
}

func (l *Log) writeBatch(batch []byte) error {
	_, err := l.file.Load().Write(batch)
	if errors.Is(err, os.ErrClosed) { // Reopen has replaced the file.
		_, err = l.file.Load().Write(batch)
	}
	return err
}

// Close writes the queued records, and waits for that up to closeTimeout.
func (l *Log) Close() error {
	l.stop()
	closeErr := make(chan error, 1)
	go func() {
		l.writer.Wait()
		closeErr <- l.file.Load().Close()
	}()
	select {
	case err := <-closeErr:
		return err
	case <-time.After(closeTimeout):
		return fmt.Errorf("access log: the queued records were not written to %s within %s", l.path, closeTimeout)
	}
}
