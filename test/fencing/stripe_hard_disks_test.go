package fencing

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metaserver"
	"github.com/mosaic-lens/smalti/internal/volume/volumeserver"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

var measuresStripes = flag.Bool("stripe-benchmark", false, "run the measurements of journal/stripe-serving.md, which take minutes and several GB")

const photoSize = 2_250_000

// hardDiskVolume is a sealed volume of photos on modeled hard disks, in a cluster that chooses RS(10,4).
type hardDiskVolume struct {
	*sealedVolume
	disks map[string]*hardDisk // By address.
}

func simulateHardDisks(t *testing.T, photoCount int, test func(v hardDiskVolume)) {
	if !*measuresStripes {
		t.Skip("needs -stripe-benchmark")
	}
	if !harness.IsDeterministic { // On the ordinary runtime, the clock stops while a disk sleeps under a contended mutex.
		output, err := harness.NewDeterministicCommand(buildRepeatable(t), "-test.v", "-test.run=^"+t.Name()+"$", "-stripe-benchmark").CombinedOutput()
		t.Log(string(output))
		require.NoError(t, err)
		return
	}
	disks := map[string]*hardDisk{}
	simulateWith(t, 1, slices.Repeat([]int{1}, largeCodeServerCount+3), options{
		editMetadataConfig: func(config *metaserver.Config) { config.VolumeSizeBytes, config.EncodeAfter = 4<<30, 45*time.Second },
		editServerConfig: func(config *volumeserver.Config) {
			disks[config.Address] = newHardDisk(config.FileSystem)
			config.FileSystem, config.DiskCapacity = disks[config.Address], 1<<40
			config.Maintenance.ScrubRate, config.MemoryLimit = 1, 16<<30 // A pass has its largest batches.
		},
	}, func(c *cluster, _ []*server) {
		v := hardDiskVolume{&sealedVolume{cluster: c, ids: c.assignBatch(photoCount), contents: map[string]string{}}, disks}
		content := strings.Repeat("p", photoSize)
		for index, id := range v.ids {
			if v.contents[id] = content; index == photoCount-1 {
				v.contents[id] = getMarker(id) + content
			}
			c.sendToAny(http.StatusCreated, http.MethodPut, id, v.contents[id])
		}
		c.sealImmediately(v.ids[0])
		time.Sleep(3 * time.Second)
		test(v)
	})
}

func (v hardDiskVolume) dropCaches() (readSeekCount int) {
	for _, d := range v.disks {
		readSeekCount += d.dropCache()
	}
	return readSeekCount
}

// measureReads returns the median latency and number of seeks of cold reads of ids at s.
func (v hardDiskVolume) measureReads(s *server, ids []string) (latency time.Duration, seekCount int) {
	var latencies []time.Duration
	var seekCounts []int
	for _, id := range slices.Repeat(ids, 5) {
		time.Sleep(50 * time.Millisecond)
		v.dropCaches()
		startTime := time.Now()
		require.True(v.t, v.expect(http.StatusOK, http.MethodGet, s, id, "") == v.contents[id])
		latencies, seekCounts = append(latencies, time.Since(startTime)), append(seekCounts, v.dropCaches())
	}
	return getPercentile(latencies, 50), getPercentile(seekCounts, 50)
}

func getPercentile[Value int | time.Duration](values []Value, percent int) Value {
	return slices.Sorted(slices.Values(values))[len(values)*percent/100]
}

func TestPhotoInAStripeTakesOneSeek(t *testing.T) {
	simulateHardDisks(t, 21, func(v hardDiskVolume) {
		ids := v.ids[:2] // Both are in the first shard.
		replicaLatency, _ := v.measureReads(v.listReplicaServers()[0], ids)
		v.requestEncoding()
		v.waitUntil("the volume has only index replicas", v.hasOnlyIndexReplicas)
		time.Sleep(10 * time.Second)
		shards := v.listShards()
		reader := slices.DeleteFunc(v.listReplicaServers(), func(s *server) bool { return s == shards[0].server })[0]
		healthyLatency, healthySeekCount := v.measureReads(reader, ids)
		v.powerOff(shards[0].server)
		degradedLatency, degradedSeekCount := v.measureReads(reader, ids)
		v.t.Logf("replica %v, healthy stripe %v, degraded stripe %v", replicaLatency, healthyLatency, degradedLatency)
		require.Equal(v.t, []int{1, 10}, []int{healthySeekCount, degradedSeekCount})
	})
}

// measureUploads uploads photos in an open loop until isDone, and returns their latencies.
func (v hardDiskVolume) measureUploads(isDone func() bool) (latencies []time.Duration) {
	const meanInterval = time.Second / 100
	var mutex sync.Mutex
	var uploads sync.WaitGroup
	content, random := strings.Repeat("u", 50_000), rand.New(rand.NewPCG(1, 1))
	for ; !isDone(); time.Sleep(time.Duration(random.ExpFloat64() * float64(meanInterval))) {
		uploads.Go(func() {
			startTime, id := time.Now(), v.assign()
			status, reply := v.send(http.MethodPut, v.getVolume(id).Replicas[0].Location.Address, id, content)
			assert.Equal(v.t, http.StatusCreated, status, reply)
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, time.Since(startTime))
		})
	}
	uploads.Wait()
	return latencies
}

func TestUploadsBesideAConversionAndARebuild(t *testing.T) {
	simulateHardDisks(t, 255, func(v hardDiskVolume) {
		report := func(phase string, isDone func() bool) {
			v.dropCaches()
			startTime := time.Now()
			latencies := v.measureUploads(isDone)
			v.t.Logf("%s: %v, %d uploads, p50 %v, p99 %v", phase, time.Since(startTime), len(latencies), getPercentile(latencies, 50), getPercentile(latencies, 99))
		}
		endTime := time.Now().Add(20 * time.Second)
		report("idle", func() bool { return time.Now().After(endTime) })
		v.requestEncoding()
		report("encoding", func() bool { return v.sumCounter("encoded_bytes") > 0 })
		report("verification", func() bool { return v.sumCounter("verified_stripe_bytes") > 0 })
		v.waitUntil("the volume has only index replicas", v.hasOnlyIndexReplicas)
		for _, shardCount := range []int{1, 4} {
			expectedCount := v.sumCounter("rebuilt_shards") + shardCount
			for _, damaged := range v.listShards()[:shardCount] {
				v.editFile(damaged.getDevice(), damaged.path, zeroBlocks)
				_, err := protocol.ReadShard.Call(v.t.Context(), v.peers.Client(damaged.address), &protocol.ReadShardRequest{Shard: damaged.locator, BlockCount: 1})
				require.NoError(v.t, err)
			}
			report(fmt.Sprintf("rebuild of %d shards", shardCount), func() bool { return v.sumCounter("rebuilt_shards") == expectedCount })
		}
	})
}
