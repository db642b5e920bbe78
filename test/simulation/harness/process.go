//go:build !deterministic

package harness

import "time"

// IsDeterministic reports whether BuildDeterministic has built this binary. Only then does a seed repeat, can a
// Process be paused or have its own clock, and does the clock advance while a goroutine waits for a mutex.
const IsDeterministic = false

// Process is a group of goroutines with its own clocks.
type Process struct{}

// NewProcess returns a process whose monotonic clock has a random origin, so its periodic tasks have their own phase.
func NewProcess() *Process { return new(Process) }

// Enter adds the calling goroutine to the process, and with it all goroutines and timers that it creates.
func (*Process) Enter() {}

// SetPaused is SIGSTOP or SIGCONT. It needs IsDeterministic.
func (*Process) SetPaused(isPaused bool) { requireZero(isPaused) }

// SetClockOffset sets the error of the wall clock. It needs IsDeterministic.
func (*Process) SetClockOffset(nanoseconds int64) { requireZero(nanoseconds) }

// ShiftMonotonicClock adds to the monotonic clock. A suspension of the host is a pause whose duration is subtracted before its end. It needs IsDeterministic.
func (*Process) ShiftMonotonicClock(nanoseconds int64) { requireZero(nanoseconds) }

// RedirectDials connects every net.Dialer through source, for code without a dial.Connector. It needs IsDeterministic.
func RedirectDials(source *Endpoint) { requireZero(source) }

func requireZero[Value comparable](value Value) {
	if value != *new(Value) {
		panic("pauses, clock offsets and redirected dials need a binary from BuildDeterministic")
	}
}

func seedRuntime(uint64) {}

func getBubbleUnixNano() int64 { return time.Now().UnixNano() }
