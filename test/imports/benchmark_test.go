package imports

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// A million files, in volumes with as many as 30 GB of photos have.
const (
	benchmarkVolumeCount = 75
	filesPerVolume       = 13_333
	benchmarkFileSize    = 256
)

// BenchmarkMillionFiles compares imported files with native ones, each on a cluster of three volume servers.
func BenchmarkMillionFiles(b *testing.B) {
	const fileCount = benchmarkVolumeCount * filesPerVolume
	for _, kind := range []string{"native", "imported"} {
		b.Run(kind, func(b *testing.B) {
			c := cluster.Start(b, cluster.Options{VolumeServerCount: 3, VolumeSize: "4MiB", DiskSize: "8GiB", ExtraArguments: []string{fmt.Sprint("--first-volume-id=", firstVolumeID)}})
			store, err := client.New(client.Config{Addresses: cluster.ListAddresses(c.MetadataNodes)})
			require.NoError(b, err)
			defer store.Close()
			emptyHeapBytes := measureHeap(c.VolumeServers[0])
			b.ReportMetric(measureRate(b, benchmarkVolumeCount, 4, func(volume int) error {
				return saveVolume(b, store, uint32(volume+1), kind == "imported")
			})*filesPerVolume, "saves/s")

			startTime := time.Now()
			ids := strings.Fields(string(c.RunCommand("ls")))
			b.ReportMetric(fileCount/time.Since(startTime).Seconds(), "listed/s")
			require.Len(b, ids, fileCount)

			cluster.Restart(c.VolumeServers...)
			read := func(int) error {
				file, err := store.Get(b.Context(), ids[rand.N(len(ids))])
				if err != nil {
					return err
				}
				defer file.Close()
				if content, err := io.ReadAll(file); err != nil || !bytes.Equal(content, make([]byte, benchmarkFileSize)) {
					return fmt.Errorf("%s has %d bytes: %w", file.ID, len(content), err)
				}
				return nil
			}
			latencies := make([]time.Duration, 3000)
			for index := range latencies {
				startTime := time.Now()
				require.NoError(b, read(index))
				latencies[index] = time.Since(startTime)
			}
			slices.Sort(latencies)
			b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "read-µs")
			b.ReportMetric((measureHeap(c.VolumeServers[0])-emptyHeapBytes)/fileCount, "server-B/file")
			b.ReportMetric(measureRate(b, 300_000, 256, read), "reads/s")
		})
	}
}

func saveVolume(b *testing.B, store *client.Client, volume uint32, isImported bool) (err error) {
	const concurrency = 256
	content := bytes.NewReader(make([]byte, benchmarkFileSize))
	if !isImported {
		return runConcurrently(filesPerVolume, concurrency, func(int) error {
			_, err := store.Upload(b.Context(), io.NewSectionReader(content, 0, benchmarkFileSize), client.Attributes{})
			return err
		})
	}
	session, err := importclient.New(store).Open(b.Context(), volume, importclient.Options{ExpectedBytes: filesPerVolume * benchmarkFileSize})
	if err != nil {
		return err
	}
	defer session.Close()
	err = runConcurrently(filesPerVolume, concurrency, func(index int) error {
		needle := newNeedle(volume, uint64(index)*benchmarkVolumeCount+uint64(volume))
		_, err := session.Save(b.Context(), needle.Key, needle.Cookie, importclient.Stamp{}, io.NewSectionReader(content, 0, benchmarkFileSize), importclient.Attributes{}, nil)
		return err
	})
	if err != nil {
		return err
	}
	return session.Commit(b.Context(), importclient.CommitOptions{Switch: true})
}

func runConcurrently(callCount, concurrency int, call func(index int) error) error {
	var group errgroup.Group
	for first := range concurrency {
		group.Go(func() (err error) {
			for index := first; index < callCount && err == nil; index += concurrency {
				err = call(index)
			}
			return err
		})
	}
	return group.Wait()
}

// measureRate returns the calls in a second.
func measureRate(b *testing.B, callCount, concurrency int, call func(index int) error) float64 {
	startTime := time.Now()
	require.NoError(b, runConcurrently(callCount, concurrency, call))
	return float64(callCount) / time.Since(startTime).Seconds()
}

// measureHeap collects twice, which also empties the pools.
func measureHeap(node *cluster.Node) float64 {
	for range 2 {
		cluster.SendRequest(http.MethodGet, node.URL("/debug/pprof/heap?gc=1"), nil, "")
	}
	return node.ReadMetric("go_memstats_heap_alloc_bytes")
}
