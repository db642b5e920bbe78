package history

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// ViolationKind names a broken promise.
type ViolationKind string

// Violations of safety: wrong answers, whatever the machine's speed.
const (
	LostFile         ViolationKind = "lost file"
	ReappearedFile   ViolationKind = "deleted file reappeared"
	WrongContent     ViolationKind = "wrong content"
	UnstableFile     ViolationKind = "unacknowledged file appeared and vanished"
	UnfoundedAnswer  ViolationKind = "answer without a cause"
	DuplicateFileID  ViolationKind = "file id issued twice"
	ReusedVolumeID   ViolationKind = "volume id issued twice"
	UnknownVolume    ViolationKind = "assigned volume unknown"
	StaleLocation    ViolationKind = "stale location after a move"
	MinorityWrite    ViolationKind = "write accepted without a majority"
	UnexpectedAnswer ViolationKind = "answer outside the interface"
)

// Violations of availability, which an overloaded test machine can also cause.
const (
	SlowCommit    ViolationKind = "commit delayed by 1 s"
	SlowRead      ViolationKind = "read delayed by 1 s"
	SlowRefusal   ViolationKind = "refusal delayed by 1 s"
	ClientFailure ViolationKind = "Go client call failed"
)

// IsSafety reports whether the violation is a wrong answer, not a late one.
func (k ViolationKind) IsSafety() bool {
	return k != SlowCommit && k != SlowRead && k != SlowRefusal && k != ClientFailure
}

const (
	// never is later than any time in a history.
	never = time.Duration(math.MaxInt64)

	maxExampleCount  = 20
	maxExcerptLength = 24
	// faultLookback is how long before a violation a fault is still shown.
	faultLookback = 5 * time.Second
)

// Check checks a history against every promise, in O(n log n) time.
func Check(h *History) *Report {
	c := &checker{history: h, report: newReport(h)}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	group.Go(func() error { c.checkAvailability(); return nil })
	for _, operations := range groupByVolume(h.Operations) {
		group.Go(func() error { c.checkVolume(operations); return nil })
	}
	_ = group.Wait() // the checks return no errors
	return c.report
}

type checker struct {
	history *History
	mutex   sync.Mutex // guards report's violations
	report  *Report
}

func groupByVolume(operations []Operation) map[uint32][]*Operation {
	volumes := map[uint32][]*Operation{}
	for i := range operations {
		if o := &operations[i]; o.Volume != 0 {
			volumes[o.Volume] = append(volumes[o.Volume], o)
		}
	}
	return volumes
}

// groupByFile yields the operations on each file of a volume, by start time.
func groupByFile(operations []*Operation) iter.Seq[[]*Operation] {
	operations = filterOperations(operations, func(o *Operation) bool {
		return o.Kind == Upload || o.Kind == Read || o.Kind == Delete || o.Kind == LookupFile
	})
	slices.SortFunc(operations, func(a, b *Operation) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Start, b.Start))
	})
	return func(yield func([]*Operation) bool) {
		for first, last := 0, 0; first < len(operations); first = last {
			for last < len(operations) && operations[last].Key == operations[first].Key {
				last++
			}
			if !yield(operations[first:last]) {
				return
			}
		}
	}
}

func filterOperations(operations []*Operation, keep func(*Operation) bool) []*Operation {
	var kept []*Operation
	for _, o := range operations {
		if keep(o) {
			kept = append(kept, o)
		}
	}
	return kept
}

// findFirstToEnd returns the matching operation that ended first, or nil.
func findFirstToEnd(operations []*Operation, match func(*Operation) bool) *Operation {
	var first *Operation
	for _, o := range operations {
		if (first == nil || o.End < first.End) && match(o) {
			first = o
		}
	}
	return first
}

// getFirstStart returns the earliest start of a matching operation, or never.
func getFirstStart(operations []*Operation, match func(*Operation) bool) time.Duration {
	start := never
	for _, o := range operations {
		if match(o) {
			start = min(start, o.Start)
		}
	}
	return start
}

// addViolation reports that the witnesses contradict a promise; the last of
// them is the wrong answer. context holds related operations for the excerpt.
func (c *checker) addViolation(kind ViolationKind, context []*Operation, witnesses ...*Operation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.ViolationCounts[kind]++
	symptom := c.describeSymptom(kind, witnesses[len(witnesses)-1])
	c.report.SymptomCounts[symptom]++
	if c.report.SymptomCounts[symptom] == 1 && len(c.report.Examples) < maxExampleCount {
		c.report.Examples = append(c.report.Examples, Violation{kind, c.formatExcerpt(context, witnesses)})
	}
}

// describeSymptom groups the violations that probably have one cause.
func (c *checker) describeSymptom(kind ViolationKind, o *Operation) string {
	protocol := "HTTP"
	if o.Node == GoClient {
		protocol = "Go"
	}
	symptom := fmt.Sprintf("%s: %s %s %s %.60s", kind, protocol, o.Kind, o.Outcome, c.history.Details[o.Detail])
	for i := range c.history.Faults {
		if fault := &c.history.Faults[i]; !kind.IsSafety() && fault.Start <= o.End && o.Start <= fault.End {
			symptom += fmt.Sprintf(" | %s %v", fault.Kind, c.history.listNodeNames(fault.Nodes))
		}
	}
	return symptom
}

func (c *checker) formatExcerpt(context, witnesses []*Operation) []string {
	shown := slices.Clone(witnesses)
	for _, o := range context {
		isRelevant := len(context) <= maxExcerptLength || o.Kind == Upload || o.Kind == Delete || o.Kind == Move
		if isRelevant && len(shown) < maxExcerptLength && !slices.Contains(shown, o) {
			shown = append(shown, o)
		}
	}
	slices.SortFunc(shown, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })

	last := witnesses[len(witnesses)-1]
	lines := []string{fmt.Sprintf("at %s", c.history.StartTime.Add(last.Start).Format("15:04:05.000"))}
	for _, o := range shown {
		marker := "  "
		if slices.Contains(witnesses, o) {
			marker = "! "
		}
		lines = append(lines, marker+c.history.formatOperation(o))
	}
	for i := range c.history.Faults {
		fault := &c.history.Faults[i]
		if slices.ContainsFunc(witnesses, func(o *Operation) bool {
			return fault.Start <= o.End && o.Start <= fault.End+faultLookback
		}) {
			lines = append(lines, "  "+c.history.formatFault(fault))
		}
	}
	return lines
}
