package simulation

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

// convergenceTimeout counts from the end of the faults, or from the last new remedy. It allows for several seals of 62 s.
const convergenceTimeout = 4 * time.Minute

// round is a period of faults under load, and the convergence after it.
type round struct {
	severity  severity
	startTime time.Duration
	// victims are a minority of the metadata nodes and one volume server. Destructive faults, and all
	// faults of a tolerated round, strike only these. So one of two disks that synced a request keeps it.
	victims []*machine
	// hasWipedServer limits the round to one lost volume disk. A second one could have the next replica of a volume.
	hasWipedServer bool
	// startsBelowVersion5 is set in a disaster round that begins before the finalize.
	startsBelowVersion5 bool
	// mayBeRebuilt is set before a rebuild, which may take effect although it fails.
	mayBeRebuilt bool
	absentServers
	// endLastingFault checks and ends the round's lasting fault. It is nil without one.
	endLastingFault func()
	// isRestoringIndex is set during a runbook that runs beside other faults. The absent servers then return, so the operator declares no loss.
	isRestoringIndex bool
	// appliedRemedies has the names of those that have succeeded.
	appliedRemedies map[string]bool
	// interruptionTime is the end of the last remedy that failed while a crash was injected. The cluster's time to converge starts after its last fault.
	interruptionTime  time.Duration
	interruptionCount int
}

// runRound starts with a fault that the seed selects in turn, so that few consecutive seeds reach all.
// The others are from a small subset, because faults that recur interact more than many different ones.
func (s *simulation) runRound(index int) {
	available := filterElements(faults, func(f fault) bool { return harness.IsDeterministic || !f.needsDeterminism && f.severity < disaster })
	available = filterElements(available, func(f fault) bool { return s.hasStripes() || !f.needsStripes })
	selected := filterElements(available, func(f fault) bool { return regexp.MustCompile(*firstFault).MatchString(f.name) })
	require.NotEmpty(s.t, selected, "no fault matches -fault=%s", *firstFault)
	first := drawElement(s, selected)
	if index == 0 {
		first = selected[s.seed%uint64(len(selected))]
	} else if shardFaults := filterElements(selected, func(f fault) bool { return f.needsStripes }); index == 1 && len(shardFaults) > 0 {
		first = shardFaults[s.seed%uint64(len(shardFaults))]
	}
	s.prepareIndex(first, index)
	s.round = &round{appliedRemedies: map[string]bool{}, severity: max(first.severity, severity(s.random.IntN(int(disaster)))), victims: slices.Concat(
		drawSubset(s, s.listMachines(metadataRole), len(s.metadataAddresses)/2), drawSubset(s, s.listMachines(volumeRole), 1),
		drawSubset(s, s.listMachines(indexRole), len(indexAddresses)/2),
	)}
	if first.isLasting {
		s.round.severity = transient
	}
	s.maxSeverity, s.round.startTime = max(s.maxSeverity, s.round.severity), harness.GetElapsed()
	maxSeverity := s.round.severity
	if maxSeverity == disaster {
		maxSeverity = transient
		s.round.startsBelowVersion5 = s.getClusterVersion() < version.Cluster5
	}
	enabled := drawSubset(s, filterElements(available, func(f fault) bool { return f.severity <= maxSeverity }), 2+s.random.IntN(6))
	if first.severity != disaster {
		enabled = append(enabled, first)
	}
	s.logf("round %d is %s, with the victims %v", index, s.round.severity, s.round.victims)

	stopWorkload := s.startWorkload()
	endTime := harness.GetElapsed() + 10*time.Second + s.drawDuration(30*time.Second)
	hasFirstEnded := false
	sequences := []<-chan struct{}{s.startTask(func() {
		s.sleepUpTo((endTime - harness.GetElapsed()) * 2 / 3)
		if first.severity == disaster {
			s.injectDisaster(first)
		} else {
			s.injectFault(first)
		}
		hasFirstEnded = true
	})}
	isOver := func() bool {
		return harness.GetElapsed() > endTime && (hasFirstEnded || harness.GetElapsed() > endTime+20*time.Second)
	}
	for range 1 + s.random.IntN(4) {
		sequences = append(sequences, s.startTask(func() {
			for s.sleepUpTo(3 * time.Second); !isOver(); s.sleepUpTo(3 * time.Second) {
				s.injectFault(drawElement(s, enabled))
			}
		}))
	}
	s.waitForTasks(sequences...)
	stopWorkload()
	if s.round.endLastingFault != nil {
		s.logf("all faults but the lasting one have ended")
		s.round.endLastingFault()
		s.round.endLastingFault = nil
	}
	s.logf("the faults have ended")
	s.waitForConvergence()
	for _, promise := range invariants {
		if promise.checkAfterConvergence != nil {
			if err := promise.checkAfterConvergence(s); err != nil {
				s.failf("%s: %v", promise.name, err)
			}
		}
	}
	s.trimFiles()
	s.maxOutageDuration = s.getMaxOutageDuration()
}

// getMaxOutageDuration bounds the total time that the outages so far have taken, or that a restore has undone.
func (s *simulation) getMaxOutageDuration() time.Duration {
	switch s.round.severity {
	case tolerated:
		return s.maxOutageDuration
	case disaster:
		return harness.GetElapsed()
	default:
		return s.maxOutageDuration + harness.GetElapsed() - s.round.startTime
	}
}

func (s *simulation) injectFault(f fault) {
	candidates := filterElements(s.listTargets(f), func(m *machine) bool {
		return f.severity != destructive && s.round.severity != tolerated || slices.Contains(s.round.victims, m)
	})
	target := drawElement(s, candidates)
	if s.drawOneIn(2) {
		if source := s.waitForEvent(drawElement(s, eventKinds), 3*time.Second); slices.Contains(candidates, source) {
			target = source
		}
	}
	s.injectFaultAt(f, target)
}

func (s *simulation) injectFaultAt(f fault, target *machine) {
	if f.name == "clock step" && target.role == indexRole { // The index trusts the clocks of a majority.
		target = s.listMachines(indexRole)[0]
	}
	s.logf("begin %s, %s", f.name, target)
	hasEffect := f.inject(s, target)
	s.logf("end   %s, %s, with effect: %t", f.name, target, hasEffect)
	if hasEffect {
		s.monitor.addCount(f.getCountName())
	}
}

// startWorkload starts operations in an open loop. stop waits for their answers.
func (s *simulation) startWorkload() (stop func()) {
	var weighted []operation
	for _, o := range operations {
		if (s.index != nil || !o.needsIndex) && (s.hasStripes() || !o.needsStripes) {
			weighted = append(weighted, slices.Repeat([]operation{o}, o.weight)...)
		}
	}
	isStopped, maxInterval := false, drawElement(s, []time.Duration{40 * time.Millisecond, 120 * time.Millisecond, 400 * time.Millisecond})
	generator := s.startTask(func() {
		var requests []<-chan struct{}
		for ; !isStopped; s.sleepUpTo(maxInterval) {
			requests = append(requests, s.startTask(func() {
				if o := drawElement(s, weighted); o.run(s) {
					s.monitor.addCount(o.getCountName())
				}
			}))
		}
		s.waitForTasks(requests...)
	})
	return func() {
		isStopped = true
		s.waitForTasks(generator)
	}
}

func (s *simulation) waitForConvergence() {
	s.waitUntilResolved(func() error {
		var failures []error
		for _, promise := range invariants {
			if promise.checkConverged != nil {
				if err := promise.checkConverged(s); err != nil {
					failures = append(failures, fmt.Errorf("%s: %w", promise.name, err))
				}
			}
		}
		return errors.Join(failures...)
	})
	s.logf("converged")
}

// waitUntilResolved polls check until it passes. After a disaster, the operator acts on its errors.
func (s *simulation) waitUntilResolved(check func() error) {
	startTime := harness.GetElapsed()
	remedyTime := startTime + operatorDelay
	for err := check(); err != nil; err = check() {
		now := harness.GetElapsed()
		if now > max(startTime, s.round.interruptionTime)+convergenceTimeout {
			s.logState()
			s.failf("no convergence in %v: %s", convergenceTimeout, summarizeErrors(err.Error()))
		}
		if s.round.severity == disaster && s.round.endLastingFault == nil && now > remedyTime {
			appliedCount := len(s.round.appliedRemedies)
			if s.applyRemedy(err.Error()); len(s.round.appliedRemedies) > appliedCount {
				startTime = harness.GetElapsed()
			}
			remedyTime = harness.GetElapsed() + operatorDelay
		}
		s.sleep(time.Second + (harness.GetElapsed()-startTime)/8)
	}
}

// getClusterVersion needs a cluster without faults.
func (s *simulation) getClusterVersion() version.Cluster {
	members, err := callMetadata(s, protocol.Members, new(protocol.Empty))
	if err != nil {
		s.failf("get the cluster version: %v", err)
	}
	return version.Cluster(members.ClusterVersion)
}

func (s *simulation) logState() {
	status, err := callMetadata(s, protocol.GetClusterStatus, new(protocol.Empty))
	s.logf("status %v, error %v", status, err)
	volumes, _ := s.listVolumes()
	for _, volume := range volumes {
		s.logf("volume %v", volume)
	}
}
