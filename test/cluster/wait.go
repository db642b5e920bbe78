package cluster

import (
	"testing"
	"time"
)

const pollInterval = 10 * time.Millisecond

// WaitUntil polls condition on the calling goroutine until it returns true. It
// fails the test after timeout, with description as the unmet condition.
func WaitUntil(t testing.TB, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	deadline := time.Now().Add(timeout)
	for !condition() {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %v waiting until %s", timeout, description)
		}
		time.Sleep(pollInterval)
	}
}
