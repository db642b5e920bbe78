package s3load

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/test/cluster"
)

func startSmalti(b *testing.B) (*cluster.Cluster, *store) {
	c := cluster.Start(b, cluster.Options{
		HasIndex: true, DistinctAddresses: true, VolumeSize: "2GiB", DiskSize: "256GiB", ExtraArguments: []string{"--gateways=2"},
	})
	s := &store{accessKey: c.S3AccessKey, secretKey: c.S3SecretKey, processIDs: map[string][]int{}}
	for _, node := range append(c.Nodes(), c.Gateways...) {
		s.processIDs[node.Role] = append(s.processIDs[node.Role], node.PID)
	}
	for _, gateway := range c.Gateways {
		s.addresses = append(s.addresses, gateway.S3Address)
	}
	return c, s
}

// createBucket returns once each address accepts objects.
func (s *store) createBucket(b *testing.B) {
	for index := range s.addresses {
		c := s.newConnection(index)
		cluster.WaitUntil(b, startTimeout, "the bucket accepts objects at "+c.address, func() bool {
			_ = c.sendRequest(http.MethodPut, bucketPath, nil) // This fails once the bucket exists.
			return c.sendRequest(http.MethodPut, bucketPath+"/probe", sharedContent[:smallSize]) == nil
		})
		c.close()
	}
}

// readCPUSeconds returns the user and system time of each role.
func (s *store) readCPUSeconds(b *testing.B) map[string]float64 {
	seconds := map[string]float64{}
	for role, ids := range s.processIDs {
		for _, id := range ids {
			text, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", id))
			require.NoError(b, err)
			for _, field := range strings.Fields(string(text))[13:15] {
				tickCount, err := strconv.ParseFloat(field, 64)
				require.NoError(b, err)
				seconds[role] += tickCount / 100
			}
		}
	}
	return seconds
}

// measureRequests calls send with ascending indexes in a closed loop, for -duration and at least minCount times.
func (s *store) measureRequests(b *testing.B, workerCount int, minCount uint64, send func(c *connection, index uint64) error) (count uint64) {
	startSeconds, startTime := s.readCPUSeconds(b), time.Now()
	var workers errgroup.Group
	var startedCount atomic.Uint64
	for workerIndex := range workerCount {
		workers.Go(func() (err error) {
			c := s.newConnection(workerIndex)
			defer c.close()
			for err == nil && (time.Since(startTime) < *duration || startedCount.Load() < minCount) {
				err = send(c, startedCount.Add(1)-1)
			}
			return err
		})
	}
	require.NoError(b, workers.Wait())
	count = startedCount.Load()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(count)/time.Since(startTime).Seconds(), "requests/s")
	s.reportCPUTimes(b, startSeconds, float64(count))
	return count
}

// reportCPUTimes reports the time of each role since startSeconds, for one of requestCount requests.
func (s *store) reportCPUTimes(b *testing.B, startSeconds map[string]float64, requestCount float64) {
	for role, seconds := range s.readCPUSeconds(b) {
		b.ReportMetric((seconds-startSeconds[role])*1e6/requestCount, role+"-µs")
	}
}

// runRequests reports the rate of each kind of request, and the CPU time that each role spends on one.
func (s *store) runRequests(b *testing.B) {
	s.createBucket(b)
	for _, load := range []struct {
		size, workerCount int
		minCount          uint64
	}{{smallSize, *smallWorkerCount, 2 * listedKeyCount}, {largeSize, 32, 1}} {
		var objectCount uint64
		b.Run(fmt.Sprint("put-", load.size), func(b *testing.B) {
			objectCount = s.measureRequests(b, load.workerCount, load.minCount, func(c *connection, index uint64) error { return c.putObject(load.size, index) })
		})
		b.Run(fmt.Sprint("get-", load.size), func(b *testing.B) {
			s.measureRequests(b, load.workerCount, 1, func(c *connection, _ uint64) error {
				// 1% of the objects get 22% of the reads.
				return c.checkObject(load.size, uint64(float64(objectCount)*math.Pow(rand.Float64(), 3)))
			})
		})
	}
	b.Run("list-1000", func(b *testing.B) {
		s.measureRequests(b, 32, 1, func(c *connection, _ uint64) error { return c.checkListing(rand.Uint64()) })
	})
}

func BenchmarkSmalti(b *testing.B) {
	_, s := startSmalti(b)
	s.runRequests(b)
}
