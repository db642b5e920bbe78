package failover

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestUploadsContinueWhenTwoSmallDisksAreFull(t *testing.T) {
	const smallDiskSize, fileSize = 16 << 20, 32 << 10
	c := cluster.Start(t, cluster.Options{VolumeServerCount: 6, VolumeSize: "1MiB", DiskSize: "16MiB"})
	large := c.VolumeServers[2:]
	for _, node := range large {
		node.Command[slices.Index(node.Command, "--disk-size")+1] = "128MiB"
	}
	cluster.Restart(large...)
	uploader, err := client.New(client.Config{Addresses: cluster.ListAddresses(c.MetadataNodes)})
	require.NoError(t, err)
	defer uploader.Close()

	// Spread evenly over the six disks, three copies of this would fill a small one four times.
	var remainingCount atomic.Int64
	remainingCount.Store(8 * smallDiskSize / fileSize)
	var group errgroup.Group
	for range 8 {
		group.Go(func() (err error) {
			for err == nil && remainingCount.Add(-1) >= 0 {
				_, err = uploader.Upload(t.Context(), bytes.NewReader(make([]byte, fileSize)), client.Attributes{})
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
}
