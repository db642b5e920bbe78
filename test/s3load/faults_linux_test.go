package s3load

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"os"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

const (
	faultDuration = 2 * time.Second
	// maxConnectionCount bounds the concurrency of the open loop. The wait for a connection counts as latency.
	maxConnectionCount = 8192
)

var rate = flag.Int("rate", 40_000, "PUTs/s during faults")

// outcome is that of one PUT. The latency counts from its scheduled time, and is infinite after an error.
type outcome struct {
	latencyMs float64
	// responseTime counts from the time of sending, also for a refusal.
	responseTime time.Duration
	err          error
}

// runOpenLoop saves the objects from firstIndex on.
func runOpenLoop(connections *connectionStack, firstIndex, putsPerSecond int) []outcome {
	count := int(duration.Seconds() * float64(putsPerSecond))
	outcomes := make([]outcome, count)
	var requests sync.WaitGroup
	startTime := time.Now()
	for index := range count {
		scheduledTime := startTime.Add(time.Duration(index) * time.Second / time.Duration(putsPerSecond))
		time.Sleep(time.Until(scheduledTime))
		c := connections.pop()
		requests.Go(func() {
			defer connections.push(c)
			sendTime, err := time.Now(), c.putObject(smallSize, uint64(firstIndex+index))
			if outcomes[index] = (outcome{math.Inf(1), time.Since(sendTime), err}); err == nil {
				outcomes[index].latencyMs = float64(time.Since(scheduledTime).Milliseconds())
			}
		})
	}
	requests.Wait()
	return outcomes
}

// reportOutcomes takes the outcomes in the order of their scheduled times, and sorts them.
func reportOutcomes(b *testing.B, outcomes []outcome) {
	var failuresBySecond []int
	var longestRefusal time.Duration
	for second := range slices.Chunk(outcomes, int(float64(len(outcomes))/duration.Seconds())) {
		failureCount := 0
		for _, put := range second {
			if put.err != nil {
				failureCount, longestRefusal = failureCount+1, max(longestRefusal, put.responseTime)
			}
		}
		failuresBySecond = append(failuresBySecond, failureCount)
	}
	slices.SortFunc(outcomes, func(left, right outcome) int { return cmp.Compare(left.latencyMs, right.latencyMs) })
	count := len(outcomes)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(count-sort.Search(count, func(index int) bool { return outcomes[index].err != nil })), "failed")
	for unit, index := range map[string]int{"p50-ms": count / 2, "p99-ms": count * 99 / 100, "max-ms": count - 1} {
		b.ReportMetric(outcomes[index].latencyMs, unit)
	}
	if err := outcomes[count-1].err; err != nil {
		b.Logf("failures in each second: %v; the slowest took %v; one error: %.200q", failuresBySecond, longestRefusal, err)
	}
}

// reportDiskRate returns the function that ends the measurement of the machine's writes to block devices.
func reportDiskRate(b *testing.B) (report func()) {
	readWrittenBytes := func() float64 {
		text, err := os.ReadFile("/proc/vmstat")
		require.NoError(b, err)
		fields := strings.Fields(string(text))
		kibibyteCount, err := strconv.ParseFloat(fields[slices.Index(fields, "pgpgout")+1], 64)
		require.NoError(b, err)
		return kibibyteCount * 1024
	}
	startTime, startBytes := time.Now(), readWrittenBytes()
	return func() {
		b.ReportMetric((readWrittenBytes()-startBytes)/1e6/time.Since(startTime).Seconds(), "disk-MB/s")
	}
}

// connectionStack reuses the most recent connection, as the pools of SDKs do.
type connectionStack struct {
	permits chan struct{}
	mutex   sync.Mutex
	idle    []*connection
}

func (s *store) newConnectionStack() *connectionStack {
	connections := &connectionStack{permits: make(chan struct{}, maxConnectionCount)}
	for index := range maxConnectionCount {
		connections.idle = append(connections.idle, s.newConnection(index))
	}
	return connections
}

func (s *connectionStack) pop() (c *connection) {
	s.permits <- struct{}{}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c, s.idle = s.idle[len(s.idle)-1], s.idle[:len(s.idle)-1]
	return c
}

func (s *connectionStack) push(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.idle = append(s.idle, c)
	<-s.permits
}

// BenchmarkFaults sends small PUTs at -rate. Each fault starts after 1 s, and its node recovers under load. Every saved object is then read.
func BenchmarkFaults(b *testing.B) {
	network := cluster.NewNetwork(b)
	c, s := startSmalti(b)
	s.createBucket(b)
	connections := s.newConnectionStack()
	var outcomes []outcome
	measureFault := func(name string, inject func() (heal func())) {
		b.Run(name, func(b *testing.B) {
			defer reportDiskRate(b)()
			result := make(chan []outcome, 1)
			go func() { result <- runOpenLoop(connections, len(outcomes), *rate) }()
			time.Sleep(time.Second)
			heal := inject()
			time.Sleep(faultDuration)
			heal()
			latest := <-result
			outcomes = append(outcomes, latest...)
			reportOutcomes(b, latest)
		})
	}
	for _, name := range []string{"cold-start", "none"} {
		measureFault(name, func() func() { return func() {} })
	}
	for _, nodes := range [][]*cluster.Node{c.IndexNodes, c.MetadataNodes, c.VolumeServers} {
		measureFault("pause-"+nodes[0].Role, func() func() {
			cluster.Pause(nodes[0])
			return func() { cluster.Resume(nodes[0]) }
		})
		measureFault("kill-"+nodes[1].Role, func() func() {
			cluster.Kill(nodes[1])
			return func() { cluster.Restart(nodes[1]) }
		})
		measureFault("partition-"+nodes[2].Role, func() func() {
			others := slices.DeleteFunc(append(c.Nodes(), c.Gateways...), func(node *cluster.Node) bool { return node == nodes[2] })
			return network.Partition(nodes[2:3], others)
		})
	}
	var readers sync.WaitGroup
	var readCount atomic.Uint64
	for readerIndex := range *smallWorkerCount {
		readers.Go(func() {
			reader := s.newConnection(readerIndex)
			defer reader.close()
			for index := readCount.Add(1) - 1; index < uint64(len(outcomes)) && !b.Failed(); index = readCount.Add(1) - 1 {
				if outcomes[index].err == nil {
					assert.NoError(b, reader.checkObject(smallSize, index))
				}
			}
		})
	}
	readers.Wait()
}

// BenchmarkOverload finds the peak rate in a closed loop, and then sends multiples of it in an open loop.
// An overload should refuse only the excess, and end with it.
func BenchmarkOverload(b *testing.B) {
	_, s := startSmalti(b)
	s.createBucket(b)
	var putCount int
	b.Run("peak", func(b *testing.B) {
		putCount = int(s.measureRequests(b, *smallWorkerCount, 1, func(c *connection, index uint64) error { return c.putObject(smallSize, index) }))
	})
	peakRate, connections := float64(putCount)/duration.Seconds(), s.newConnectionStack()
	for _, percent := range []float64{70, 150, 200, 70} {
		b.Run(fmt.Sprint(percent, "-percent"), func(b *testing.B) {
			defer reportDiskRate(b)()
			startTime, startSeconds := time.Now(), s.readCPUSeconds(b)
			outcomes := runOpenLoop(connections, putCount, int(peakRate*percent/100))
			putCount += len(outcomes)
			reportOutcomes(b, outcomes)
			savedCount := float64(len(slices.DeleteFunc(outcomes, func(put outcome) bool { return put.err != nil })))
			b.ReportMetric(savedCount/time.Since(startTime).Seconds(), "saved/s")
			s.reportCPUTimes(b, startSeconds, savedCount)
		})
	}
}
