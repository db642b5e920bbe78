package faults

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/workload"
)

var (
	mediaRateFlag    = flag.Int("media-rate", 10, "further scenarios per second on photos and videos")
	gatewayCountFlag = flag.Int("gateways", 2, "number of gateways; 0 for release 0.1.0")
	upgradeFromFlag  = flag.String("upgrade-from", "", "absolute path of the previous release, on which the cluster starts")
)

const (
	rackCount, serversPerRack, disksPerServer = 4, 2, 3
	// bulkHTTPPercent exceeds half, since an upload of the Go client counts twice in a history.
	bulkHTTPPercent = 55
)

// TestOverlappingFaults checks every promise on a cluster that is deployed as a site's is:
// with TLS, tokens, racks, gateways and several disks in each server.
func TestOverlappingFaults(t *testing.T) {
	cluster.RequireNamespaces(t)
	seed := pickSeed(t)
	c, s := deploySite(t, seed)
	gateways := make([]*cluster.Node, *gatewayCountFlag)
	for i := range gateways {
		gateways[i] = c.NewGateway(i)
		gateways[i].Command[3] = filepath.Join(gateways[i].Command[3], "../../api.toml") // 0.1.0 writes no gateway.toml
	}
	cluster.Restart(slices.Concat(c.Nodes(), gateways)...)
	s.stopNodes(&Fault{nodes: c.MetadataNodes})() // takes their first backups
	cluster.WaitUntilReady(c.Nodes()...)
	s.run = StartRun(t, c, workload.Config{
		Seed: seed, Rate: *rateFlag, BulkRate: *bulkRateFlag, BulkHTTPPercent: bulkHTTPPercent, MediaRate: *mediaRateFlag,
		GatewayAddresses: cluster.ListAddresses(gateways), MaxLiveBytes: *liveBytesFlag, MayRunOutOfSpace: true,
		AdminBinary: cluster.BuildBinary(t),
	})
	s.run.Recorder.NameNode(s.spare.Address, "spare")
	s.run.BeginFault("standby", s.spare)
	if *graceFlag < repairTimeout { // a server that is away can be replaced
		s.run.BeginFault("repair").allowMoves()
	}
	s.run.WaitForUploads(20)
	if *upgradeFromFlag != "" {
		s.upgradeCluster(*upgradeFromFlag, cluster.BuildBinary(t))
	}

	s.tolerableKinds = selectKinds(t, c, tolerableKinds)
	s.storageKinds = selectKinds(t, c, slices.Concat(listLosslessKinds(), storageKinds))
	s.outageKinds = selectKinds(t, c, slices.Concat(outageKinds, siteOutageKinds))
	require.NotEmpty(t, slices.Concat(s.storageKinds, s.outageKinds), "-kinds=%q selects no available fault", *kindsFlag)
	s.run.EnableProbes()
	finishMigration := s.startMigration(seed)
	stopStatusChecks := s.startStatusChecks()
	defer stopStatusChecks()
	for deadline := time.Now().Add(*durationFlag); time.Now().Before(deadline); {
		s.runEpisode()
	}
	s.runAbsentServerRebuilds()
	finishMigration()
	stopStatusChecks()

	s.run.StopLoad()
	assert.NoError(t, s.run.AuditListing())
	report := finishRun(t, s.run)
	assert.Positive(t, report.ScanCount, "no healthy status was compared with the disks")
	assert.GreaterOrEqual(t, 2*report.HTTPCount, report.OperationCount, "under half of the load used HTTP")
}

// deploySite returns a stopped cluster. Its servers alternate between ext4 and XFS.
func deploySite(t *testing.T, seed uint64) (*cluster.Cluster, *schedule) {
	const serverCount = rackCount * serversPerRack
	racks := make([]string, serverCount+1)
	for i := range racks {
		racks[i] = getRackName(i)
	}
	c := cluster.Deploy(t, cmp.Or(*upgradeFromFlag, cluster.BuildBinary(t)), racks)
	for _, node := range c.MetadataNodes {
		node.Command = append(node.Command, "--threads", "4", "--volume-size", *volumeSizeFlag, "--repair-grace-period", graceFlag.String())
		cluster.MountDisk(node, diskSize)
	}
	for i, server := range c.VolumeServers {
		server.Command = append(server.Command, "--threads", "4", "--rack", racks[i])
		disks := make([]*cluster.Disk, disksPerServer)
		for j := range disks {
			fileSystem := []cluster.FileSystem{cluster.Ext4, cluster.XFS}[i%2]
			disks[j] = cluster.CreateDisk(server, fmt.Sprintf("disk-%d-%d", i, j), fileSystem, diskSize)
		}
		server.AttachDisks(disks...)
	}
	s := &schedule{
		random: rand.New(rand.NewPCG(seed, 0)), maxFaultDuration: *faultDurationFlag, network: cluster.NewNetwork(t),
		site: &site{spare: c.VolumeServers[serverCount], metadataLocks: make([]sync.Mutex, len(c.MetadataNodes))},
		// Tokens need clocks that agree within 5 minutes.
		clockOffsets: []time.Duration{time.Second, 10 * time.Second, time.Minute, 2 * time.Minute},
	}
	c.VolumeServers = c.VolumeServers[:serverCount]
	return c, s
}

func getRackName(serverIndex int) string { return fmt.Sprint("rack", serverIndex/serversPerRack) }

// startStatusChecks compares the status with the disks in the background.
func (s *schedule) startStatusChecks() (stop func()) {
	s.listDirectories = func() [][]string { return *s.directories.Load() }
	s.publishDirectories(nil)
	ctx, cancel := context.WithCancel(s.run.t.Context())
	var running sync.WaitGroup
	running.Go(func() { s.run.PollStatus(ctx, s.listDirectories) })
	return chainCalls(cancel, running.Wait)
}
