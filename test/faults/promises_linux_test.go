package faults

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/features"
	"github.com/mosaic-lens/smalti/test/workload"
)

var (
	promisesFlag    = flag.Bool("promises", false, "run TestPromises, which injects each kind of fault at least once")
	outageReadsFlag = flag.Bool("outage-reads", false, "run TestPromises with outage-reads, and without their lease, for which its deletes do not wait")
)

// Three zones of four hosts get RS(5,4).
const zoneCount, zonedServerCount, zonedGatewayCount = 3, 12, 3

// featureSchedule is a schedule for a cluster with zones, an index and encoded volumes.
type featureSchedule struct {
	*schedule
	load     *features.Load
	gateways []*cluster.Node
	// nodeFaults is read-locked by each fault of a single node, and locked by the faults of several.
	nodeFaults *sync.RWMutex
}

// TestPromises checks the native API, collections, S3, tus and credentials together, while volumes are encoded and nodes of every role fail.
func TestPromises(t *testing.T) {
	if !*promisesFlag {
		t.Skip("takes minutes; run `make test-promises`")
	}
	cluster.RequireNamespaces(t)
	seed := pickSeed(t)
	s := deployZones(t, seed)
	// A killed gateway cannot delete the ids that it has abandoned, so this load uses the one that is only paused.
	s.run = StartRun(t, s.run.Cluster, workload.Config{
		Seed: seed, Rate: *rateFlag, GatewayAddresses: cluster.ListAddresses(s.gateways[:1]), MaxLiveBytes: *liveBytesFlag, AdminBinary: cluster.BuildBinary(t),
	})
	s.run.BeginFault("repair").allowMoves()
	s.run.EnableProbes()
	s.load = features.StartLoad(t, s.run.Cluster, s.gateways, seed, s.run.Recorder.Now)
	defer func() {
		s.load.StopLoad()
		report := features.CheckRecord(s.load.ListEvents())
		t.Log(report)
		assert.Empty(t, report.ListViolations())
		assert.Empty(t, report.ListUntestedResponses(), "responses that the run lacks")
	}()
	cluster.WaitUntil(t, repairTimeout, "volumes are encoded", func() bool {
		stripeCount, _ := s.load.CountStripeChanges()
		return stripeCount >= 3
	})

	target := s.newBackupTarget()
	stopBackups := s.startBackups(target)
	defer stopBackups()
	s.runAllFaults()
	stopBackups()
	s.waitUntilHealthy(true)
	// Until then, `smalti ls` cannot exclude the volume ids that a rebuild, or a restart without a wiped disk, has skipped.
	s.repeatCommand("admin", "recover", "--declare-loss", "--yes")
	s.run.StopLoad()
	s.load.AuditContents()
	auditTime := time.Now()
	assert.NoError(t, s.run.AuditListing("--collection", "default"))
	assert.NoError(t, s.run.Audit())
	s.repeatCommand(target.listBackupArguments()...)
	s.load.AuditLeaks()
	s.repeatCommand("admin", "compact") // A shorter deadline would need more encodings than a busy machine completes.
	s.load.AuditErasure(auditTime)
	s.run.Cluster.RequireNoCrash()

	// The record lacks the deletes of AuditLeaks, so it continues in the restored cluster.
	s.restoreSite(target)
	s.load.AuditRestoredContents()
	s.run.Finish()
}

// deployZones returns a running cluster without load.
func deployZones(t *testing.T, seed uint64) *featureSchedule {
	c := cluster.DeployInZones(t, cluster.BuildBinary(t), zoneCount, zonedServerCount)
	s := &featureSchedule{nodeFaults: new(sync.RWMutex), schedule: &schedule{
		run: &Run{Cluster: c, t: t}, random: rand.New(rand.NewPCG(seed, 0)), maxFaultDuration: *faultDurationFlag, network: cluster.NewNetwork(t), site: &site{},
	}}
	for i := range zonedGatewayCount {
		s.gateways = append(s.gateways, c.NewS3Gateway(i))
	}
	flagsByRole := map[string]string{
		cluster.RoleMetadata: fmt.Sprintf("--volume-size %s --repair-grace-period %v --encode-after 3s --reclaim-deadline 20m", *volumeSizeFlag, *graceFlag),
		cluster.RoleIndex:    "--garbage-delay 25s --part-retention 25s",
	}
	if *outageReadsFlag {
		flagsByRole[cluster.RoleVolume] = "--outage-reads --outage-read-lease 0s"
	}
	for _, node := range c.Nodes() {
		require.NoError(t, os.MkdirAll(node.DataDirectory, 0o700))
		cluster.MountDisk(node, diskSize)
	}
	nodes := slices.Concat(c.Nodes(), s.gateways)
	for _, node := range nodes {
		node.Command = append(node.Command, strings.Fields("--threads 2 "+flagsByRole[node.Role])...)
	}
	cluster.Restart(nodes...)
	return s
}

// featureFault is one kind of fault on some nodes. run returns once they are ready again.
type featureFault struct {
	name string
	run  func(*featureSchedule)
}

// runAllFaults runs four sequences at once: one for each role. Each repeats its faults in random orders until -duration has passed,
// and the one of the volume servers, which has the faults of zones and majorities too, has ended once.
func (s *featureSchedule) runAllFaults() {
	t, c := s.run.t, s.run.Cluster
	ctx, stopNodeFaults := context.WithCancel(t.Context())
	var (
		running     sync.WaitGroup
		countsMutex sync.Mutex
		counts      = map[string]int{}
	)
	defer running.Wait()
	defer stopNodeFaults()
	runSequence := func(s *featureSchedule, faults []featureFault, isDone func() bool) {
		faults = slices.DeleteFunc(faults, func(f featureFault) bool { return len(selectKinds(t, c, []faultKind{{name: f.name}})) == 0 })
		countsMutex.Lock()
		for _, fault := range faults {
			counts[fault.name] = 0
		}
		countsMutex.Unlock()
		for faultCount := 0; len(faults) > 0 && (faultCount < len(faults) || !isDone()); faultCount++ {
			if faultCount%len(faults) == 0 {
				s.random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
			}
			fault := faults[faultCount%len(faults)]
			fault.run(s)
			countsMutex.Lock()
			counts[fault.name]++
			countsMutex.Unlock()
		}
	}
	for _, faults := range [][]featureFault{listNodeFaults(c.MetadataNodes), listNodeFaults(c.IndexNodes), listGatewayFaults(s.gateways)} {
		base, sequence := *s.schedule, *s
		base.random, sequence.schedule = rand.New(rand.NewPCG(s.random.Uint64(), 0)), &base
		running.Go(func() { runSequence(&sequence, faults, func() bool { return ctx.Err() != nil }) })
	}
	deadline := time.Now().Add(*durationFlag)
	firstStripeCount, _ := s.load.CountStripeChanges()
	runSequence(s, listStorageFaults(), func() bool { return time.Now().After(deadline) })
	stopNodeFaults()
	running.Wait()

	stripeCount, shardMoveCount := s.load.CountStripeChanges()
	counts["new stripes"], counts["moved or rebuilt shards"] = stripeCount-firstStripeCount, shardMoveCount
	lines := []string{"faults and conversions:"}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		lines = append(lines, fmt.Sprintf("%7d %s", counts[name], name))
		assert.Positive(t, counts[name], "count of %s", name)
	}
	t.Log(strings.Join(lines, "\n"))
}

var (
	killKind      = faultKind{name: "kill", inject: (*schedule).killNodes}
	powerLossKind = faultKind{name: "power loss", inject: (*schedule).cutPower}
	pauseKind     = faultKind{name: "pause", inject: (*schedule).pauseNodes}
	wipeKind      = faultKind{name: "wipe", losesCopies: true, inject: (*schedule).wipeDisks}
	partitionKind = faultKind{name: "partition", inject: (*schedule).isolateNodes}
	rollbackKind  = faultKind{name: "rollback", losesCopies: true, inject: func(s *schedule, f *Fault) func() {
		s.stopNodes(f)()
		cluster.WaitUntilReady(f.nodes...)
		s.run.WaitForUploads(200)
		return s.rollBackDisks(f)
	}}
)

func newNodeFault(kind faultKind, nodes []*cluster.Node) featureFault {
	return featureFault{kind.name + " of one " + nodes[0].Role + " node", func(s *featureSchedule) {
		time.Sleep(s.pickDuration(2 * s.maxFaultDuration))
		s.nodeFaults.RLock()
		defer s.nodeFaults.RUnlock()
		s.runFault(kind, s.run.BeginFault(kind.name, s.pickNodes(nodes, 1)...))
	}}
}

func listNodeFaults(nodes []*cluster.Node) []featureFault {
	return []featureFault{newNodeFault(killKind, nodes), newNodeFault(pauseKind, nodes), newNodeFault(wipeKind, nodes), newNodeFault(partitionKind, nodes)}
}

// listGatewayFaults has no partition, since the gateways share the address of the test.
func listGatewayFaults(gateways []*cluster.Node) []featureFault {
	return []featureFault{newNodeFault(killKind, gateways[1:]), newNodeFault(pauseKind, gateways)}
}

func listStorageFaults() []featureFault {
	faults := []featureFault{
		{"kill of a zone and one more volume server", (*featureSchedule).killZoneAndServer},
		{"kill of a metadata majority", func(s *featureSchedule) { s.runMetadataOutage((*schedule).killMajority) }},
		{"split of the metadata nodes", func(s *featureSchedule) { s.runMetadataOutage((*schedule).splitThreeWays) }},
		{"kill of an index majority", (*featureSchedule).killIndexMajority},
		{"power loss of all nodes", func(s *featureSchedule) { s.runFeatureOutage("power loss of all", (*schedule).cutPower, func() {}) }},
		{"power loss of all nodes during a repair", (*featureSchedule).cutPowerDuringRepair},
		{"rebuild of the metadata", (*featureSchedule).rebuildFromVolumeServers},
	}
	for _, kind := range []faultKind{killKind, pauseKind, wipeKind, partitionKind, rollbackKind} {
		faults = append(faults, featureFault{kind.name + " of one volume server", func(s *featureSchedule) {
			s.holdFault(kind, s.pickNodes(s.run.Cluster.VolumeServers, 1), s.load.RequireService)
			if kind.losesCopies {
				s.waitUntilHealthy(true)
			}
		}})
	}
	for _, kind := range []faultKind{powerLossKind, pauseKind, wipeKind, partitionKind} {
		faults = append(faults, featureFault{kind.name + " of a zone", func(s *featureSchedule) {
			s.runExclusively(func() {
				s.holdFault(kind, s.pickZone(), s.load.RequireService)
				s.waitUntilHealthy(true)
			})
		}})
	}
	return faults
}

// runExclusively calls run in a healthy cluster, while the other sequences wait.
func (s *featureSchedule) runExclusively(run func()) {
	s.nodeFaults.Lock()
	defer s.nodeFaults.Unlock()
	s.waitUntilHealthy(true)
	run()
}

// addCheck returns a kind whose faults last at least until check has returned.
func addCheck(kind faultKind, check func()) faultKind {
	return faultKind{name: kind.name, inject: func(s *schedule, f *Fault) func() {
		heal := kind.inject(s, f)
		check()
		return heal
	}}
}

func (s *featureSchedule) holdFault(kind faultKind, nodes []*cluster.Node, check func()) {
	s.runFault(addCheck(kind, check), s.run.BeginFault(kind.name, nodes...))
}

// pickZone returns its metadata nodes, volume servers and index nodes. It first waits until the volumes that were created without a zone have spread.
func (s *featureSchedule) pickZone() []*cluster.Node {
	cluster.WaitUntil(s.run.t, repairTimeout, "no volume has two replicas in one zone", func() bool {
		return s.run.Cluster.MetadataNodes[0].ReadMetric("smalti_cluster_shared_domain_volumes") == 0
	})
	zone := s.pickNodes(s.run.Cluster.MetadataNodes[:zoneCount], 1)[0].Zone
	return slices.DeleteFunc(s.run.Cluster.Nodes(), func(node *cluster.Node) bool { return node.Zone != zone })
}

// killZoneAndServer leaves each volume one replica and k shards, so that reads must work, while writes may fail.
func (s *featureSchedule) killZoneAndServer() {
	s.runFeatureOutage("a zone and a server", func(*schedule, *Fault) func() {
		nodes := s.pickZone()
		others := slices.DeleteFunc(s.listOthers(nodes), func(node *cluster.Node) bool { return node.Role != cluster.RoleVolume })
		return s.killNodes(&Fault{nodes: append(nodes, s.pickNodes(others, 1)...)})
	}, s.load.RequireEncodedReads)
}

// runFeatureOutage calls check while the outage lasts.
func (s *featureSchedule) runFeatureOutage(name string, inject func(*schedule, *Fault) func(), check func()) {
	s.runExclusively(func() {
		defer s.load.BeginOutage()()
		kind := addCheck(faultKind{name: "outage: " + name, inject: inject}, check)
		s.runFault(kind, s.run.BeginOutage(kind.name))
	})
}

func (s *featureSchedule) cutPowerDuringRepair() {
	s.runFeatureOutage("power loss during a repair", func(_ *schedule, f *Fault) func() {
		s.runFault(wipeKind, s.run.BeginFault(wipeKind.name, s.pickNodes(s.run.Cluster.VolumeServers, 1)...))
		time.Sleep(s.pickDuration(s.maxFaultDuration))
		return s.cutPower(f)
	}, func() {})
	s.waitUntilHealthy(true)
}

// runMetadataOutage expects no read to work, and with -outage-reads most. Those of a volume whose replicas have just changed may fail.
func (s *featureSchedule) runMetadataOutage(inject func(*schedule, *Fault) func()) {
	s.runFeatureOutage("no metadata majority", inject, func() {
		readCount, fileCount := s.load.CountOutageReads()
		s.run.t.Logf("%d of %d files were read without a metadata majority", readCount, fileCount)
		if *outageReadsFlag {
			assert.Greater(s.run.t, readCount, fileCount/2, "files that were read without a metadata majority")
		} else {
			assert.Zero(s.run.t, readCount, "files that were read without a metadata majority")
		}
	})
}

// killIndexMajority is no outage for the native API.
func (s *featureSchedule) killIndexMajority() {
	s.runExclusively(func() {
		s.holdFault(killKind, s.pickNodes(s.run.Cluster.IndexNodes, 3+s.random.IntN(3)), s.load.RequireNativeService)
	})
}

func (s *featureSchedule) rebuildFromVolumeServers() {
	s.runFeatureOutage("metadata destroyed", func(*schedule, *Fault) func() {
		s.wipeMetadataMajority()
		return func() {
			// The inventory lets the command proceed without one server, so wait for all.
			s.waitForOutput(fmt.Sprintf("Volume servers             %d,", zonedServerCount), "admin", "recover")
			s.resolveUndecidedFiles(s.rebuildMetadata("--inventory", s.run.Cluster.WriteInventory()))
			s.releaseUnknownVolumes()
		}
	}, func() {})
}
