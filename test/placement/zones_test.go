package placement

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const (
	zoneCount       = 3
	zoneGracePeriod = 10 * time.Second
)

func TestMain(m *testing.M) { os.Exit(cluster.RunInNamespaces(m)) }

func startZones(t *testing.T, serverCount, rackCount int) *cluster.Cluster {
	cluster.RequireNamespaces(t)
	return cluster.Start(t, cluster.Options{VolumeServerCount: serverCount, DistinctAddresses: true, VolumeSize: "34MiB", ExtraArguments: []string{
		fmt.Sprint("--zones=", zoneCount), fmt.Sprint("--gateways=", zoneCount), fmt.Sprint("--racks=", rackCount), fmt.Sprint("--repair-grace-period=", zoneGracePeriod),
	}})
}

// splitNodes returns the nodes for which isInside holds, and the others.
func splitNodes(nodes []*cluster.Node, isInside func(*cluster.Node) bool) (inside, outside []*cluster.Node) {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *cluster.Node) bool { return !isInside(node) }), slices.DeleteFunc(slices.Clone(nodes), isInside)
}

type storedFile struct {
	id   string
	size int
}

func (f storedFile) getContent() string { return strings.Repeat(f.id, f.size/len(f.id)) }

// uploadFile assigns an id at node, and uploads to the address in the reply. It does not retry.
func uploadFile(node *cluster.Node, size int) (storedFile, error) {
	var reply struct{ FID, URL string }
	if status, body := cluster.SendRequest(http.MethodGet, node.URL("/dir/assign"), nil, ""); status != http.StatusOK || json.Unmarshal([]byte(body), &reply) != nil {
		return storedFile{}, fmt.Errorf("assign: %d %s", status, body)
	}
	file := storedFile{reply.FID, size}
	if status, body := cluster.SendRequest(http.MethodPut, "http://"+reply.URL+"/"+file.id, nil, file.getContent()); status != http.StatusCreated {
		return file, fmt.Errorf("PUT %s: %d %s", file.id, status, body)
	}
	return file, nil
}

func readFile(gateway *cluster.Node, file storedFile) error {
	if status, body := cluster.SendRequest(http.MethodGet, gateway.URL("/"+file.id), nil, ""); status != http.StatusOK || body != file.getContent() {
		return fmt.Errorf("GET %s: %d %.200s", file.id, status, body)
	}
	return nil
}

// gatewayLoad has the live files that no request is using.
type gatewayLoad chan storedFile

// runScenario uploads a file, reads the oldest one, and may delete that.
func (files gatewayLoad) runScenario(gateway *cluster.Node) error {
	uploaded, err := uploadFile(gateway, 4<<10)
	if err != nil {
		return err
	}
	files <- uploaded
	file := <-files
	if err := readFile(gateway, file); err != nil || rand.IntN(10) > 0 {
		files <- file
		return err
	}
	if status, body := cluster.SendRequest(http.MethodDelete, gateway.URL("/"+file.id), nil, ""); status != http.StatusAccepted {
		return fmt.Errorf("DELETE %s: %d %s", file.id, status, body)
	}
	if status, body := cluster.SendRequest(http.MethodGet, gateway.URL("/"+file.id), nil, ""); status != http.StatusNotFound {
		return fmt.Errorf("GET of the deleted %s: %d %.200s", file.id, status, body)
	}
	return nil
}

// startScenarios starts up to 100 a second in an open loop. Each failure fails the test.
func (files gatewayLoad) startScenarios(t *testing.T, gateway *cluster.Node) (stop func() (scenarioCount int)) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	scenarioCount := 0
	running.Go(func() {
		for ; async.Sleep(ctx, 10*time.Millisecond); scenarioCount++ {
			running.Go(func() { assert.NoError(t, files.runScenario(gateway)) })
		}
	})
	t.Cleanup(running.Wait)
	return func() int {
		cancel()
		running.Wait()
		return scenarioCount
	}
}

// listPlacements returns the addresses of the replicas of each volume.
func listPlacements(t *testing.T, c *cluster.Cluster) map[int][]string {
	var listing struct{ Volumes []volumeDetail }
	require.NoError(t, json.Unmarshal(c.RunCommand("admin", "volumes", "--json"), &listing))
	placements := map[int][]string{}
	for _, volume := range listing.Volumes {
		for _, replica := range volume.Replicas {
			placements[volume.ID] = append(placements[volume.ID], replica.Address)
		}
	}
	return placements
}

func countMisplacedVolumes(t *testing.T, c *cluster.Cluster) (volumeCount int) {
	for _, addresses := range listPlacements(t, c) {
		zones := map[string]bool{}
		for _, address := range addresses {
			zones[c.FindNode(address).Zone] = true
		}
		if len(zones) != zoneCount || len(addresses) != zoneCount {
			volumeCount++
		}
	}
	return volumeCount
}

func sumCopiedBytes(servers []*cluster.Node) (copiedBytes float64) {
	for _, server := range servers {
		copiedBytes += server.ReadMetric("smalti_volume_fetched_bytes_total")
	}
	return copiedBytes
}

func TestEachZoneFailsInTurn(t *testing.T) {
	if !*waitsForSeals {
		t.Skip("needs -wait-for-seals; see make test-zones")
	}
	const photoCount, photoSize = 2000, 200 << 10
	c, network, files := startZones(t, 60, 12), cluster.NewNetwork(t), make(gatewayLoad, 1<<20)
	var uploads errgroup.Group
	uploads.SetLimit(8)
	for range photoCount {
		uploads.Go(func() error {
			file, err := uploadFile(c.Gateways[0], photoSize)
			files <- file
			return err
		})
	}
	require.NoError(t, uploads.Wait())
	waitForThreeZones := func() {
		cluster.WaitUntil(t, 4*time.Minute, "the cluster is healthy, with each volume in three zones", func() bool {
			time.Sleep(time.Second)
			return countMisplacedVolumes(t, c) == 0 && c.NewCommand("status", "--check").Run() == nil
		})
	}
	waitForThreeZones()
	for index := range zoneCount {
		isInZone := func(node *cluster.Node) bool { return node.Zone == c.Gateways[index].Zone }
		lost, others := splitNodes(slices.Concat(c.Nodes(), c.Gateways), isInZone)
		_, survivors := splitNodes(c.VolumeServers, isInZone)
		stopLoad := files.startScenarios(t, c.Gateways[(index+1)%zoneCount])
		time.Sleep(2 * time.Second)
		before, previousBytes := listPlacements(t, c), sumCopiedBytes(survivors)

		heal := network.Partition(lost, others)
		time.Sleep(zoneGracePeriod / 2)
		if index == zoneCount-1 {
			lost = append(lost, c.MetadataNodes[0]) // The last zone has only one metadata node.
		}
		cluster.Kill(lost...)
		time.Sleep(3 * zoneGracePeriod)
		copiedBytes, createdCount := sumCopiedBytes(survivors)-previousBytes, countMisplacedVolumes(t, c)
		require.Less(t, copiedBytes, 0.01*photoCount*photoSize)
		require.Positive(t, createdCount)

		heal()
		returnTime := time.Now()
		cluster.Restart(lost...)
		waitForThreeZones()
		t.Logf("zone %d: %d scenarios, %.0f bytes copied in the outage, %d new volumes in three zones %v after the return",
			index, stopLoad(), copiedBytes, createdCount, time.Since(returnTime).Round(time.Second))
		for volume, addresses := range listPlacements(t, c) {
			if before[volume] != nil {
				require.Equal(t, before[volume], addresses, "volume %d has moved", volume)
			}
		}
	}
	for len(files) > 0 {
		file := <-files
		uploads.Go(func() error { return readFile(c.Gateways[0], file) })
	}
	require.NoError(t, uploads.Wait())
}

func TestRackThatIsCutOffFromItsPeersGetsNoUploads(t *testing.T) {
	c, network := startZones(t, 12, 6), cluster.NewNetwork(t)
	file, err := uploadFile(c.MetadataNodes[0], 1<<10)
	require.NoError(t, err)
	var volume int
	_, err = fmt.Sscanf(file.id, "%d,", &volume)
	require.NoError(t, err)
	rack := c.FindNode(listPlacements(t, c)[volume][0]).Rack
	heal := network.Partition(splitNodes(c.VolumeServers, func(node *cluster.Node) bool { return node.Rack == rack }))
	time.Sleep(2 * time.Second)
	for index := range 4000 { // The coordinator of a volume changes after 1,024 files.
		_, err := uploadFile(c.MetadataNodes[index%len(c.MetadataNodes)], 1<<10)
		require.NoError(t, err)
	}
	require.Contains(t, string(c.RunCommand("status")), "cut off from others")
	heal()
	cluster.WaitUntil(t, waitTimeout, "no server is isolated", func() bool { return !strings.Contains(string(c.RunCommand("status")), "cut off from others") })
}
