package consensus

import (
	"flag"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"
)

var seedCount = flag.Uint64("seeds", 140, "number of seeds for TestRandomFaults")

// TestRandomFaults runs the core alone under random faults, with limits so small
// that every reply is cut short at times. internal/log/simulator tests the whole node.
func TestRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			limits := defaultLimits
			if seed%2 == 1 {
				limits.inflightBytes, limits.unwrittenBytes, limits.transferBytes, limits.fetchBytes = 800, 3000, 200, 200
				limits.promiseBytes, limits.recoveryBytes, limits.readBytes, limits.readEntryCount = 100, 1000, 100, 12
			}
			run := randomRun{testCluster: newSeededCluster(t, []int{5, 3, 5, 7, 5, 3, 1}[seed%7], seed, limits)}
			run.injectFaults()
			run.checkLiveness()
		})
	}
}

type randomRun struct {
	*testCluster
	isCut        [MaxNodeCount][MaxNodeCount]bool
	commandCount int
}

func (r *randomRun) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit)))
}

func (r *randomRun) injectFaults() {
	lossRate := r.random.Float64() * 0.2
	r.route = func(from, to NodeID, _ payload) routing {
		fate := routing{isDropped: r.isCut[from][to] || r.random.Float64() < lossRate, isDuplicated: r.random.IntN(30) == 0}
		if r.random.IntN(20) == 0 {
			fate.delay = r.drawDuration(100 * time.Millisecond)
		}
		return fate
	}
	for range 400 {
		node := r.nodes[r.random.IntN(len(r.nodes))]
		if r.random.IntN(5) == 0 {
			r.injectFault(node)
		} else {
			r.submitRequest(node)
		}
		r.run(r.drawDuration(10 * time.Millisecond))
	}
}

func (r *randomRun) submitRequest(node *testNode) {
	r.commandCount++
	switch choice := r.random.IntN(20); {
	case node.core == nil:
		r.restart(node.id)
	case node.isPaused:
		node.isPaused = choice > 3
	case choice < 4:
		r.startRead(node.id)
	case choice == 4:
		node.core.AdvanceTo(node.core.applied + testWindow)
	case node.isReady():
		r.proposeBatch(node.id, &Batch{
			Data: []byte(strconv.Itoa(r.commandCount)), ConflictKeys: []uint64{uint64(r.commandCount)}, HasOrdered: choice < 10,
		})
	}
}

func (r *randomRun) injectFault(node *testNode) {
	switch r.random.IntN(10) {
	case 0:
		r.crash(node.id)
	case 1:
		node.isPaused = node.core != nil
	case 2:
		node.writeLatency = testWriteLatency << r.random.IntN(7)
	case 3, 4:
		for peer := range r.nodes {
			r.isCut[node.id][peer], r.isCut[peer][node.id] = r.random.IntN(2) == 0, r.random.IntN(2) == 0
		}
	case 5, 6:
		clear(r.isCut[:])
	case 7:
		if r.countDamagedDisks() < len(r.nodes)/2 {
			r.restartWithDisk(node.id, testDisk{})
		}
	default:
		if node.core != nil {
			r.takeSnapshot(node.id)
		}
	}
}

// countDamagedDisks counts the nodes that are recovering, or would after a restart.
func (r *randomRun) countDamagedDisks() int {
	count := 0
	for _, node := range r.nodes {
		last := &Write{}
		if records := node.disk.records; len(records) > 0 {
			last, _ = decodeWrite(records[len(records)-1])
		}
		if last.incarnation == 0 || node.core != nil && node.core.phase == PhaseRecovering {
			count++
		}
	}
	return count
}

func (r *randomRun) checkLiveness() {
	r.route = nil
	for _, node := range r.nodes {
		node.isPaused, node.writeLatency = false, testWriteLatency
		if node.core == nil {
			r.restart(node.id)
		}
	}
	r.run(time.Second)
	for _, node := range r.nodes {
		r.runUntil("the lane is ready", node.isReady)
		proposal, read := r.proposeOrdered(node.id, fmt.Sprint("final ", node.id)), r.startRead(node.id)
		r.runUntil("the requests complete", func() bool { return proposal.isApplied && read.result != nil })
	}
	r.runUntil("all nodes have applied the whole log", func() bool {
		return !slices.ContainsFunc(r.nodes, func(node *testNode) bool {
			return node.core.applied < r.nodes[0].core.frontier || len(node.proposals)+len(node.reads) > 0
		})
	})
}
