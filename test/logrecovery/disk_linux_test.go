package logrecovery

import (
	"testing"
	"time"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/faults"
	"github.com/mosaic-lens/smalti/test/workload"
)

// A node whose disk hangs is not declared as impaired: its peers' votes commit for it, and read
// rounds need no disk. The run is long enough for snapshots and segment rotations to hang too.
func TestNodesWithStalledDisksKeepServing(t *testing.T) {
	cluster.RequireNamespaces(t)
	c := cluster.Start(t, cluster.Options{VolumeSize: "1MiB"})
	var disks []*cluster.Disk
	for _, node := range c.MetadataNodes[:2] {
		cluster.Kill(node)
		disks = append(disks, cluster.MountDisk(node, 256<<20))
		cluster.Restart(node)
	}
	run := faults.StartRun(t, c, workload.Config{Rate: 500})
	run.WaitForUploads(uploadsPerStep)
	var releases []func()
	for _, disk := range disks {
		releases = append(releases, disk.Stall(3*time.Second))
	}
	time.Sleep(20 * time.Second)
	for _, release := range releases {
		release()
	}
	run.WaitForUploads(uploadsPerStep)
	finishRun(t, run)
}
