package s3

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/s3client"
)

// measureRequests calls send b.N times in a closed loop, and reports the CPU time that each role spends on a call.
func measureRequests(b *testing.B, c *cluster.Cluster, workerCount int, send func() error) {
	roles := map[string][]*cluster.Node{"gateway": c.Gateways, "index": c.IndexNodes, "metadata": c.MetadataNodes, "volume": c.VolumeServers}
	readCPUSeconds := func() map[string]float64 {
		seconds := make(map[string]float64)
		for role, nodes := range roles {
			for _, node := range nodes {
				seconds[role] += node.ReadMetric("process_cpu_seconds_total")
			}
		}
		return seconds
	}
	startSeconds := readCPUSeconds()
	b.ResetTimer()
	var workers errgroup.Group
	var startedCount atomic.Int64
	for range workerCount {
		workers.Go(func() (err error) {
			for err == nil && startedCount.Add(1) <= int64(b.N) {
				err = send()
			}
			return err
		})
	}
	require.NoError(b, workers.Wait())
	b.StopTimer()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "requests/s")
	for role, seconds := range readCPUSeconds() {
		b.ReportMetric((seconds-startSeconds[role])*1e6/float64(b.N), role+"-µs/op")
	}
}

func BenchmarkRequests(b *testing.B) {
	c := cluster.Start(b, cluster.Options{HasIndex: true, VolumeSize: "512MiB", DiskSize: "32GiB"})
	client := s3client.Client{
		Endpoint: "http://" + c.Gateways[0].S3Address, AccessKey: c.S3AccessKey, SecretKey: c.S3SecretKey,
		Transport: &http.Transport{MaxIdleConnsPerHost: 1024, WriteBufferSize: 16 << 10},
	}
	// sendRequest requires the status 200 and a body that ends with expectedSuffix.
	sendRequest := func(method, target string, body, expectedSuffix []byte) error {
		response, err := client.SendRequest(context.Background(), method, target, body)
		if err == nil && (response.Status != http.StatusOK || !bytes.HasSuffix(response.Body, expectedSuffix)) {
			err = fmt.Errorf("%s %s got the status %d and the body %.300q", method, target, response.Status, response.Body)
		}
		return err
	}
	require.NoError(b, sendRequest(http.MethodPut, "/photos", nil, nil))
	for _, load := range []struct{ size, workerCount int }{{4 << 10, 256}, {1 << 20, 16}} {
		content := generateContent(load.size)
		var objectCount atomic.Uint64
		formatTarget := func(index uint64) string {
			return fmt.Sprintf("/photos/%d/%016x.jpg", load.size, index*0x9e3779b97f4a7c15)
		}
		b.Run(fmt.Sprint("put-", load.size), func(b *testing.B) {
			measureRequests(b, c, load.workerCount, func() error { return sendRequest(http.MethodPut, formatTarget(objectCount.Add(1)-1), content, nil) })
		})
		b.Run(fmt.Sprint("get-", load.size), func(b *testing.B) {
			measureRequests(b, c, load.workerCount, func() error {
				return sendRequest(http.MethodGet, formatTarget(rand.N(objectCount.Load())), nil, content)
			})
		})
	}
	b.Run("list-1000", func(b *testing.B) {
		measureRequests(b, c, 8, func() error {
			return sendRequest(http.MethodGet, "/photos?list-type=2&prefix=4096/", nil, []byte("</Contents></ListBucketResult>"))
		})
	})
}
