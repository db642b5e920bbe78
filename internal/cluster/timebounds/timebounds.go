// Package timebounds describes the time according to a majority of the metadata nodes, or of the index nodes.
//
// A decision that something has expired uses Earliest, which has certainly passed. A lifetime starts
// at Latest, which does not precede the request. Whoever stores a Latest lowers it once the bounds permit.
package timebounds

import (
	"slices"
	"time"
)

const maxSpread = time.Second

// Bounds hold if the clocks of a majority of all nodes are right, whichever nodes have answered.
type Bounds struct {
	// Earliest is not after the end of the call that returned it, and Latest is not before its start.
	Earliest, Latest time.Time
}

// Compute needs at least majorityCount readings, which it sorts. Any majorityCount of them include a right one.
func Compute(readings []time.Time, majorityCount int) Bounds {
	slices.SortFunc(readings, time.Time.Compare)
	return Bounds{Earliest: readings[len(readings)-majorityCount], Latest: readings[majorityCount-1]}
}

// FindMedian sorts readings, and returns the later one of two medians.
func FindMedian(readings []time.Time) time.Time {
	slices.SortFunc(readings, time.Time.Compare)
	return readings[len(readings)/2]
}

// Clamp returns the time within the bounds that is nearest to estimate.
func (b Bounds) Clamp(estimate time.Time) time.Time {
	switch {
	case estimate.Before(b.Earliest):
		return b.Earliest
	case estimate.After(b.Latest):
		return b.Latest
	}
	return estimate
}

// IsPrecise reports whether the bounds agree within a second.
func (b Bounds) IsPrecise() bool { return b.Latest.Sub(b.Earliest) <= maxSpread }

// Add returns the bounds after duration has passed.
func (b Bounds) Add(duration time.Duration) Bounds {
	return Bounds{b.Earliest.Add(duration), b.Latest.Add(duration)}
}
