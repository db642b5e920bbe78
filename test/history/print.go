package history

import (
	"fmt"
	"io"
	"time"
)

// Print writes the faults and the operations that overlap [from, to], one a line.
func (h *History) Print(output io.Writer, from, to time.Duration) error {
	for i := range h.Faults {
		if f := &h.Faults[i]; f.Start <= to && from <= f.End {
			if _, err := fmt.Fprintln(output, h.formatFault(f)); err != nil {
				return err
			}
		}
	}
	for i := range h.Operations {
		if o := &h.Operations[i]; o.Start <= to && from <= o.End {
			if _, err := fmt.Fprintln(output, h.formatOperation(o)); err != nil {
				return err
			}
		}
	}
	return nil
}
