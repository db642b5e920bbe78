package failover

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/faults"
	"github.com/mosaic-lens/smalti/test/workload"
)

func TestKillOfTheOnlyNodeThatWasNotRestarted(t *testing.T) {
	c := cluster.Start(t, cluster.Options{})
	run := faults.StartRun(t, c, workload.Config{})
	for _, last := range c.MetadataNodes[:chooseSize(1, len(c.MetadataNodes))] {
		for _, node := range c.MetadataNodes {
			if node != last {
				fault := run.BeginFault("restart", node)
				cluster.Stop(node)
				cluster.Launch(node)
				fault.End()
				run.WaitForUploads(10)
			}
		}
		fault := run.BeginFault("kill", last)
		cluster.Kill(last)
		run.WaitForUploads(chooseSize[int64](50, 300))
		cluster.Launch(last)
		fault.End()
	}
	finishRun(t, run)
}

func TestMetadataNodeAndVolumeServerDieTogether(t *testing.T) {
	c := cluster.Start(t, cluster.Options{})
	run := faults.StartRun(t, c, workload.Config{})
	run.WaitForUploads(20)
	faultyNodes := []*cluster.Node{c.MetadataNodes[0], c.FindNode(waitForSuccess(t, c.MetadataNodes[1], "/dir/assign").URL)}
	fault := run.BeginFault("kill", faultyNodes...)
	cluster.Kill(faultyNodes...)
	cluster.WaitUntil(t, waitTimeout, "assigns avoid the dead server", func() bool {
		return !slices.ContainsFunc(c.MetadataNodes[1:], func(node *cluster.Node) bool {
			assigned := waitForSuccess(t, node, "/dir/assign")
			return slices.Contains([]string{assigned.URL, assigned.Replicas[0].URL, assigned.Replicas[1].URL}, faultyNodes[1].Address)
		})
	})
	run.WaitForUploads(chooseSize[int64](50, 300))
	cluster.Launch(faultyNodes...)
	fault.End()
	finishRun(t, run)
}

// While a majority starts, no answer may be "unknown volume" or "no space".
func TestMajorityAnswersCorrectlyFromItsStart(t *testing.T) {
	c := cluster.Start(t, cluster.Options{})
	for round := range chooseSize(2, 10) {
		fileID := waitForSuccess(t, c.MetadataNodes[round%5], "/dir/assign").FileID
		cluster.Kill(c.MetadataNodes...)
		majority := c.MetadataNodes[round%3:][:3]
		cluster.Launch(majority...)
		require.Len(t, waitForSuccess(t, majority[0], "/dir/lookup?volumeId="+fileID).Locations, 3)
		waitForSuccess(t, majority[1], "/dir/assign")
		cluster.Restart(c.MetadataNodes...)
	}
}

func TestNoKeyRepeatsAcrossRestartsOfEveryProcess(t *testing.T) {
	c := cluster.Start(t, cluster.Options{})
	run := faults.StartRun(t, c, workload.Config{})
	assigned := make(map[uint64]bool)
	assignUnusedIDs := func() {
		for index := range 50 {
			id, err := fileid.Parse(waitForSuccess(t, c.MetadataNodes[index%5], "/dir/assign").FileID)
			require.NoError(t, err)
			require.False(t, assigned[protocol.PackFile(id.Volume, id.Key())], "the key of %s was assigned twice", id)
			assigned[protocol.PackFile(id.Volume, id.Key())] = true
		}
	}
	for range chooseSize(2, 20) {
		run.WaitForUploads(20)
		assignUnusedIDs()
		fault := run.BeginOutage("kill all")
		cluster.Kill(c.Nodes()...)
		cluster.Launch(c.Nodes()...)
		assignUnusedIDs()
		fault.End()
	}
	finishRun(t, run)
}

func TestVolumeIDsAreNotReusedWhileTheHighestVolumeIsOffline(t *testing.T) {
	c := cluster.Start(t, cluster.Options{VolumeServerCount: 6, VolumeSize: "256KiB"})
	run := faults.StartRun(t, c, workload.Config{})
	run.WaitForUploads(50)
	getHighestVolume := func() uint32 { return waitForSuccess(t, c.MetadataNodes[0], "/cluster/status").MaxVolumeID }
	highestVolume := getHighestVolume()
	lookupPath := fmt.Sprint("/dir/lookup?volumeId=", highestVolume)
	locations := waitForSuccess(t, c.MetadataNodes[0], lookupPath).Locations
	var holders []*cluster.Node
	for _, location := range locations {
		holders = append(holders, c.FindNode(location.URL))
	}

	fault := run.BeginOutage("stop the holders of the highest volume")
	cluster.Stop(holders...)
	cluster.Restart(c.MetadataNodes...)
	cluster.WaitUntil(t, waitTimeout, "new volumes are created", func() bool { return getHighestVolume() > highestVolume })
	run.WaitForUploads(50)
	cluster.Launch(holders...)
	fault.End()
	for _, node := range c.MetadataNodes {
		require.ElementsMatch(t, locations, waitForSuccess(t, node, lookupPath).Locations)
	}
	finishRun(t, run)
}
