package faults

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/test/cluster"
)

// A schedule is a sequence of rounds, and the cluster is whole between rounds.
// Most rounds impair up to two metadata nodes and one volume server, each in its
// own way and at overlapping times; the other nodes must keep serving. The rest
// are outages, which only have to be safe. The seed fixes every choice.

const (
	minFaultDuration = 20 * time.Millisecond
	maxStartOffset   = 1500 * time.Millisecond
	outagePercent    = 20
)

// schedule injects random faults into a Run.
type schedule struct {
	run              *Run
	random           *rand.Rand
	maxFaultDuration time.Duration
	clockOffsets     []time.Duration
	// repairsEagerly is set if a fault can outlast the repair grace period.
	repairsEagerly              bool
	tolerableKinds, outageKinds []faultKind

	// Without private namespaces there is no network and there are no disks,
	// and the faults that need them are left out.
	network *cluster.Network
	// site is nil in a schedule of rounds.
	*site
}

// event is a step of a round, at a time from the round's start.
type event struct {
	offset time.Duration
	apply  func()
}

// runRound injects one round of faults, and returns once all nodes are ready.
func (s *schedule) runRound() {
	if len(s.tolerableKinds) == 0 || len(s.outageKinds) > 0 && s.random.IntN(100) < outagePercent {
		s.runOutage()
	} else {
		s.runTolerableFaults()
	}
	s.run.Cluster.RequireNoCrash()
	s.run.WaitForUploads(20)
	time.Sleep(s.pickDuration(time.Second))
}

func (s *schedule) runOutage() {
	kind := s.pickKind(s.outageKinds)
	duration := s.pickDuration(s.maxFaultDuration)
	s.logFault(kind, nil, duration)
	fault := s.run.BeginOutage(kind.name)
	s.allowRepair(fault)
	heal := kind.inject(s, fault)
	time.Sleep(duration)
	heal()
	time.Sleep(kind.settleTime)
	fault.End()
}

func (s *schedule) runTolerableFaults() {
	faultyNodes := s.pickFaultyNodes()
	groups := slices.Collect(slices.Chunk(faultyNodes, 1))
	if s.random.IntN(3) == 0 { // one fault impairs all these nodes at the same instant
		groups = [][]*cluster.Node{faultyNodes}
	}

	var events []event
	var healed []*Fault
	for _, nodes := range groups {
		kind := s.pickKind(s.tolerableKinds)
		start, duration := time.Duration(s.random.Int64N(int64(maxStartOffset))), s.pickDuration(s.maxFaultDuration)
		var fault *Fault
		var heal func()
		events = append(events,
			event{start, func() {
				s.logFault(kind, nodes, duration)
				fault = s.run.BeginFault(kind.name, nodes...)
				s.allowRepair(fault)
				heal = kind.inject(s, fault)
			}},
			event{start + duration, func() { heal() }},
			event{start + duration + kind.settleTime, func() { healed = append(healed, fault) }},
		)
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.offset, b.offset) })
	roundStart := time.Now()
	for _, e := range events {
		for time.Since(roundStart) < e.offset {
			healed = slices.DeleteFunc(healed, (*Fault).endIfReady)
			time.Sleep(5 * time.Millisecond)
		}
		e.apply()
	}
	for _, fault := range healed {
		fault.End()
	}
}

func (s *schedule) allowRepair(fault *Fault) {
	if s.repairsEagerly {
		fault.ExpectRepair()
	}
}

// pickFaultyNodes returns up to two metadata nodes, then up to one volume server.
func (s *schedule) pickFaultyNodes() []*cluster.Node {
	counts := [][2]int{{1, 0}, {2, 0}, {0, 1}, {1, 1}, {2, 1}, {2, 1}}[s.random.IntN(6)]
	c := s.run.Cluster
	return slices.Concat(s.pickNodes(c.MetadataNodes, counts[0]), s.pickNodes(c.VolumeServers, counts[1]))
}

func (s *schedule) pickNodes(nodes []*cluster.Node, count int) []*cluster.Node {
	nodes = slices.Clone(nodes)
	s.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:count]
}

// listOthers returns all nodes but the given ones.
func (s *schedule) listOthers(nodes []*cluster.Node) []*cluster.Node {
	return slices.DeleteFunc(s.run.Cluster.Nodes(), func(node *cluster.Node) bool { return slices.Contains(nodes, node) })
}

// pickOthers returns a random non-empty subset of listOthers.
func (s *schedule) pickOthers(nodes []*cluster.Node) []*cluster.Node {
	others := s.listOthers(nodes)
	return s.pickNodes(others, 1+s.random.IntN(len(others)))
}

// pickDuration draws from a uniform or a log-uniform distribution, so
// that both races and timeouts are reached.
func (s *schedule) pickDuration(maxDuration time.Duration) time.Duration {
	if s.random.IntN(2) == 0 {
		return minFaultDuration + time.Duration(s.random.Int64N(int64(maxDuration-minFaultDuration)))
	}
	ratio := float64(maxDuration) / float64(minFaultDuration)
	return time.Duration(float64(minFaultDuration) * math.Pow(ratio, s.random.Float64()))
}

func (s *schedule) pickKind(kinds []faultKind) faultKind { return kinds[s.random.IntN(len(kinds))] }

func (s *schedule) logFault(kind faultKind, nodes []*cluster.Node, duration time.Duration) {
	names := make([]string, len(nodes))
	for i, node := range nodes {
		names[i] = node.Name()
	}
	s.run.t.Logf("%s [%.3f] %s %v for %v", time.Now().Format("15:04:05.000"), s.run.Recorder.Now().Seconds(),
		kind.name, names, duration.Round(time.Millisecond))
}

// endIfReady is End without the wait. It reports whether the fault has ended.
func (f *Fault) endIfReady() bool {
	if f.entry.CausesRepair || slices.ContainsFunc(f.nodes, func(node *cluster.Node) bool { return !node.IsReady() }) {
		return false
	}
	f.recordEnd()
	return true
}
