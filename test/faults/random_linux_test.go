package faults

import (
	"flag"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/history"
	"github.com/mosaic-lens/smalti/test/workload"
)

var (
	seedFlag          = flag.Uint64("seed", 1, "seed of the schedule and the load; 0 draws one")
	durationFlag      = flag.Duration("duration", 8*time.Second, "how long to start new rounds of faults")
	faultDurationFlag = flag.Duration("fault-duration", 2*time.Second, "longest duration of one fault")
	rateFlag          = flag.Int("rate", 200, "scenarios per second, of about 3 requests each")
	bulkRateFlag      = flag.Int("bulk-rate", 0, "further small files per second that the Go client uploads, reads and deletes")
	volumeSizeFlag    = flag.String("volume-size", "4MiB", "passed to smalti dev")
	liveBytesFlag     = flag.Int64("live-bytes", 64<<20, "stored size above which uploads are followed by deletes")
	graceFlag         = flag.Duration("repair-grace-period", 5*time.Minute, "passed to smalti dev; below -fault-duration, servers are replaced and then return")
	kindsFlag         = flag.String("kinds", "", "regular expression that selects kinds of fault by name")
	reclaimFlag       = flag.Bool("check-reclaim", false, "end by deleting 80% of the data and waiting for its space")
	delaysFlag        = flag.Bool("check-delays", false, "also fail on late answers; needs a machine that is not overloaded")
)

const (
	volumeServerCount = 6
	// diskSize is the size of each node's own file system. Its image is sparse.
	diskSize = 2 << 30
	// fixedBytesPerDisk allows for the space that does not depend on the data.
	fixedBytesPerDisk = 4 << 20
)

func TestMain(m *testing.M) { os.Exit(cluster.RunInNamespaces(m)) }

// TestRandomFaults checks every promise under a random schedule of faults.
func TestRandomFaults(t *testing.T) {
	seed := pickSeed(t)
	c := cluster.Start(t, cluster.Options{
		VolumeServerCount: volumeServerCount, VolumeSize: *volumeSizeFlag, DistinctAddresses: cluster.IsInNamespaces(),
		// Half of the batches then use the spelling fid_N. TestOverlappingFaults has the default.
		ExtraArguments: []string{"--repair-grace-period", graceFlag.String(), "--shared-batch-signatures"},
	})
	s := newSchedule(t, c, seed)
	s.run = StartRun(t, c, workload.Config{
		Seed: seed, Rate: *rateFlag, BulkRate: *bulkRateFlag, MaxLiveBytes: *liveBytesFlag, AdminBinary: cluster.BuildBinary(t),
	})
	s.run.WaitForUploads(20)

	for deadline := time.Now().Add(*durationFlag); time.Now().Before(deadline); {
		s.runRound()
	}
	finishRun(t, s.run)
}

func pickSeed(t *testing.T) uint64 {
	seed := *seedFlag
	if seed == 0 {
		seed = rand.Uint64()
	}
	t.Logf("seed %d", seed)
	return seed
}

func finishRun(t *testing.T, run *Run) *history.Report {
	if *reclaimFlag {
		run.StopLoad()
		require.NoError(t, run.Audit())
		requireSpaceIsReclaimed(t, run)
	}
	report := run.Finish()
	if *delaysFlag {
		assert.Empty(t, report.ListViolations())
	}
	return report
}

// requireSpaceIsReclaimed deletes 80% of the data. With no operator command, the
// volume servers' disks must then shrink to 1.5 times three copies of the rest.
func requireSpaceIsReclaimed(t *testing.T, run *Run) {
	require.NoError(t, run.DeleteFiles(run.GetLiveBytes()/5))
	servers := run.Cluster.VolumeServers
	limit := run.GetLiveBytes()*3*3/2 + int64(max(len(servers), len(listDisks(servers))))*fixedBytesPerDisk
	start := time.Now()
	var usedBytes int64
	defer func() {
		t.Logf("%v after the deletes: %d live bytes take %d on disk; the limit is %d", time.Since(start).Round(time.Second), run.GetLiveBytes(), usedBytes, limit)
		t.Logf("%s", run.Cluster.RunCommand("status"))
	}()
	cluster.WaitUntil(t, repairTimeout, "the space of deleted files is reclaimed", func() bool {
		time.Sleep(time.Second)
		usedBytes = 0
		for _, node := range run.Cluster.VolumeServers {
			usedBytes += node.MeasureDiskUsage()
		}
		return usedBytes <= limit
	})
}

// newSchedule restarts the cluster once, to take each node's first backup and,
// with root, to move it to a disk of its own.
func newSchedule(t *testing.T, c *cluster.Cluster, seed uint64) *schedule {
	s := &schedule{
		random:           rand.New(rand.NewPCG(seed, 0)),
		maxFaultDuration: *faultDurationFlag,
		repairsEagerly:   *graceFlag < 2**faultDurationFlag,
		tolerableKinds:   selectKinds(t, c, tolerableKinds),
		outageKinds:      selectKinds(t, c, outageKinds),
		clockOffsets:     []time.Duration{time.Second, time.Minute, time.Hour, 24 * time.Hour, 365 * 24 * time.Hour},
	}
	require.NotEmpty(t, slices.Concat(s.tolerableKinds, s.outageKinds), "-kinds=%q selects no available fault", *kindsFlag)

	cluster.Kill(c.Nodes()...)
	if cluster.IsInNamespaces() {
		s.network = cluster.NewNetwork(t)
	}
	for _, node := range c.Nodes() {
		node.BackUpDisk()
		if cluster.IsInNamespaces() {
			cluster.MountDisk(node, diskSize)
		}
	}
	cluster.Restart(c.Nodes()...)
	return s
}

func selectKinds(t testing.TB, c *cluster.Cluster, kinds []faultKind) []faultKind {
	pattern, err := regexp.Compile(*kindsFlag)
	require.NoError(t, err)
	return slices.DeleteFunc(slices.Clone(kinds), func(kind faultKind) bool {
		return kind.needsRoot && !cluster.IsInNamespaces() || kind.needsClock && !c.HasAdjustableClocks() || !pattern.MatchString(kind.name)
	})
}
