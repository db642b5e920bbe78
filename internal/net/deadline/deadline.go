// Package deadline moves the deadline of a socket without moving a runtime timer for each read or write.
package deadline

import "time"

// toleranceDivisor is the ratio of a timeout to the time by which it may expire early.
const toleranceDivisor = 32

// Coarse is the read or the write deadline of a socket. It is not safe for concurrent use.
type Coarse struct {
	set      func(time.Time) error
	expiry   time.Time
	isPinned bool
	// pinnedExpiry differs from expiry until Extend has applied it.
	pinnedExpiry time.Time
}

// NewCoarse returns a deadline that calls set, such as net.Conn.SetReadDeadline, to move.
func NewCoarse(set func(time.Time) error) Coarse { return Coarse{set: set} }

// Extend must precede each read or write. It makes the deadline expire after timeout, or up to 1/32 of it earlier, unless it is pinned.
func (d *Coarse) Extend(timeout time.Duration) {
	expiry := d.pinnedExpiry
	if !d.isPinned {
		if remaining := time.Until(d.expiry); remaining <= timeout && remaining >= timeout-timeout/toleranceDivisor {
			return
		}
		expiry = time.Now().Add(timeout)
	}
	if !expiry.Equal(d.expiry) {
		d.expiry = expiry
		_ = d.set(expiry) // On a closed socket, the read or write fails too.
	}
}

// Pin makes each Extend until Unpin set the deadline to expiry. Input that is already buffered thus costs no timer.
func (d *Coarse) Pin(expiry time.Time) { d.pinnedExpiry, d.isPinned = expiry, true }

// HasExpired reports whether the deadline that Extend set has passed.
func (d *Coarse) HasExpired() bool { return time.Until(d.expiry) <= 0 }

// Unpin lets Extend use its timeout again. It does not move the deadline.
func (d *Coarse) Unpin() { d.isPinned = false }
