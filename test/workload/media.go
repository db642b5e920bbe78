package workload

import (
	"io"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	slowClientPercent = 25
	// A slow client moves slowBytesPerSecond, or what ends its transfer in maxSlowDuration.
	slowBytesPerSecond = 100_000
	maxSlowDuration    = 12 * time.Second
	// One in stallInterval slow transfers stalls once.
	stallInterval    = 4
	maxStallDuration = 5 * time.Second
	slowBufferSize   = 64 << 10
)

// runMediaScenario runs a scenario on photos and videos.
func (s *scenario) runMediaScenario() {
	s.files = s.mediaFiles
	s.http.isSlow = s.random.IntN(100) < slowClientPercent
	s.runRandomScenario()
}

// runArchiveScenario fills the archive, and then only reads it.
func (s *scenario) runArchiveScenario() {
	s.files = s.archivedFiles
	s.pickRoute()
	switch {
	case s.files.getLiveBytes() >= s.config.MaxLiveBytes:
		s.readFile()
	case s.random.IntN(3) == 0:
		s.uploadThroughClient()
	default:
		s.uploadOverHTTP()
	}
}

// limitReceiveBuffer keeps the kernel from accepting a download for a slow client.
func limitReceiveBuffer(_, _ string, connection syscall.RawConn) (err error) {
	controlErr := connection.Control(func(descriptor uintptr) {
		err = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 2*slowBufferSize)
	})
	if controlErr != nil {
		return controlErr
	}
	return err
}

// slowReader passes a body at the speed of a phone.
type slowReader struct {
	source         io.Reader
	isStopping     *atomic.Bool
	bytesPerSecond int64
	dueTime        time.Time
	// bytesUntilStall is negative after the stall, and exceeds the size if there is none.
	bytesUntilStall int64
}

func (d *httpDriver) newSlowReader(source io.Reader, size int64) *slowReader {
	return &slowReader{
		source: source, isStopping: &d.isStopping, dueTime: time.Now(), bytesUntilStall: rand.Int64N(stallInterval * size),
		bytesPerSecond: max(slowBytesPerSecond, size/int64(maxSlowDuration/time.Second)),
	}
}

func (r *slowReader) Read(buffer []byte) (int, error) {
	if !r.isStopping.Load() {
		time.Sleep(time.Until(r.dueTime))
	}
	size, err := r.source.Read(buffer[:min(len(buffer), slowBufferSize)])
	r.dueTime = r.dueTime.Add(time.Duration(int64(size) * int64(time.Second) / r.bytesPerSecond))
	if 0 <= r.bytesUntilStall && r.bytesUntilStall < int64(size) {
		r.dueTime = r.dueTime.Add(rand.N(maxStallDuration))
	}
	r.bytesUntilStall -= int64(size)
	return size, err
}
