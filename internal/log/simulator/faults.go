package simulator

import (
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// fault injects one kind of fault at a host, and reports whether it could.
type fault struct {
	name   string
	inject func(*faultInjector, *host) bool
}

var allFaults = []fault{
	{"crash", (*faultInjector).crashHost},
	{"crash inside a disk job", (*faultInjector).crashInsideJob},
	{"failed fsync", (*faultInjector).failSync},
	{"power loss of all nodes", (*faultInjector).crashAll},
	{"pause", (*faultInjector).pauseHost},
	{"slow disk", (*faultInjector).slowDisk},
	{"partition", (*faultInjector).partition},
	{"one-way partition", (*faultInjector).cutOneWay},
	{"partial partition", (*faultInjector).cutRandomLinks},
	{"failure during a takeover", (*faultInjector).interruptTakeovers},
	{"slow network", (*faultInjector).delayLinks},
	{"loss, duplication and reordering", (*faultInjector).degradeLinks},
	{"wiped disk", (*faultInjector).wipeDisk},
	{"corrupt disk", (*faultInjector).corruptDisk},
	{"rolled-back disk", (*faultInjector).rollBackDisk},
}

// faultInjector uses a random subset of the faults, so that each run has much of
// a few kinds instead of a little of all.
type faultInjector struct {
	*simulation
	faults      []fault
	probability float64       // of a fault before each request
	maxDuration time.Duration // of one fault
	isStopped   bool
}

func newFaultInjector(s *simulation) *faultInjector {
	f := &faultInjector{
		simulation:  s,
		probability: pick(s.random, 0.03, 0.08, 0.2),
		maxDuration: time.Duration(pick(s.random, 10, 30, 100)) * s.requestInterval,
	}
	for len(f.faults) == 0 {
		f.faults = slices.DeleteFunc(slices.Clone(allFaults), func(fault) bool { return s.drawChance(0.6) })
	}
	return f
}

func (f *faultInjector) injectFault() {
	fault, h := pick(f.random, f.faults...), pick(f.random, f.hosts...)
	if fault.inject(f, h) {
		f.logf("injected %s at node %d", fault.name, h.index)
		f.counters["fault: "+fault.name]++
	}
}

// stop leaves the current faults in place permanently.
func (f *faultInjector) stop() { f.isStopped, f.onTakeover = true, nil }

// scheduleUndo ends a fault after a random time.
func (f *faultInjector) scheduleUndo(undo func()) {
	f.schedule(f.drawBelow(f.maxDuration), func() {
		if !f.isStopped {
			undo()
		}
	})
}

func (f *faultInjector) drawCrashMode() vfs.CrashMode {
	return pick(f.random, vfs.DropUnsynced, vfs.TearUnsynced, vfs.KeepUnsynced)
}

func (f *faultInjector) crashHost(h *host) bool {
	h.crash(f.drawCrashMode())
	f.scheduleUndo(h.start)
	return true
}

func (f *faultInjector) crashAll(*host) bool {
	for _, h := range f.hosts {
		h.crash(pick(f.random, vfs.DropUnsynced, vfs.TearUnsynced))
		f.scheduleUndo(h.start)
	}
	return true
}

// crashInsideJob cuts the power before one of the next disk operations, which may
// be in the middle of a commit, a snapshot or a restart.
func (f *faultInjector) crashInsideJob(h *host) bool {
	remainingCount := f.random.IntN(20)
	f.failOperations(h, pick(f.random, vfs.DropUnsynced, vfs.TearUnsynced), func(vfs.Operation) bool {
		remainingCount--
		return remainingCount < 0
	})
	return true
}

// failSync fails one fsync. The process must stop, and its page cache survives.
func (f *faultInjector) failSync(h *host) bool {
	hasFailed := false
	f.failOperations(h, vfs.KeepUnsynced, func(operation vfs.Operation) bool {
		isFirstSync := operation == vfs.OperationSync && !hasFailed
		hasFailed = hasFailed || isFirstSync
		return isFirstSync
	})
	return true
}

func (f *faultInjector) failOperations(h *host, mode vfs.CrashMode, shouldFail func(vfs.Operation) bool) {
	h.failureMode = mode
	h.disk.SetHook(func(operation vfs.Operation, _ string) error {
		if !shouldFail(operation) {
			return nil
		}
		f.scheduleUndo(h.start)
		return errInjected
	})
}

func (f *faultInjector) pauseHost(h *host) bool {
	h.pause()
	f.scheduleUndo(h.resume)
	return true
}

func (f *faultInjector) slowDisk(h *host) bool {
	h.extraDiskDelay = f.drawBelow(200 * time.Millisecond)
	f.scheduleUndo(func() { h.extraDiskDelay = 0 })
	return true
}

// setLinks gives state to the selected links for a while.
func (f *faultInjector) setLinks(state link, isSelected func(from, to int) bool) bool {
	var selected [][2]int
	for from := range f.nodeCount {
		for to := range f.nodeCount {
			if from != to && isSelected(from, to) {
				selected = append(selected, [2]int{from, to})
				f.network.setLink(from, to, state)
			}
		}
	}
	f.logf("links %v become %+v", selected, state)
	f.scheduleUndo(func() {
		f.logf("links %v are restored", selected)
		for _, ends := range selected {
			f.network.setLink(ends[0], ends[1], link{})
		}
	})
	return len(selected) > 0
}

// drawSide returns a predicate for a set of nodes: h, and sometimes another one.
func (f *faultInjector) drawSide(h *host) func(node int) bool {
	other := pick(f.random, h, pick(f.random, f.hosts...))
	return func(node int) bool { return node == h.index || node == other.index }
}

func (f *faultInjector) partition(h *host) bool {
	isInside := f.drawSide(h)
	return f.setLinks(link{isCut: true}, func(from, to int) bool { return isInside(from) != isInside(to) })
}

func (f *faultInjector) cutOneWay(h *host) bool {
	isInside, isOutbound := f.drawSide(h), f.drawChance(0.5)
	return f.setLinks(link{isCut: true}, func(from, to int) bool {
		return isInside(from) == isOutbound && isInside(to) != isOutbound
	})
}

func (f *faultInjector) cutRandomLinks(*host) bool {
	return f.setLinks(link{isCut: true}, func(int, int) bool { return f.drawChance(0.3) })
}

// interruptTakeovers isolates h, and then each of the next few nodes that win a
// lane, a moment after it does. That leaves values of several ballots in the same
// slots, which independent faults seldom do.
func (f *faultInjector) interruptTakeovers(h *host) bool {
	f.onTakeover = nil
	for _, other := range f.hosts {
		if p := other.process; p != nil {
			p.observeStatus(p.node.Status().Consensus) // earlier takeovers do not count
		}
	}
	f.isolateBriefly(h)
	remainingCount := 1 + f.random.IntN(4)
	f.onTakeover = func(winner *host) {
		remainingCount--
		if remainingCount == 0 {
			f.onTakeover = nil
		}
		f.isolateBriefly(winner)
	}
	return true
}

// isolateBriefly cuts some links from h at once, and all its links within one commit.
func (f *faultInjector) isolateBriefly(h *host) {
	f.setLinks(link{isCut: true}, func(from, to int) bool { return from == h.index && f.drawChance(0.4) })
	f.schedule(f.drawBelow(2*(f.networkDelay+f.diskLatency)), func() {
		if !f.isStopped {
			f.setLinks(link{isCut: true}, func(from, to int) bool { return from == h.index || to == h.index })
		}
	})
}

func (f *faultInjector) delayLinks(h *host) bool {
	return f.setLinks(link{extraDelay: f.drawBelow(150 * time.Millisecond)}, func(from, to int) bool {
		return (from == h.index || to == h.index) && f.drawChance(0.7)
	})
}

func (f *faultInjector) degradeLinks(*host) bool {
	state := link{lossRate: f.random.Float64() / 2, duplicationRate: f.random.Float64() / 4, reorderingRate: f.random.Float64() / 2}
	return f.setLinks(state, func(int, int) bool { return f.drawChance(0.7) })
}
