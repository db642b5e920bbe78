package bench

import (
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
)

// Milliseconds is a latency. It is infinite for a failure, which is null in JSON.
type Milliseconds float64

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 0) {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, float64(m), 'f', 3, 64), nil
}

// Summary describes the operations of one kind that were sent in a period.
type Summary struct {
	Succeeded          int64        `json:"succeeded"`
	Failed             int64        `json:"failed"`
	PerSecond          float64      `json:"perSecond"`
	MegabytesPerSecond float64      `json:"megabytesPerSecond"`
	P50                Milliseconds `json:"p50Ms"`
	P99                Milliseconds `json:"p99Ms"`
	P999               Milliseconds `json:"p999Ms"`
	Max                Milliseconds `json:"maxMs"`
}

// Interval is one step of a timeline.
type Interval struct {
	Second float64 `json:"second"`
	Summary
	// Histogram counts the successes by their latency in milliseconds, rounded up. The histograms of several generators can be added.
	Histogram map[int64]int64 `json:"histogram"`
}

// Result describes one kind of operation.
type Result struct {
	Operation string `json:"operation"`
	Summary
	// LongestGap is the longest time in which none succeeded.
	LongestGap Milliseconds `json:"longestGapMs"`
	Timeline   []Interval   `json:"timeline"`
}

// Report is the outcome of a run.
type Report struct {
	Seed      uint64    `json:"seed"`
	StartedAt time.Time `json:"startedAt"`
	Seconds   float64   `json:"seconds"`
	Results   []Result  `json:"results"`
	// WrongAnswers counts lost files, returned deleted files, wrong bytes and repeated ids.
	WrongAnswers  int64 `json:"wrongAnswers"`
	ReadBackCount int   `json:"readBackCount"`
	// Errors has the first few.
	Errors []string `json:"errors,omitempty"`
}

// Check returns an error if an answer was wrong, or an operation failed, or none ran.
func (r *Report) Check() error {
	var failedCount int64
	for _, result := range r.Results {
		failedCount += result.Failed
	}
	if r.WrongAnswers > 0 || failedCount > 0 {
		return fmt.Errorf("%d operations failed and %d answers were wrong; the first: %s", failedCount, r.WrongAnswers, r.Errors[0])
	}
	if len(r.Results) == 0 {
		return errors.New("no operation was sent during the measurement")
	}
	return nil
}

// WriteTable writes the timelines, then the totals.
func (r *Report) WriteTable(output io.Writer) error {
	var text strings.Builder
	const columns = "succeeded\tfailed\tper second\tMB/s\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\t"
	writeSummary := func(s Summary) {
		fmt.Fprintf(&text, "%d\t%d\t%.0f\t%.1f\t%.2f\t%.2f\t%.2f\t%.2f\t",
			s.Succeeded, s.Failed, s.PerSecond, s.MegabytesPerSecond, s.P50, s.P99, s.P999, s.Max)
	}
	for _, result := range r.Results {
		fmt.Fprintf(&text, "%s, second\t%s\n", result.Operation, columns)
		for _, interval := range result.Timeline {
			fmt.Fprintf(&text, "%g\t", interval.Second)
			writeSummary(interval.Summary)
			text.WriteString("\n")
		}
		text.WriteString("\n")
	}
	fmt.Fprintf(&text, "total\t%slongest gap ms\t\n", columns)
	for _, result := range r.Results {
		fmt.Fprintf(&text, "%s\t", result.Operation)
		writeSummary(result.Summary)
		fmt.Fprintf(&text, "%.0f\t\n", result.LongestGap)
	}
	fmt.Fprintf(&text, "\nseed %d, %d wrong answers, %d files read back\n", r.Seed, r.WrongAnswers, r.ReadBackCount)
	for _, message := range r.Errors {
		fmt.Fprintf(&text, "error: %q\n", message)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	if _, err := io.WriteString(table, text.String()); err != nil {
		return err
	}
	return table.Flush()
}
