package s3load

import (
	"flag"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mosaic-lens/smalti/test/cluster"
)

const (
	faultDuration = 2 * time.Second
	// maxConnectionCount bounds the concurrency of the open loop. The wait for a connection counts as latency.
	maxConnectionCount = 8192
)

var rate = flag.Int("rate", 40_000, "PUTs/s during faults")

// runOpenLoop saves the objects from firstIndex on, and returns the latency of each from its scheduled time.
func runOpenLoop(b *testing.B, connections *connectionStack, firstIndex uint64, count int) []time.Duration {
	latencies := make([]time.Duration, count)
	var requests sync.WaitGroup
	var failureCount atomic.Int64
	startTime := time.Now()
	for index := range count {
		scheduledTime := startTime.Add(time.Duration(index) * time.Second / time.Duration(*rate))
		time.Sleep(time.Until(scheduledTime))
		c := connections.pop()
		requests.Go(func() {
			defer connections.push(c)
			if err := c.putObject(smallSize, firstIndex+uint64(index)); err != nil && failureCount.Add(1) == 1 {
				b.Error(err)
			}
			latencies[index] = time.Since(scheduledTime)
		})
	}
	requests.Wait()
	b.ReportMetric(float64(failureCount.Load()), "failed")
	return latencies
}

// connectionStack reuses the most recent connection, as the pools of SDKs do.
type connectionStack struct {
	permits chan struct{}
	mutex   sync.Mutex
	idle    []*connection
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

// BenchmarkFaults sends small PUTs at -rate. Each fault starts after 1 s, and its node recovers under load. Every object is then read.
func BenchmarkFaults(b *testing.B) {
	network := cluster.NewNetwork(b)
	c, s := startSmalti(b)
	s.createBucket(b)
	connections := &connectionStack{permits: make(chan struct{}, maxConnectionCount)}
	for index := range maxConnectionCount {
		connections.idle = append(connections.idle, s.newConnection(index))
	}
	var savedCount uint64
	measureFault := func(name string, inject func() (heal func())) {
		b.Run(name, func(b *testing.B) {
			count, result := int(duration.Seconds()*float64(*rate)), make(chan []time.Duration, 1)
			go func() { result <- runOpenLoop(b, connections, savedCount, count) }()
			time.Sleep(time.Second)
			heal := inject()
			time.Sleep(faultDuration)
			heal()
			latencies := slices.Sorted(slices.Values(<-result))
			savedCount += uint64(count)
			b.ReportMetric(0, "ns/op")
			for unit, index := range map[string]int{"p50-ms": count / 2, "p99-ms": count * 99 / 100, "max-ms": count - 1} {
				b.ReportMetric(float64(latencies[index].Milliseconds()), unit)
			}
		})
	}
	measureFault("none", func() func() { return func() {} })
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
			for index := readCount.Add(1) - 1; index < savedCount && !b.Failed(); index = readCount.Add(1) - 1 {
				assert.NoError(b, reader.checkObject(smallSize, index))
			}
		})
	}
	readers.Wait()
}
