package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const maxListedCount = 25

// Report is the result of Check.
type Report struct {
	Duration       time.Duration
	OperationCount int
	OutcomeCounts  [kindCount][outcomeCount]int
	FaultCounts    map[string]int

	// The longest delays of requests that the cluster had to serve.
	LongestCommitDelay, LongestReadDelay time.Duration
	// Failures counts, by cause, those requests that got no definite answer.
	Failures map[string]int
	// RefusalCount counts the requests to nodes without a metadata majority.
	RefusalCount   int
	LongestRefusal time.Duration

	ViolationCounts map[ViolationKind]int
	// SymptomCounts divides the violations by request, answer and fault.
	SymptomCounts map[string]int
	// Examples holds one violation for each of the first few symptoms.
	Examples []Violation
}

// Violation is one broken promise, with the operations and faults around it.
type Violation struct {
	Kind    ViolationKind
	Excerpt []string
}

func newReport(h *History) *Report {
	r := &Report{
		OperationCount:  len(h.Operations),
		FaultCounts:     map[string]int{},
		Failures:        map[string]int{},
		SymptomCounts:   map[string]int{},
		ViolationCounts: map[ViolationKind]int{},
	}
	for i := range h.Operations {
		o := &h.Operations[i]
		r.OutcomeCounts[o.Kind][o.Outcome]++
		r.Duration = max(r.Duration, o.End)
	}
	for _, fault := range h.Faults {
		r.FaultCounts[fault.Kind]++
	}
	return r
}

// ListViolations returns the kinds of violation that were found.
func (r *Report) ListViolations() []ViolationKind {
	return slices.Sorted(maps.Keys(r.ViolationCounts))
}

// ListSafetyViolations is ListViolations without those of availability.
func (r *Report) ListSafetyViolations() []ViolationKind {
	return slices.DeleteFunc(r.ListViolations(), func(kind ViolationKind) bool { return !kind.IsSafety() })
}

func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d operations in %v\n", r.OperationCount, r.Duration.Round(time.Second))
	for kind, counts := range r.OutcomeCounts {
		fmt.Fprintf(&text, "  %-14s", Kind(kind))
		for outcome, count := range counts {
			if count > 0 {
				fmt.Fprintf(&text, " %s=%d", Outcome(outcome), count)
			}
		}
		text.WriteString("\n")
	}
	writeCounts(&text, "faults", r.FaultCounts, len(r.FaultCounts))
	writeCounts(&text, "failures on unimpaired nodes", r.Failures, maxListedCount)
	fmt.Fprintf(&text, "longest delay: commit %v, read %v, refusal %v (%d requests without a majority)\n",
		r.LongestCommitDelay.Round(time.Millisecond), r.LongestReadDelay.Round(time.Millisecond),
		r.LongestRefusal.Round(time.Millisecond), r.RefusalCount)
	writeCounts(&text, "violations", r.ViolationCounts, len(r.ViolationCounts))
	writeCounts(&text, "violations by symptom", r.SymptomCounts, maxListedCount)
	for _, example := range r.Examples {
		fmt.Fprintf(&text, "VIOLATION: %s %s\n", example.Kind, strings.Join(example.Excerpt, "\n  "))
	}
	return text.String()
}

// writeCounts lists the maxCount largest counts under a title.
func writeCounts[Name ~string](text *strings.Builder, title string, counts map[Name]int, maxCount int) {
	names := slices.SortedFunc(maps.Keys(counts), func(a, b Name) int {
		return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b))
	})
	total := 0
	for _, count := range counts {
		total += count
	}
	fmt.Fprintf(text, "%s: %d\n", title, total)
	for _, name := range names[:min(len(names), maxCount)] {
		fmt.Fprintf(text, "  %7d %.160s\n", counts[name], strings.ReplaceAll(string(name), "\n", " "))
	}
}
