package simulator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

const (
	meanNetworkDelay = 100 * time.Microsecond
	meanDiskLatency  = time.Millisecond

	// The bounds without a fault. A delay is at most 1.5 times its mean, and each hop
	// waits for one Flush. A vote may wait for the write in progress before its own.
	maxRoundTrip          = 3*meanNetworkDelay + 3*maxFlushDelay
	maxCommutativeLatency = maxRoundTrip + 3*meanDiskLatency + 2*maxFlushDelay

	maxOrderedLatency = 100 * time.Millisecond

	// The longest times between two requests to the cluster. The second makes all nodes busy.
	idleRequestGap = 6 * time.Millisecond
	busyRequestGap = 600 * time.Microsecond
)

// delayScenario is a fault of some nodes that lasts for duration.
type delayScenario struct {
	name     string
	duration time.Duration
	inject   func(*host)
}

func setLinks(outbound, inbound link) func(*host) {
	return func(h *host) {
		for peer := range h.nodeCount {
			h.network.setLink(h.index, peer, outbound)
			h.network.setLink(peer, h.index, inbound)
		}
	}
}

func listDelayScenarios() []delayScenario {
	flap := func(period time.Duration, stop func(*host)) func(*host) {
		return func(h *host) {
			for start := time.Duration(0); start+period < time.Second; start += period {
				h.schedule(start, func() { stop(h) })
				h.schedule(start+period/2, h.repair)
			}
		}
	}
	crash := func(h *host) { h.crash(vfs.DropUnsynced) }
	cut := link{isCut: true}
	scenarios := []delayScenario{
		{"no fault", 100 * time.Millisecond, func(*host) {}},
		{"crash", time.Second, crash},
		{"wiped disk", 300 * time.Millisecond, func(h *host) { crash(h); h.disk = vfs.NewMemory(1) }},
		{"pauses every 100ms", time.Second, flap(100*time.Millisecond, (*host).pause)},
		{"crashes every 150ms", time.Second, flap(150*time.Millisecond, crash)},
		{"partition", time.Second, setLinks(cut, cut)},
		{"cannot send", time.Second, setLinks(cut, link{})},
		{"cannot receive", time.Second, setLinks(link{}, cut)},
	}
	for _, duration := range []time.Duration{20 * time.Millisecond, 45 * time.Millisecond, 200 * time.Millisecond, 2 * time.Second, 10 * time.Second} {
		scenarios = append(scenarios, delayScenario{fmt.Sprint("pause of ", duration), duration, (*host).pause})
	}
	for _, delay := range []time.Duration{10 * time.Millisecond, 30 * time.Millisecond, 300 * time.Millisecond} {
		slow := link{extraDelay: delay}
		scenarios = append(scenarios,
			delayScenario{fmt.Sprint("disk slower by ", delay), time.Second, func(h *host) { h.extraDiskDelay = delay }},
			delayScenario{fmt.Sprint("network slower by ", delay), time.Second, setLinks(slow, slow)})
	}
	return scenarios
}

// latencies holds the longest latency of each kind of request.
type latencies struct {
	commutative, read, ordered, final time.Duration
}

// TestFaultyNodesDoNotDelayOthers measures requests through the healthy nodes
// while one or two of five are faulty, and while they return. Revokers are ranked
// from a lane's owner on, so two adjacent nodes are the worst pair.
func TestFaultyNodesDoNotDelayOthers(t *testing.T) {
	for _, scenario := range listDelayScenarios() {
		for _, faultyNodes := range [][]int{{1}, {1, 2}} {
			t.Run(fmt.Sprint(scenario.name, " at ", faultyNodes), func(t *testing.T) {
				t.Parallel()
				var longest latencies
				for seed := range *delaySeedCount {
					require.NoError(t, measureDelays(seed, scenario, faultyNodes, idleRequestGap, &longest), "seed %d", seed)
				}
				t.Logf("longest: %+v", longest)
				require.LessOrEqual(t, longest.commutative, maxCommutativeLatency)
				require.LessOrEqual(t, longest.read, maxRoundTrip)
				require.Less(t, longest.ordered, maxOrderedLatency)
				require.Less(t, longest.final, 5*maxOrderedLatency, "the command, and four steps of α/4")
			})
		}
	}
}

// TestFaultyNodesDelayBusyNodesByOneHedge measures nodes that ask only two peers in a read
// round. A batch may also wait for one of those in the pipeline.
func TestFaultyNodesDelayBusyNodesByOneHedge(t *testing.T) {
	const hedgeDelay = 2 * time.Millisecond
	for _, scenario := range listDelayScenarios() {
		if !slices.Contains([]string{"crash", "partition", "pause of 200ms"}, scenario.name) {
			continue
		}
		t.Run(scenario.name, func(t *testing.T) {
			t.Parallel()
			var longest latencies
			for seed := range *delaySeedCount {
				require.NoError(t, measureDelays(seed, scenario, []int{1, 2}, busyRequestGap, &longest), "seed %d", seed)
			}
			t.Logf("longest: %+v", longest)
			require.LessOrEqual(t, longest.commutative, 2*maxCommutativeLatency)
			require.LessOrEqual(t, longest.read, hedgeDelay+2*maxRoundTrip)
			require.Less(t, longest.ordered, maxOrderedLatency)
		})
	}
}

// TestLossyNodesDelayOthersUnderOneSecond has a weaker bound, because a lane whose
// messages get through at times is revoked late. A node that misses its commits
// can then fall a window behind, and its commutative commands wait for a fetch.
func TestLossyNodesDelayOthersUnderOneSecond(t *testing.T) {
	lossy := link{lossRate: 0.3}
	var longest latencies
	for seed := range 4 * *delaySeedCount {
		require.NoError(t, measureDelays(seed, delayScenario{"loss", time.Second, setLinks(lossy, lossy)}, []int{1, 2}, idleRequestGap, &longest), "seed %d", seed)
	}
	t.Logf("longest: %+v", longest)
	require.LessOrEqual(t, longest.read, maxRoundTrip)
	require.Less(t, max(longest.commutative, longest.ordered, longest.final), time.Second)
}

func measureDelays(seed uint64, scenario delayScenario, faultyNodes []int, maxRequestGap time.Duration, longest *latencies) error {
	s := newSimulation(rand.New(rand.NewPCG(seed, 0)), parameters{
		nodeCount: 5, window: 1 << 12, networkDelay: meanNetworkDelay, diskLatency: meanDiskLatency,
		limits: replog.Limits{SnapshotBytes: 256 << 10, SnapshotInterval: time.Second, RetentionTime: time.Second},
	}, nil)
	pendingCount := 0
	// startTimer returns the callback of a request to p. Faulty nodes get requests too,
	// so that they fail with proposals in flight, but theirs are not measured.
	startTimer := func(p *process, longest *time.Duration) func(error) {
		if slices.Contains(faultyNodes, p.index) {
			return func(error) {}
		}
		pendingCount++
		startTime := s.now
		return func(err error) {
			if err != nil {
				s.failf("request to the healthy node %d: %w", p.index, err)
			}
			pendingCount--
			*longest = max(*longest, s.now-startTime)
		}
	}
	submitRequest := func(p *process) {
		proposal, target := metadata.NewProposal(&metadata.ConfigureCluster{}), &longest.ordered
		switch choice := s.random.IntN(100); {
		case choice < 30:
			done := startTimer(p, &longest.read)
			p.node.Read(func(_ *replog.ReadRound, err error) { done(err) })
			return
		case choice < 65:
			proposal, target = metadata.NewProposal(&metadata.Heartbeats{}), &longest.commutative
		case choice < 67:
			proposal.AwaitFinality, target = true, &longest.final
		}
		done := startTimer(p, target)
		p.node.Propose(proposal, func(_ replog.Result, err error) { done(err) })
	}
	runLoad := func(duration time.Duration) {
		for end := s.now + duration; s.now < end; s.runFor(min(s.drawBelow(maxRequestGap), end-s.now)) {
			if p := pick(s.random, s.hosts...).process; p != nil {
				p.handleInput(func() { submitRequest(p) })
			}
		}
	}

	return s.catchViolation(func() {
		s.startAll()
		s.repair(s.hosts)
		runLoad(s.drawAround(200 * time.Millisecond))
		for _, index := range faultyNodes {
			scenario.inject(s.hosts[index])
		}
		runLoad(scenario.duration)
		for _, h := range s.hosts {
			h.repair()
			clear(s.network.links[h.index][:])
		}
		runLoad(700 * time.Millisecond)
		s.requireWithin(time.Second, "all requests have completed", func() bool { return pendingCount == 0 })
		s.runRepairedPhase()
	})
}

// TestIdleClusterIsNearlySilent allows one probe and one reply a second on each link.
func TestIdleClusterIsNearlySilent(t *testing.T) {
	s := newSimulation(rand.New(rand.NewPCG(1, 0)), parameters{
		nodeCount: 5, window: 1 << 12, networkDelay: meanNetworkDelay, diskLatency: meanDiskLatency,
	}, nil)
	require.NoError(t, s.catchViolation(func() {
		s.startAll()
		s.repair(s.hosts)
		s.runFor(time.Second)
		for _, h := range s.hosts {
			h.disk.SetHook(func(operation vfs.Operation, _ string) error { return fmt.Errorf("%s on an idle node", operation) })
		}
		s.network.messageCount = 0
		s.runFor(time.Minute)
	}))
	const linkCount = 5 * 4
	require.LessOrEqual(t, s.network.messageCount, uint64(2*linkCount*63))
}
