// Package simulator runs the production log, write-ahead log, snapshot and
// metadata code over a simulated network, disk and clock, on one goroutine. A
// seed determines the whole run: the configuration, the requests, the faults and
// every delay.
//
// A run has four phases:
//
//  1. Clients work while random faults are injected.
//  2. Only a majority is repaired, and each of its nodes must serve requests.
//  3. All nodes are repaired, and must converge.
//  4. A majority restarts on old copies of its disks, which must be detected.
//
// In the first three, an oracle compares every node with sequential execution of the
// log, and the clients' history must be linearizable.
package simulator

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	loghistory "github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/log/replog"
)

// livenessTimeout is the simulated time in which repaired nodes must catch up and
// serve a request.
const livenessTimeout = 10 * time.Second

// Counters counts, by name, the faults of a run and the rare paths that it reached.
type Counters map[string]uint64

// Add adds other to c.
func (c Counters) Add(other Counters) {
	for name, count := range other {
		c[name] += count
	}
}

// parameters are the settings of a run that do not change during it.
type parameters struct {
	nodeCount       int
	window          uint64
	limits          replog.Limits
	networkDelay    time.Duration // mean, one way
	diskLatency     time.Duration // mean
	requestInterval time.Duration // mean
}

type simulation struct {
	scheduler
	parameters
	random   *rand.Rand
	trace    io.Writer
	counters Counters

	network  network
	hosts    []*host
	oracle   *oracle
	history  history
	workload workload
	backup   *diskBackup
	witness  loghistory.Witness
	// hasLostHistory turns off the oracle, since the log may then diverge.
	hasLostHistory bool
	// onTakeover, if not nil, is called when a node has completed a Prepare.
	onTakeover func(*host)
}

// violation is the panic that ends a run when a check fails.
type violation struct{ error }

// Run simulates one seed, and returns the first check that failed. If trace is not
// nil, it receives a line for each fault and request.
func Run(seed uint64, trace io.Writer) (Counters, error) {
	random := rand.New(rand.NewPCG(seed, 0x736d616c7469))
	s := newSimulation(random, drawParameters(random), trace)
	err := s.catchViolation(func() {
		s.startAll()
		s.runFaultPhase()
		s.runMajorityPhase()
		s.runRepairedPhase()
		s.runLossPhase()
	})
	if err != nil {
		return nil, fmt.Errorf("seed %d: %w", seed, err)
	}
	return s.counters, nil
}

func newSimulation(random *rand.Rand, parameters parameters, trace io.Writer) *simulation {
	s := &simulation{parameters: parameters, random: random, trace: trace, counters: Counters{}}
	s.network.simulation, s.workload.simulation = s, s
	s.oracle = newOracle(s)
	s.logf("%+v", parameters)
	return s
}

// drawParameters makes all sizes so small that a short run fills the window,
// rotates segments, truncates the log and transfers snapshots in many chunks.
func drawParameters(random *rand.Rand) parameters {
	nodeCount := pick(random, 5, 5, 5, 5, 5, 5, 3, 3, 3, 3, 7, 1)
	return parameters{
		nodeCount:       nodeCount,
		window:          uint64(nodeCount) * pick[uint64](random, 8, 20, 100),
		networkDelay:    pick(random, 100*time.Microsecond, 500*time.Microsecond, 2*time.Millisecond),
		diskLatency:     pick(random, 200*time.Microsecond, time.Millisecond, 5*time.Millisecond),
		requestInterval: pick(random, 300*time.Microsecond, time.Millisecond, 4*time.Millisecond, 10*time.Millisecond),
		limits: replog.Limits{
			RevocationTimeout: pick(random, 6*time.Millisecond, 30*time.Millisecond, 30*time.Millisecond),
			PipelineDepth:     pick(random, 1, 4),
			SegmentBytes:      pick[int64](random, 2<<10, 8<<10, 64<<10),
			SnapshotBytes:     pick[int64](random, 4<<10, 16<<10, 1<<20),
			SnapshotInterval:  20 * time.Millisecond,
			RetentionTime:     pick(random, time.Millisecond, 100*time.Millisecond),
			ChunkBytes:        pick(random, 256, 4<<10),
			TransferRate:      1 << 20,
			TransferTimeout:   50 * time.Millisecond,
		},
	}
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// drawAround returns a duration from half to one and a half times mean.
func (s *simulation) drawAround(mean time.Duration) time.Duration {
	return mean/2 + s.drawBelow(mean)
}

func (s *simulation) drawBelow(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func (s *simulation) drawChance(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

func (s *simulation) getMajority() int { return s.nodeCount/2 + 1 }

func (s *simulation) logf(format string, arguments ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%12.6f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) failf(format string, arguments ...any) {
	panic(violation{fmt.Errorf(format, arguments...)})
}

// catchViolation returns the failed check or the panic that ends run.
func (s *simulation) catchViolation(run func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("at %v: %w", s.now, cause.error)
		default:
			err = fmt.Errorf("at %v: panic: %v\n%s", s.now, cause, debug.Stack())
		}
	}()
	run()
	return nil
}

// requireWithin runs until isDone, which it evaluates every millisecond.
func (s *simulation) requireWithin(timeout time.Duration, description string, isDone func() bool) {
	for deadline := s.now + timeout; !isDone(); s.runFor(time.Millisecond) {
		if s.now > deadline {
			for _, h := range s.hosts {
				s.logf("node %d: %s", h.index, h.describe())
			}
			s.failf("liveness: timeout after %v, waiting until %s", timeout, description)
		}
	}
}

func (s *simulation) runFaultPhase() {
	const requestCount = 250
	injector := newFaultInjector(s)
	for range requestCount {
		if s.drawChance(injector.probability) {
			injector.injectFault()
		}
		s.workload.submitRandomRequest(pick(s.random, s.hosts...))
		s.runFor(s.drawBelow(2 * s.requestInterval))
	}
	injector.stop()
}

// runMajorityPhase repairs a majority and the links among its nodes. All other
// nodes and links stay as faulty as they are.
func (s *simulation) runMajorityPhase() {
	majority := slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return h.isDiskDamaged })
	s.random.Shuffle(len(majority), func(i, j int) { majority[i], majority[j] = majority[j], majority[i] })
	s.repair(majority[:s.getMajority()])
}

func (s *simulation) runRepairedPhase() {
	s.repair(s.hosts)
	s.requireWithin(livenessTimeout, "all nodes have applied the whole log", func() bool {
		return !slices.ContainsFunc(s.hosts, func(h *host) bool {
			status := h.process.node.Status().Consensus
			return status.AppliedIndex < status.Frontier || !s.oracle.isComparable(h.process.machine)
		})
	})
	for _, h := range s.hosts {
		s.oracle.checkState(h.process.machine)
		h.process.collectCounters()
	}
	if err := s.history.checkLinearizable(); err != nil {
		s.failf("linearizability: %w", err)
	}
}

// repair removes the faults of hosts and of the links among them, and requires
// that each of them then commits an ordered command and completes a read round.
func (s *simulation) repair(hosts []*host) {
	for _, h := range hosts {
		s.logf("repair node %d", h.index)
		h.repair()
		for _, peer := range hosts {
			s.network.setLink(h.index, peer.index, link{})
		}
	}
	remainingCount := len(hosts)
	for _, h := range hosts {
		s.workload.retryUntilServed(h, func() { remainingCount-- })
	}
	s.requireWithin(livenessTimeout, "each repaired node has served a request", func() bool { return remainingCount == 0 })
}
