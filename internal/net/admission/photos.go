package admission

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// The counterparts of overloadUploadCount and overloadDelay. A hard disk needs a longer queue to reach its bandwidth.
const (
	overloadPhotoCount = 16
	overloadPhotoDelay = 2 * time.Second
)

var errTooManyPhotos = rpc.Errorf(rpc.Overloaded,
	"overloaded: more than %d large uploads wait for their replicas, and they take over %v", overloadPhotoCount, overloadPhotoDelay)

// PhotoLimiter bounds by time the queue of uploads that do not fit one frame. It counts one
// from the end of its content, so that a slow client adds nothing, but refuses it before that.
type PhotoLimiter struct {
	refusals prometheus.Counter

	mutex        sync.Mutex
	waitingCount int
	slowRun      slowRun
	isOverloaded bool
}

// Admit fails with rpc.Overloaded if an upload should not start. It does not block.
func (l *PhotoLimiter) Admit() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isOverloaded && l.waitingCount >= overloadPhotoCount {
		l.refusals.Inc()
		return errTooManyPhotos
	}
	return nil
}

// BeginWait is called when the content of an upload is complete.
func (l *PhotoLimiter) BeginWait() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.waitingCount++
}

// EndWait follows BeginWait. latency is as for UploadLimiter.End.
func (l *PhotoLimiter) EndWait(latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.waitingCount--
	l.isOverloaded = l.slowRun.record(latency > overloadPhotoDelay, time.Now())
}

// slowRun is a sequence of uploads that were all slow.
type slowRun struct {
	startTime time.Time // Zero if the last upload was not slow.
}

// record adds an upload that ends now, and reports whether the run has lasted overloadDuration.
func (r *slowRun) record(isSlow bool, now time.Time) bool {
	if !isSlow {
		r.startTime = time.Time{}
	} else if r.startTime.IsZero() {
		r.startTime = now
	}
	return isSlow && now.Sub(r.startTime) >= overloadDuration
}
