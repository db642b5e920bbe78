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

// Report is the verdict of a Checker.
type Report struct {
	Duration       time.Duration
	OperationCount int
	OutcomeCounts  [kindCount][outcomeCount]int
	// HTTPCount counts the operations that were sent over HTTP, to nodes or gateways.
	HTTPCount   int
	FaultCounts map[string]int
	// OutageDuration is the time in which no node had to serve.
	OutageDuration time.Duration
	// ScanCount counts the healthy statuses that were compared with the disks.
	ScanCount int
	// UploadRates counts the acknowledged uploads of each second, up to the last upload.
	UploadRates []int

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

func newReport() *Report {
	return &Report{Failures: map[string]int{}, SymptomCounts: map[string]int{}, ViolationCounts: map[ViolationKind]int{}}
}

func (r *Report) countSegment(segment *Segment) {
	r.OperationCount += len(segment.Operations)
	for i := range segment.Operations {
		o := &segment.Operations[i]
		r.OutcomeCounts[o.Kind][o.Outcome]++
		r.Duration = max(r.Duration, o.End)
		if o.Node != GoClient {
			r.HTTPCount++
		}
		if isAcknowledgedUpload(o) {
			second := int(o.End / time.Second)
			for len(r.UploadRates) <= second {
				r.UploadRates = append(r.UploadRates, 0)
			}
			r.UploadRates[second]++
		}
	}
	r.FaultCounts, r.OutageDuration = map[string]int{}, 0
	for _, fault := range segment.Faults {
		r.FaultCounts[fault.Kind]++
		if fault.Outage {
			r.OutageDuration += max(0, min(fault.End, segment.EndTime)-fault.Start)
		}
	}
}

func (r *Report) clone() *Report {
	clone := *r
	clone.Failures, clone.Examples, clone.UploadRates = maps.Clone(r.Failures), slices.Clone(r.Examples), slices.Clone(r.UploadRates)
	clone.ViolationCounts, clone.SymptomCounts = maps.Clone(r.ViolationCounts), maps.Clone(r.SymptomCounts)
	return &clone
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
	fmt.Fprintf(&text, "%d operations in %v, %d over HTTP; %v of outages; %d healthy statuses compared with the disks\n",
		r.OperationCount, r.Duration.Round(time.Second), r.HTTPCount, r.OutageDuration.Round(time.Second), r.ScanCount)
	for kind, counts := range r.OutcomeCounts {
		fmt.Fprintf(&text, "  %-14s", Kind(kind))
		for outcome, count := range counts {
			if count > 0 {
				fmt.Fprintf(&text, " %s=%d", Outcome(outcome), count)
			}
		}
		text.WriteString("\n")
	}
	if rates := slices.Sorted(slices.Values(r.UploadRates)); len(rates) > 0 {
		fmt.Fprintf(&text, "uploads per second: mean %d, median %d, tenth percentile %d\n",
			r.OutcomeCounts[Upload][OK]/len(rates), rates[len(rates)/2], rates[len(rates)/10])
	}
	writeCounts(&text, "faults", r.FaultCounts, len(r.FaultCounts))
	writeCounts(&text, "failures on unimpaired nodes", r.Failures, maxListedCount)
	fmt.Fprintln(&text, r.formatDelays())
	writeCounts(&text, "violations", r.ViolationCounts, len(r.ViolationCounts))
	writeCounts(&text, "violations by symptom", r.SymptomCounts, maxListedCount)
	for _, example := range r.Examples {
		fmt.Fprintln(&text, example)
	}
	return text.String()
}

func (r *Report) formatDelays() string {
	return fmt.Sprintf("longest delay: commit %v, read %v, refusal %v (%d requests without a majority)",
		r.LongestCommitDelay.Round(time.Millisecond), r.LongestReadDelay.Round(time.Millisecond),
		r.LongestRefusal.Round(time.Millisecond), r.RefusalCount)
}

func (v Violation) String() string {
	return fmt.Sprintf("VIOLATION: %s %s", v.Kind, strings.Join(v.Excerpt, "\n  "))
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
		fmt.Fprintf(text, "  %7d %.240s\n", counts[name], strings.ReplaceAll(string(name), "\n", " "))
	}
}
