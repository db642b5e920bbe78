package monitoring

import (
	"regexp"
	"testing"

	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestStatusFailsWhenVolumeServersCannotReachEachOther(t *testing.T) {
	network := cluster.NewNetwork(t)
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3, DistinctAddresses: true})
	waitForStatus(t, c, `is healthy`)
	network.Partition(c.VolumeServers[:1], c.VolumeServers[1:])
	network.Partition(c.VolumeServers[1:2], c.VolumeServers[2:])
	waitForStatus(t, c, `NOT HEALTHY.*\nUploads +failing: .*no second replica`)
	network.Heal()
	waitForStatus(t, c, `is healthy`)

	// The command asks another node if the first is cut off.
	network.Partition(c.MetadataNodes[:1], c.MetadataNodes[1:])
	waitForStatus(t, c, `NOT HEALTHY.*\nUploads +working\n(?s:.*)do not answer: `+c.MetadataNodes[0].Address)
}

func TestUploadsAreUnknownAtANodeThatIsCutOffFromTheVolumeServers(t *testing.T) {
	network := cluster.NewNetwork(t)
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3, DistinctAddresses: true})
	waitForStatus(t, c, `is healthy`)
	network.Partition(c.MetadataNodes[:1], c.VolumeServers)
	cluster.WaitUntil(t, waitTimeout, "the node reports that it gets no answer", func() bool {
		output, _ := c.NewCommand("status", "--metadata", c.MetadataNodes[0].Address).Output()
		return regexp.MustCompile(`Uploads +unknown: this node gets no answer`).Match(output)
	})
}
