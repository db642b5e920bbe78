package simulator

import (
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/consensus"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// raiseVersion starts the history, at a slot that the faults determine.
func (w *workload) raiseVersion(p *process) {
	p.propose(&metadata.RaiseVersion{ClusterVersion: uint32(version.MaxCluster), CheckedIndex: p.machine.Index()}, nil, func(replog.Result) {})
}

// checkWitness simulates a volume server's heartbeat. done gets the result of the check.
func (s *simulation) checkWitness(p *process, done func(error)) {
	seen := s.witness.ListPositions()
	p.node.CheckHistory(replog.HistoryCheck{Witness: "the witness", Positions: seen}, func(err error) {
		if position := p.node.History().GetPosition(); err == nil && position != nil {
			s.witness.Advance(seen, position)
			s.counters["histories checked for a witness"]++
		}
		done(err)
	})
}

func (h *host) cannotVote() bool {
	return h.process == nil || h.process.node.Status().Consensus.Phase == consensus.PhaseRecovering
}

func (h *host) isHalted() bool { return h.process != nil && h.process.node.Status().HaltReason != nil }

func (h *host) getDigest() uint64 { return h.process.node.History().GetPosition().GetDigest() }

// requireNoHalt holds inside the fault model.
func (p *process) requireNoHalt() {
	if reason := p.node.Status().HaltReason; reason != nil && !p.hasLostHistory {
		p.failf("history: node %d halted without a loss: %w", p.index, reason)
	}
}

// runLossPhase leaves the fault model: a majority restarts on old copies of its disks while the
// other nodes are down. No node of it may accept the witness, and the cluster must stop.
func (s *simulation) runLossPhase() {
	if !s.oracle.reference.KeepsHistory() {
		return
	}
	hosts := slices.Clone(s.hosts)
	s.random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	restoredCount := s.getMajority() + s.random.IntN(s.nodeCount-s.getMajority()+1)
	restored, intact := hosts[:restoredCount], hosts[restoredCount:]
	s.loseHistory(restored)
	for range s.random.IntN(4) {
		s.repair(restored)
	}

	isStopped := func() bool {
		// The disk versions that an intact node knows may leave no majority that can vote.
		return slices.ContainsFunc(hosts, (*host).isHalted) || len(slices.DeleteFunc(slices.Clone(hosts), (*host).cannotVote)) < s.getMajority()
	}
	if len(intact) > 0 && s.drawChance(0.5) {
		intact[0].start()
		s.requireWithin(livenessTimeout, "the nodes stop or agree", func() bool {
			return isStopped() || intact[0].getDigest() == restored[0].getDigest()
		})
		return
	}
	s.requireWithin(livenessTimeout, "the witness has halted a node", func() bool {
		p := pick(s.random, restored...).process
		p.handleInput(func() { s.checkWitness(p, p.requireRefusal) })
		return p.isHalted()
	})
	s.counters["losses of history detected"]++
}

func (p *process) requireRefusal(err error) {
	if err == nil {
		p.failf("history: node %d accepted a witness of commands that it has lost", p.index)
	}
}

// loseHistory commits commands that the witness sees, and then starts only restored, on copies from before them.
func (s *simulation) loseHistory(restored []*host) {
	s.requireWithin(livenessTimeout, "every recovery of a disk is durable", func() bool {
		return !slices.ContainsFunc(s.hosts, func(h *host) bool { return h.isDiskDamaged })
	})
	// The first batch names the history. Copies from before it equal a new bootstrap, which refuses the witness but has no reason to halt.
	if restored[0].process.node.History().GetPosition().GetIncarnation() == 0 {
		s.repair(s.hosts)
	}
	var copies []*vfs.Memory
	for _, h := range restored {
		copies = append(copies, h.disk.Clone())
	}
	s.repair(s.hosts)
	for _, h := range s.hosts {
		s.witness.Advance(nil, h.process.node.History().GetPosition())
	}
	// The nodes store that a slot is chosen with their next write.
	s.repair(s.hosts)
	s.runFor(s.drawAround(20*time.Millisecond) + 2*s.diskLatency)
	for _, h := range s.hosts {
		h.crash(vfs.KeepUnsynced)
	}
	s.hasLostHistory = true
	// A packet in flight would expose the restore by the version of a disk.
	s.runFor(time.Second)
	for index, h := range restored {
		h.disk = copies[index]
		h.disk.Crash(vfs.KeepUnsynced)
		h.start()
	}
}
