package collections

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// BenchmarkCollections alternates between the default collection and others. Run it with -benchtime 100000x.
func BenchmarkCollections(b *testing.B) {
	const busyCount, concurrency, readFileCount = 20, 1024, 1000
	c, content := cluster.Start(b, cluster.Options{VolumeServerCount: 6, VolumeSize: "1GiB", DiskSize: "64GiB"}), bytes.Repeat([]byte("b"), 1024)
	store, err := client.New(client.Config{Addresses: cluster.ListAddresses(c.MetadataNodes)})
	require.NoError(b, err)
	defer store.Close()
	busy := make([]*client.Client, busyCount)
	for index := range busy {
		c.RunCommand("admin", "collection", "create", fmt.Sprint("busy", index), "--private")
		busy[index] = store.WithCollection(fmt.Sprint("busy", index))
	}
	newUploads := func(views ...*client.Client) func() error {
		return func() error {
			_, err := views[rand.N(len(views))].Upload(b.Context(), bytes.NewReader(content), client.Attributes{})
			return err
		}
	}
	newReads := func(view *client.Client, readKey string) func() error {
		ids, tokens := make([]string, readFileCount), make([]string, readFileCount)
		for index := range ids {
			info, err := view.Upload(b.Context(), bytes.NewReader(content), client.Attributes{})
			require.NoError(b, err)
			if ids[index] = info.ID; readKey != "" {
				tokens[index], err = client.SignReadToken(readKey, info.ID, time.Now().Add(time.Hour))
				require.NoError(b, err)
			}
		}
		return func() error {
			index := rand.N(1 + rand.N(readFileCount))
			file, err := store.WithReadToken(tokens[index]).Get(b.Context(), ids[index])
			if err != nil {
				return err
			}
			defer file.Close()
			if actual, _ := io.ReadAll(file); !bytes.Equal(actual, content) {
				return fmt.Errorf("file %s has other content", ids[index])
			}
			return nil
		}
	}
	sumCPUSeconds := func() (seconds float64) {
		for _, node := range c.Nodes() {
			seconds += node.ReadMetric("process_cpu_seconds_total")
		}
		return seconds
	}
	names := []string{"upload/default", "upload/20-collections", "upload/ttl", "read/default", "read/private"}
	operations := []func() error{
		newUploads(store), newUploads(busy...), newUploads(store.WithTTL(time.Minute)),
		newReads(store, ""), newReads(busy[0], strings.TrimSpace(string(c.RunCommand("admin", "collection", "key", "busy0")))),
	}
	for index := range 3 * len(names) {
		b.Run(names[index%len(names)], func(b *testing.B) {
			startSeconds := sumCPUSeconds()
			b.SetParallelism(concurrency / runtime.GOMAXPROCS(0))
			b.ResetTimer()
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					if err := operations[index%len(names)](); err != nil {
						b.Error(err)
					}
				}
			})
			b.StopTimer()
			b.ReportMetric((sumCPUSeconds()-startSeconds)*1e6/float64(b.N), "server-µs/op")
		})
	}
}
