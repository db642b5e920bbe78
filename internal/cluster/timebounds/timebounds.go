// Package timebounds describes the time according to a majority of the metadata nodes.
package timebounds

import "time"

const maxSpread = time.Second

// Bounds hold if the clocks of a majority of all metadata nodes are right, whichever nodes have answered.
type Bounds struct {
	// Earliest is not after the end of the call that returned it, and Latest is not before its start.
	Earliest, Latest time.Time
}

// IsPrecise reports whether the bounds agree within a second.
func (b Bounds) IsPrecise() bool { return b.Latest.Sub(b.Earliest) <= maxSpread }

// Add returns the bounds after duration has passed.
func (b Bounds) Add(duration time.Duration) Bounds {
	return Bounds{b.Earliest.Add(duration), b.Latest.Add(duration)}
}
