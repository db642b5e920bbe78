package rpc

import "time"

// coarseDeadline keeps a socket's deadline between 15/16 of timeout and timeout
// away, without moving a runtime timer for each frame.
type coarseDeadline struct {
	set        func(time.Time) error
	timeout    time.Duration
	extendedAt time.Time
}

func (d *coarseDeadline) extend() {
	if time.Since(d.extendedAt) > d.timeout/16 {
		d.extendedAt = time.Now()
		_ = d.set(d.extendedAt.Add(d.timeout)) // On failure, the next read or write fails too.
	}
}
