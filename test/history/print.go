package history

import (
	"bufio"
	"fmt"
	"io"
	"time"
)

// Filter selects the operations that overlap [From, To].
type Filter struct {
	From, To time.Duration
	// Volume and Key select one volume and one of its files, unless they are 0.
	Volume uint32
	Key    uint64
}

func (f Filter) matches(o *Operation) bool {
	return o.Start <= f.To && f.From <= o.End && (f.Volume == 0 || o.Volume == f.Volume) &&
		(f.Key == 0 || o.Key <= f.Key && f.Key < o.Key+uint64(max(o.Count, 1)))
}

// Print writes the selected operations of a history file and then the faults of
// their period, one a line.
func Print(output io.Writer, path string, filter Filter) error {
	lines := bufio.NewWriter(output) // Flush returns the error of any write
	latest := &Segment{}
	err := ReadSegments(path, func(segment *Segment) error {
		latest = segment
		for i := range segment.Operations {
			if o := &segment.Operations[i]; filter.matches(o) {
				_, _ = fmt.Fprintln(lines, segment.formatOperation(o))
			}
		}
		return lines.Flush()
	})
	if err != nil {
		return err
	}
	for i := range latest.Faults {
		if f := &latest.Faults[i]; f.Start <= filter.To && filter.From <= f.End {
			_, _ = fmt.Fprintln(lines, latest.formatFault(f))
		}
	}
	return lines.Flush()
}
