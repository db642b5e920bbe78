package tus

import (
	"flag"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

const slowClientCount = 400

var runsSlowClients = flag.Bool("slow-clients", false, "test the memory limit, which takes about 20 s")

// slowReader yields about 400 KB/s.
type slowReader struct{ unread []byte }

func (r *slowReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		return 0, io.EOF
	}
	time.Sleep(80 * time.Millisecond)
	count := copy(buffer, r.unread[:min(len(r.unread), 32<<10)])
	r.unread = r.unread[count:]
	return count, nil
}

// TestSlowClientsStayWithinTheMemoryLimit sends more content at once than the gateway may hold.
func TestSlowClientsStayWithinTheMemoryLimit(t *testing.T) {
	if !*runsSlowClients {
		t.Skip("needs -slow-clients")
	}
	const memoryLimit = 64 << 20
	c := cluster.Start(t, cluster.Options{
		HasIndex: true, MetadataNodeCount: 3, VolumeSize: "1GiB", DiskSize: "64GiB", Environment: []string{"SMALTI_MEMORY_LIMIT=" + strconv.Itoa(memoryLimit)},
	})
	g, content := gatewayClient{t, c.Gateways[0]}, generateContent(1_500_000)
	initialBytes := g.node.GetMemoryBytes("VmRSS")
	var targets []string
	for range slowClientCount {
		targets = append(targets, g.createUpload("", len(content)))
	}
	var clients sync.WaitGroup
	var failureCount atomic.Int64
	for _, target := range targets {
		clients.Go(func() {
			for deadline := time.Now().Add(3 * time.Minute); assert.True(t, time.Now().Before(deadline), "%s is unfinished", target); failureCount.Add(1) {
				reply := g.sendRequest(http.MethodHead, target, nil)
				if offset := reply.getOffset(); reply.status == http.StatusOK && offset < len(content) {
					reply = g.sendRequest(http.MethodPatch, target, &slowReader{content[offset:]}, listPatchHeaders(offset)...)
				}
				if reply.Get(fileIDHeader) != "" {
					return
				}
				time.Sleep(time.Second + rand.N(time.Second))
			}
		})
	}
	clients.Wait()
	peakBytes := g.node.GetMemoryBytes("VmHWM")
	t.Logf("the RSS rose from %d to %d MiB; %d attempts failed", initialBytes>>20, peakBytes>>20, failureCount.Load())
	// The connections and gc-headroom, with their garbage, add about 100 MiB, also at /submit.
	require.Less(t, peakBytes-initialBytes, int64(memoryLimit+112<<20))
}
