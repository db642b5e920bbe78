package history

import (
	"cmp"
	"slices"
	"time"
)

// MaxDelay is the promised bound on a commit's delay and on a refusal.
const MaxDelay = time.Second

// maxPrefetchAge is how long before a request a gateway may have assigned its id.
const maxPrefetchAge = 200 * time.Millisecond

// stream is a class of requests in which one success shows that a client that
// retries would have been served.
type stream struct {
	kind       Kind
	node       NodeID
	viaGateway bool
}

// getStream returns o's stream. Each metadata node must serve by itself, but a
// replica may refuse a file, for example once its volume is sealed.
func getStream(o *Operation) stream {
	if o.Kind == Assign || o.Kind == LookupFile || o.Kind == LookupVolume {
		return stream{kind: o.Kind, node: o.Node}
	}
	return stream{kind: o.Kind, viaGateway: o.Flags&ViaGateway != 0}
}

// checkAvailability checks which requests of a window were served, and how
// quickly. It sweeps them by start time, tracking the faults that can overlap.
func (c *Checker) checkAvailability(window []Operation) {
	operations := listPointers(window)
	slices.SortFunc(operations, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })
	faults := slices.SortedFunc(slices.Values(c.latest.Faults), func(a, b Fault) int { return cmp.Compare(a.End, b.End) })

	for _, o := range operations {
		for len(faults) > 0 && faults[0].End < o.Start {
			faults = faults[1:]
		}
		if o.Outcome == Unexpected {
			c.addViolation(UnexpectedAnswer, nil, o)
		}
		switch {
		case o.Kind >= CheckStatus:
			c.checkProbe(o)
		case o.Kind == Move && o.Outcome != OK:
			c.countFailure(o)
		case o.Kind == Move || o.Outcome == Redirected || o.Flags&AtOldCluster != 0:
		case isImpaired(o.Node, o.End, faults):
			if isCutOff(o, faults) {
				c.checkRefusal(o)
			}
			// A run of failures does not continue across an excused period.
			if first := c.firstFailures[getStream(o)]; first != nil && isImpaired(first.Node, o.End, faults) {
				delete(c.firstFailures, getStream(o))
			}
		case o.Flags&LongTransfer != 0:
			c.checkSuccess(o)
		default:
			c.checkSuccess(o)
			c.checkDelay(o)
		}
	}
}

// isCutOff reports whether o's node had no metadata majority throughout o.
func isCutOff(o *Operation, faults []Fault) bool {
	start := o.Start
	if o.Flags&ViaGateway != 0 && o.Kind == Assign {
		start -= maxPrefetchAge
	}
	for i := range faults {
		if f := &faults[i]; f.CutStart < start && o.End < f.CutEnd && f.affects(o.Node) {
			return true
		}
	}
	return false
}

// isImpaired reports whether one of the faults had begun on node by end.
func isImpaired(node NodeID, end time.Duration, faults []Fault) bool {
	for i := range faults {
		if f := &faults[i]; f.Start <= end && f.affects(node) {
			return true
		}
	}
	return false
}

func (c *Checker) checkRefusal(o *Operation) {
	if isGrantedAssign(o) {
		c.addViolation(MinorityWrite, nil, o)
	}
	if o.isRetried() || o.Flags&LongTransfer != 0 {
		return
	}
	c.report.RefusalCount++
	delay := o.End - o.Start - o.TransferTime
	c.report.LongestRefusal = max(c.report.LongestRefusal, delay)
	if delay >= MaxDelay {
		c.addViolation(SlowRefusal, nil, o)
	}
}

func (c *Checker) countFailure(o *Operation) {
	c.report.Failures[o.Kind.String()+": "+c.latest.Details[o.Detail]]++
}

// checkSuccess checks a request that the cluster had to serve. Only a short request
// to a node may fail, since its client can repeat it at another.
func (c *Checker) checkSuccess(o *Operation) {
	if o.Outcome.IsDefinite() {
		return
	}
	c.countFailure(o)
	switch {
	case o.Flags&Excused != 0:
	case o.Node == GoClient:
		c.addViolation(ClientFailure, nil, o)
	case o.Flags&ViaGateway != 0:
		c.addViolation(GatewayFailure, nil, o)
	case o.Flags&LongTransfer != 0:
		c.addViolation(BrokenTransfer, nil, o)
	}
}

// checkDelay checks a request that the cluster had to serve. Its delay counts
// from the start of the unbroken run of failures that precedes it in its stream.
func (c *Checker) checkDelay(o *Operation) {
	key := getStream(o)
	first := cmp.Or(c.firstFailures[key], o)
	if o.Outcome.IsDefinite() {
		delete(c.firstFailures, key)
	} else {
		c.firstFailures[key] = first
	}

	kind, longest := SlowRead, &c.report.LongestReadDelay
	if o.Kind == Assign || o.Kind == Upload || o.Kind == Delete {
		kind, longest = SlowCommit, &c.report.LongestCommitDelay
	}
	delay := o.End - first.Start - o.TransferTime
	*longest = max(*longest, delay)
	if delay >= MaxDelay {
		c.addViolation(kind, nil, slices.Compact([]*Operation{first, o})...)
	}
}
