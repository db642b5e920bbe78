package indexnode

import (
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/index/indexnode"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

var (
	nameRate   = flag.Int("rate", 0, "names per second in TestLoad")
	warmUpTime = flag.Duration("warm-up", 6*time.Second, "load before the fault of TestLoad")
	cacheMiB   = flag.Int64("cache-mib", 0, "cache size of each node in TestLoad")
)

const loadSessionCount, namesPerBatch = 200, 40

// newLoadBatch claims files, and gives them skewed new names. Their values count up from number*namesPerBatch.
func newLoadBatch(bucketID, number uint64) []*schema.Operation {
	claim := &schema.ClaimFiles{}
	operations := []*schema.Operation{{Kind: &schema.Operation_ClaimFiles{ClaimFiles: claim}}}
	for value := number * namesPerBatch; value < (number+1)*namesPerBatch; value++ {
		user := scrambleUser(rand.Uint64N(1 << rand.IntN(userBitCount)))
		put := newPut(bucketID, formatName(user, rand.Uint64(), rand.Uint64()), value)
		content := put.GetPutObject().Content
		content.Size = 1 << 20
		content.FileId = schema.EncodeFileID(fileid.ID{Volume: uint32(1 + value%1000), BaseKey: uint32(value / 1000), BatchCount: 1, MAC: rand.Uint64()})
		claim.FileIds, operations = append(claim.FileIds, content.FileId), append(operations, put)
	}
	return operations
}

// TestLoad reports latencies in an open loop and CPU time, through each fault. It checks only the answers.
func TestLoad(t *testing.T) {
	if *nameRate == 0 {
		t.Skip("needs -rate; see make test-index")
	}
	for _, fault := range append([]processFault{{"none", func(*testing.T, []*process) {}}}, minorityFaults...) {
		t.Run(fault.name, func(t *testing.T) { measureLoad(t, fault) })
	}
}

func measureLoad(t *testing.T, fault processFault) {
	// The log and the journal retain little, so that a wiped node soon needs a checkpoint.
	limits := indexnode.Limits{JournalBytes: int64(*nameRate) * 500, SegmentBytes: 1 << 20, CacheBytes: *cacheMiB << 20}
	limits.Log.RetentionTime = 3 * time.Second
	processes, c := startProcesses(t, limits)
	bucketID := c.createBucket(t)
	if *preloadedNameCount > 0 {
		preloadNames(t, processes, bucketID)
	}
	var sessions []*session
	for range loadSessionCount {
		sessions = append(sessions, c.openSession(t))
	}
	var senders errgroup.Group
	var isStopped atomic.Bool
	var batchCount atomic.Uint64
	var mutex sync.Mutex
	var latencies []time.Duration
	sampledValues := map[string]uint64{}
	start := time.Now()
	for _, s := range sessions {
		senders.Go(func() error {
			for !isStopped.Load() {
				number := batchCount.Add(1) - 1
				scheduled := start.Add(time.Duration(number) * namesPerBatch * time.Second / time.Duration(*nameRate))
				operations := newLoadBatch(bucketID, number)
				time.Sleep(time.Until(scheduled))
				if _, err := s.submitBatch(t.Context(), operations...); err != nil {
					return err
				}
				mutex.Lock()
				latencies = append(latencies, time.Since(scheduled).Round(100*time.Microsecond))
				if number%16 == 0 {
					sampledValues[operations[1].GetPutObject().Name] = number * namesPerBatch
				}
				mutex.Unlock()
			}
			return nil
		})
	}
	time.Sleep(*warmUpTime)
	fault.inject(t, processes)
	recoveryStart := time.Now()
	for _, p := range processes {
		p.waitUntilServing()
	}
	recoveryTime := time.Since(recoveryStart).Round(time.Millisecond)
	time.Sleep(2 * time.Second)
	isStopped.Store(true)
	require.NoError(t, senders.Wait())

	restartAll(t, processes)
	slices.Sort(latencies)
	nameCount := batchCount.Load() * namesPerBatch
	t.Logf("%d names: p50 %v, p99 %v, maximum %v; all serve after %v; CPU per name at one node %v; its peak memory %d MiB", nameCount,
		latencies[len(latencies)/2], latencies[len(latencies)*99/100], slices.Max(latencies), recoveryTime, processes[4].cpuTime/time.Duration(nameCount), processes[4].peakKiB>>10)
	for index, p := range processes {
		if *preloadedNameCount > 0 { // A whole listing would take minutes.
			for name, value := range sampledValues {
				require.Equal(t, map[string]uint64{name: value}, p.client.listValues(t, bucketID, name))
			}
			continue
		}
		var sum uint64
		values := p.client.listValues(t, bucketID, "")
		for _, value := range values {
			sum += value
		}
		require.EqualValues(t, nameCount, len(values), "names of node %d", index)
		require.Equal(t, nameCount*(nameCount-1)/2, sum, "sum of the values of node %d", index)
	}
}
