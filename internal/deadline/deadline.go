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
}

// NewCoarse returns a deadline that calls set, such as net.Conn.SetReadDeadline, to move.
func NewCoarse(set func(time.Time) error) Coarse { return Coarse{set: set} }

// Extend makes the deadline expire after timeout, or up to 1/32 of it earlier, unless it is pinned.
func (d *Coarse) Extend(timeout time.Duration) {
	if d.isPinned {
		return
	}
	if remaining := time.Until(d.expiry); remaining > timeout || remaining < timeout-timeout/toleranceDivisor {
		d.expiry = time.Now().Add(timeout)
		_ = d.set(d.expiry) // On a closed socket, the read or write fails too.
	}
}

// Pin sets the deadline to expiry, and disables Extend until Unpin.
func (d *Coarse) Pin(expiry time.Time) error {
	d.expiry, d.isPinned = expiry, true
	return d.set(expiry)
}

// PinApproximately is Pin with the tolerance of Extend.
func (d *Coarse) PinApproximately(expiry time.Time) error {
	if extension := expiry.Sub(d.expiry); extension >= 0 && extension < time.Until(expiry)/toleranceDivisor {
		d.isPinned = true
		return nil
	}
	return d.Pin(expiry)
}

// Unpin enables Extend again. It does not move the deadline.
func (d *Coarse) Unpin() { d.isPinned = false }
