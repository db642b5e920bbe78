// Package stagetrace measures where a request spends its time, and keeps the slowest requests for a log.
package stagetrace

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
)

// SlowDelay is the duration, without that of the stage Client, from which a request is slow.
const SlowDelay = timeouts.Promised / 2

// Stage is something for which a request waits. Stages can overlap, and can occur more than once.
type Stage int

// The stages. docs/monitoring.md describes them.
const (
	Client Stage = iota
	Admission
	Queue
	Call
	Backoff
	Replication
	Metadata
	Log
	stageCount
)

func (s Stage) String() string {
	return [stageCount]string{"client", "admission", "queue", "call", "backoff", "replication", "metadata", "log"}[s]
}

// Trace is the context of a request, or of the successive requests of a connection. It is safe for concurrent use.
type Trace struct {
	context.Context
	// startOffset is the time.Duration from creationTime to the start of the request.
	creationTime time.Time
	startOffset  atomic.Int64
	durations    [stageCount]atomic.Int64
}

type traceKey struct{}

// New returns a trace that starts now.
func New(parent context.Context) *Trace { return &Trace{Context: parent, creationTime: time.Now()} }

// Value implements context.Context.
func (t *Trace) Value(key any) any {
	if key == (traceKey{}) {
		return t
	}
	return t.Context.Value(key)
}

// Reset starts the trace of the next request.
func (t *Trace) Reset() {
	t.startOffset.Store(int64(time.Since(t.creationTime)))
	for stage := range t.durations {
		t.durations[stage].Store(0)
	}
}

// Span is one occurrence of a stage.
type Span struct {
	total     *atomic.Int64
	startTime time.Time
}

// StartSpan returns a span of the trace of ctx. It records nothing if ctx has none.
func StartSpan(ctx context.Context, stage Stage) Span {
	if trace, found := ctx.Value(traceKey{}).(*Trace); found {
		return Span{&trace.durations[stage], time.Now()}
	}
	return Span{}
}

// End adds the duration of the span to its stage.
func (s Span) End() {
	if s.total != nil {
		s.total.Add(int64(time.Since(s.startTime)))
	}
}

// SlowRequest is the trace of a finished request.
type SlowRequest struct {
	Operation string
	StartTime time.Time
	// Delay excludes the stage Client.
	Delay     time.Duration
	Durations [stageCount]time.Duration
	// SlowCount is set by the Recorder: the slow requests of Operation, of which this is the slowest.
	SlowCount int
}

// maxOperationCount bounds the log, since a client chooses the method of an HTTP request.
const maxOperationCount = 8

// Recorder keeps the slowest request of each operation. The zero value is ready to use, and a nil Recorder keeps none.
type Recorder struct {
	mutex   sync.Mutex
	slowest []SlowRequest
}

// RecordRequest takes a request that has just ended. operation must contain no id or token.
func (r *Recorder) RecordRequest(trace *Trace, operation string) {
	startTime := trace.creationTime.Add(time.Duration(trace.startOffset.Load()))
	delay := time.Since(startTime) - time.Duration(trace.durations[Client].Load())
	if delay < SlowDelay {
		return
	}
	request := SlowRequest{Operation: operation, StartTime: startTime, Delay: delay}
	for stage := range trace.durations {
		request.Durations[stage] = time.Duration(trace.durations[stage].Load())
	}
	r.AddSlowRequest(request)
}

// AddSlowRequest is RecordRequest for work without a context.
func (r *Recorder) AddSlowRequest(request SlowRequest) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := slices.IndexFunc(r.slowest, func(other SlowRequest) bool { return other.Operation == request.Operation })
	if index < 0 {
		if request.SlowCount = 1; len(r.slowest) < maxOperationCount {
			r.slowest = append(r.slowest, request)
		}
		return
	}
	slowest := &r.slowest[index]
	slowest.SlowCount++
	if request.SlowCount = slowest.SlowCount; request.Delay > slowest.Delay {
		*slowest = request
	}
}

// TakeSlowest returns the slowest request of each operation since the last call.
func (r *Recorder) TakeSlowest() (slowest []SlowRequest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	slowest, r.slowest = r.slowest, nil
	return slowest
}
