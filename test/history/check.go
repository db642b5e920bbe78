package history

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// ViolationKind names a broken promise.
type ViolationKind string

// Violations of safety: wrong answers, whatever the machine's speed.
const (
	LostFile           ViolationKind = "lost file"
	ReappearedFile     ViolationKind = "deleted file reappeared"
	WrongContent       ViolationKind = "wrong content"
	UnstableFile       ViolationKind = "unacknowledged file appeared and vanished"
	UnfoundedAnswer    ViolationKind = "answer without a cause"
	DuplicateFileID    ViolationKind = "file id issued twice"
	ReusedVolumeID     ViolationKind = "volume id issued twice"
	UnknownVolume      ViolationKind = "assigned volume unknown"
	StaleLocation      ViolationKind = "stale location after a move"
	MinorityWrite      ViolationKind = "write accepted without a majority"
	UnexpectedAnswer   ViolationKind = "answer outside the interface"
	UnauthorizedAccess ViolationKind = "request served without permission"
	MissingCopies      ViolationKind = "status healthy with missing copies"
	FailingUploads     ViolationKind = "status healthy with failing uploads"
	UnreportedDisk     ViolationKind = "failed disk not in the status"
	AbandonedFile      ViolationKind = "abandoned id not deleted"
	// IgnoredTimeout counts as a wrong answer because the answer cannot be checked.
	IgnoredTimeout ViolationKind = "call outlasted its timeout"
)

// Violations of availability, which an overloaded test machine can also cause.
const (
	SlowCommit     ViolationKind = "commit delayed by 1 s"
	SlowRead       ViolationKind = "read delayed by 1 s"
	SlowRefusal    ViolationKind = "refusal delayed by 1 s"
	ClientFailure  ViolationKind = "Go client call failed"
	GatewayFailure ViolationKind = "gateway request failed"
	BrokenTransfer ViolationKind = "long transfer failed"
)

// IsSafety reports whether the violation is a wrong answer, not a late one.
func (k ViolationKind) IsSafety() bool {
	return !slices.Contains([]ViolationKind{SlowCommit, SlowRead, SlowRefusal, ClientFailure, GatewayFailure, BrokenTransfer}, k)
}

const (
	// MaxOperationDuration must exceed every timeout of the workload. An operation
	// is checked that long after its start, when all that began before it have ended.
	MaxOperationDuration = 35 * time.Second
	// windowDuration is the range of start times that are checked together.
	windowDuration = 5 * time.Second
	// workerCount is small, so that the check leaves the cores to the load.
	workerCount = 4

	maxExampleCount  = 20
	maxExcerptLength = 24
	// faultLookback is how long before a violation a fault is still shown.
	faultLookback = 5 * time.Second
)

// Checker checks a history against every promise, segment by segment. It holds
// the operations of the files that are not deleted, the answers that name
// replicas, and two bits for each key.
type Checker struct {
	// latest supplies the faults and the names.
	latest *Segment
	// cuts holds the faults that deny some node a majority.
	cuts []Fault
	// windows holds the operations that are not checked yet, by their start
	// divided by windowDuration. All that began before horizon are checked.
	windows       map[time.Duration][]Operation
	horizon       time.Duration
	volumes       map[uint32]*volumeState
	firstFailures map[stream]*Operation

	mutex  sync.Mutex // guards report's violations
	report *Report
}

// NewChecker returns a checker of an empty history.
func NewChecker() *Checker {
	return &Checker{
		latest:        &Segment{},
		windows:       map[time.Duration][]Operation{},
		volumes:       map[uint32]*volumeState{},
		firstFailures: map[stream]*Operation{},
		report:        newReport(),
	}
}

// AddSegment adds the next segment, and checks the operations that are old enough.
func (c *Checker) AddSegment(segment *Segment) {
	c.latest = segment
	c.cuts = slices.DeleteFunc(slices.Clone(segment.Faults), func(f Fault) bool { return f.CutEnd == 0 })
	c.report.countSegment(segment)
	for i := range segment.Operations {
		o := &segment.Operations[i]
		if o.Start < c.horizon {
			c.addViolation(IgnoredTimeout, nil, o)
			continue
		}
		index := o.Start / windowDuration
		c.windows[index] = append(c.windows[index], *o)
	}
	for c.horizon+windowDuration <= segment.EndTime-MaxOperationDuration {
		c.checkNextWindow()
	}
}

// Finish checks all remaining operations. No segment may follow.
func (c *Checker) Finish() *Report {
	for len(c.windows) > 0 {
		c.checkNextWindow()
	}
	c.horizon = Never
	visitVolumes(maps.Values(c.volumes), c.checkFiles)
	return c.BuildReport()
}

// BuildReport returns the verdict so far. A later one has at least its violations.
func (c *Checker) BuildReport() *Report {
	// These checks start afresh on each call, so they write to a copy.
	interim := &Checker{latest: c.latest, horizon: c.horizon, report: c.report.clone()}
	visitVolumes(maps.Values(c.volumes), interim.checkVolume)
	return interim.report
}

func (c *Checker) checkNextWindow() {
	index := c.horizon / windowDuration
	operations := c.windows[index]
	delete(c.windows, index)
	c.horizon += windowDuration
	if len(operations) == 0 {
		return
	}

	var availability sync.WaitGroup
	defer availability.Wait()
	availability.Go(func() { c.checkAvailability(operations) })
	changed := map[*volumeState]struct{}{}
	for i := range operations {
		if o := &operations[i]; o.Volume != 0 {
			volume := c.volumes[o.Volume]
			if volume == nil {
				volume = newVolumeState()
				c.volumes[o.Volume] = volume
			}
			changed[volume] = struct{}{}
			c.addOperation(volume, o)
		}
	}
	visitVolumes(maps.Keys(changed), c.checkFiles)
}

func visitVolumes(volumes iter.Seq[*volumeState], visit func(*volumeState)) {
	var group errgroup.Group
	group.SetLimit(workerCount)
	for volume := range volumes {
		group.Go(func() error { visit(volume); return nil })
	}
	_ = group.Wait() // visit returns no errors
}

// listPointers returns a pointer to each of the operations.
func listPointers(operations []Operation) []*Operation {
	pointers := make([]*Operation, len(operations))
	for i := range operations {
		pointers[i] = &operations[i]
	}
	return pointers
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

// getFirstStart returns the earliest start of a matching operation, or Never.
func getFirstStart(operations []*Operation, match func(*Operation) bool) time.Duration {
	start := Never
	for _, o := range operations {
		if match(o) {
			start = min(start, o.Start)
		}
	}
	return start
}

// addViolation reports that the witnesses contradict a promise; the last of
// them is the wrong answer. context holds related operations for the excerpt.
func (c *Checker) addViolation(kind ViolationKind, context []*Operation, witnesses ...*Operation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.ViolationCounts[kind]++
	symptom := c.describeSymptom(kind, witnesses[len(witnesses)-1])
	c.report.SymptomCounts[symptom]++
	// Late answers must not take the examples of wrong ones.
	exampleLimit := maxExampleCount
	if kind.IsSafety() {
		exampleLimit *= 2
	}
	if c.report.SymptomCounts[symptom] == 1 && len(c.report.Examples) < exampleLimit {
		c.report.Examples = append(c.report.Examples, Violation{kind, c.formatExcerpt(context, witnesses)})
	}
}

// describeSymptom groups the violations that probably have one cause.
func (c *Checker) describeSymptom(kind ViolationKind, o *Operation) string {
	protocol := "HTTP"
	if o.Node == GoClient {
		protocol = "Go"
	} else if o.Flags&ViaGateway != 0 {
		protocol = "gateway"
	}
	symptom := fmt.Sprintf("%s: %s %s %s %.60s", kind, protocol, o.Kind, o.Outcome, c.latest.Details[o.Detail])
	for i := range c.latest.Faults {
		if fault := &c.latest.Faults[i]; !kind.IsSafety() && fault.overlaps(o) && (fault.Outage || len(fault.Nodes) > 0) {
			symptom += fmt.Sprintf(" | %s %v", fault.Kind, c.latest.listNodeNames(fault.Nodes))
		}
	}
	return symptom
}

func (c *Checker) formatExcerpt(context, witnesses []*Operation) []string {
	shown := slices.Clone(witnesses)
	for _, o := range context {
		isRelevant := len(context) <= maxExcerptLength || o.Kind == Upload || o.Kind == Delete || o.Kind == Move
		if isRelevant && len(shown) < maxExcerptLength && !slices.Contains(shown, o) {
			shown = append(shown, o)
		}
	}
	slices.SortFunc(shown, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })

	last := witnesses[len(witnesses)-1]
	lines := []string{fmt.Sprintf("at %s", c.latest.StartTime.Add(last.Start).Format("15:04:05.000"))}
	for _, o := range shown {
		marker := "  "
		if slices.Contains(witnesses, o) {
			marker = "! "
		}
		lines = append(lines, marker+c.latest.formatOperation(o))
	}
	for i := range c.latest.Faults {
		fault := &c.latest.Faults[i]
		if slices.ContainsFunc(witnesses, func(o *Operation) bool {
			return fault.Start <= o.End && o.Start <= fault.End+faultLookback
		}) {
			lines = append(lines, "  "+c.latest.formatFault(fault))
		}
	}
	return lines
}
