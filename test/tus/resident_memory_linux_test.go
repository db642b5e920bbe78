package tus

import (
	"fmt"
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestStalledClientsAddLessResidentMemoryThanTheLimit(t *testing.T) {
	const memoryLimit, clientCount, sentSize = 8 << 20, 500, 16 << 10
	c := cluster.Start(t, cluster.Options{
		HasIndex: true, MetadataNodeCount: 3, VolumeSize: "1GiB", DiskSize: "64GiB", Environment: []string{"SMALTI_MEMORY_LIMIT=" + strconv.Itoa(memoryLimit)},
	})
	g, content := gatewayClient{t, c.Gateways[0]}, generateContent(sentSize)
	targets := make([]string, clientCount)
	var creations errgroup.Group
	creations.SetLimit(16)
	for index := range targets {
		creations.Go(func() error {
			targets[index] = g.createUpload("", 2*sentSize)
			return nil
		})
	}
	require.NoError(t, creations.Wait())
	initialBytes := g.node.GetMemoryBytes("VmRSS")
	for _, target := range targets {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", g.node.Address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		const header = "PATCH %s HTTP/1.1\r\nHost: %s\r\nTus-Resumable: 1.0.0\r\nContent-Type: %s\r\nUpload-Offset: 0\r\nContent-Length: %d\r\n\r\n"
		_, err = fmt.Fprintf(conn, header+"%s", target, g.node.Address, chunkType, 2*sentSize, content)
		require.NoError(t, err)
	}
	measureGrowth := func() int64 { return g.node.GetMemoryBytes("VmHWM") - initialBytes }
	for deadline := time.Now().Add(20 * time.Second); measureGrowth() < memoryLimit && time.Now().Before(deadline); {
		time.Sleep(50 * time.Millisecond)
	}
	growthBytes := measureGrowth()
	knownbug.ExpectFailure(t, "A gateway's RSS exceeds `memory-limit` with many slow clients", "is not less than", func(t require.TestingT) {
		require.Less(t, growthBytes, int64(memoryLimit))
	})
}
