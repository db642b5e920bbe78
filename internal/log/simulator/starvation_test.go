package simulator

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// starvedCPUTimePerByte keeps a node about a sixth of the time busy while two peers are cut off.
const starvedCPUTimePerByte = 100 * time.Nanosecond

// TestFaultyNodesDoNotStallAStarvedMajority has two slow nodes, so every majority of the others includes a
// node that is short of CPU time. No request to a healthy node may time out.
func TestFaultyNodesDoNotStallAStarvedMajority(t *testing.T) {
	slow, halfAsSlow := link{extraDelay: 540 * time.Millisecond}, link{extraDelay: 270 * time.Millisecond}
	for name, inject := range map[string]func(*host){
		"slow to send": setLinks(slow, link{}), "slow to receive": setLinks(link{}, slow), "slow both ways": setLinks(halfAsSlow, halfAsSlow),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var longest time.Duration
			for seed := range *delaySeedCount {
				latency, err := measureStarvedMajority(seed, inject)
				require.NoError(t, err, "seed %d", seed)
				longest = max(longest, latency)
			}
			t.Logf("longest: %v", longest)
		})
	}
}

// measureStarvedMajority returns the longest latency through nodes 0 and 1, while
// node 2 is starved, with 40,000 deleted keys and 1,000 read rounds a second.
func measureStarvedMajority(seed uint64, inject func(*host)) (longest time.Duration, err error) {
	s := newSimulation(rand.New(rand.NewPCG(seed, 0)), parameters{
		nodeCount: 5, window: replog.DefaultWindow, networkDelay: meanNetworkDelay, diskLatency: meanDiskLatency,
	}, nil)
	submitRequest := func(p *process, startTime time.Duration) {
		done := func(err error) {
			if p.index >= 2 {
				return
			}
			if err != nil {
				s.failf("request to the healthy node %d: %w", p.index, err)
			}
			longest = max(longest, s.now-startTime)
		}
		proposal := metadata.NewProposal(&metadata.ConfigureCluster{})
		switch choice := s.random.IntN(100); {
		case choice < 49:
			p.node.Read(func(_ *replog.ReadRound, err error) { done(err) })
			return
		case choice < 98:
			files := new(metadata.DeleteFiles)
			for range 40 {
				files.Add(1, s.random.Uint32N(1<<20))
			}
			proposal = metadata.NewProposal(files)
		}
		p.node.Propose(proposal, func(_ replog.Result, err error) { done(err) })
	}
	runLoad := func(duration time.Duration) {
		for end := s.now + duration; s.now < end; s.runFor(s.drawBelow(time.Millisecond)) {
			p, startTime := pick(s.random, s.hosts...).process, s.now
			p.handleInput(func() { submitRequest(p, startTime) })
		}
	}
	err = s.catchViolation(func() {
		s.startAll()
		s.repair(s.hosts)
		runLoad(s.drawAround(200 * time.Millisecond))
		s.hosts[2].cpuTimePerByte = starvedCPUTimePerByte
		inject(s.hosts[3])
		inject(s.hosts[4])
		runLoad(3 * time.Second)
	})
	return longest, err
}
