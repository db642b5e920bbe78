package logrecovery

import (
	"testing"
	"time"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/faults"
	"github.com/mosaic-lens/smalti/test/workload"
)

// Clients reach every node throughout. The history check fails if a node without a majority
// acknowledges a write, or if any node gives a stale answer.
func TestAsymmetricPartitions(t *testing.T) {
	type nodes = []*cluster.Node
	for name, test := range map[string]struct {
		minorityCount int
		partition     func(*cluster.Network, nodes) (heal func())
	}{
		"minority cannot send":     {2, func(network *cluster.Network, n nodes) func() { return network.PartitionOneWay(n[:2], n[2:]) }},
		"minority cannot receive":  {2, func(network *cluster.Network, n nodes) func() { return network.PartitionOneWay(n[2:], n[:2]) }},
		"node reaches one peer":    {1, func(network *cluster.Network, n nodes) func() { return network.Partition(n[:1], n[2:]) }},
		"one node joins two sides": {0, func(network *cluster.Network, n nodes) func() { return network.Partition(n[:2], n[3:]) }},
	} {
		t.Run(name, func(t *testing.T) {
			network := cluster.NewNetwork(t)
			c := cluster.Start(t, cluster.Options{DistinctAddresses: true, VolumeSize: "1MiB"})
			run := faults.StartRun(t, c, workload.Config{})
			run.WaitForUploads(uploadsPerStep)
			fault := run.BeginFault("partition", c.MetadataNodes[:test.minorityCount]...)
			heal := test.partition(network, c.MetadataNodes)
			stopRefusals := fault.RequireRefusals()
			time.Sleep(5 * time.Second)
			run.WaitForUploads(uploadsPerStep)
			stopRefusals()
			heal()
			fault.End()
			run.WaitForUploads(uploadsPerStep)
			finishRun(t, run)
		})
	}
}
