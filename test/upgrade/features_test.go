package upgrade

import (
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const (
	// serverCount is the fewest that erasure coding needs in three zones.
	serverCount, zoneCount = 12, 3
	privateSize            = 5001
	objectSize             = 70_001
)

var rackCount = flag.Int("racks", zoneCount, "racks of the upgraded cluster; with 6, its replicas must move to be in all zones")

// site is a deployment of release 0.3.0 with TLS, whose operator follows the manual.
type site struct {
	*upgrade
	previousGateway, gateway gateway
	// oldFiles has the content of files that release 0.3.0 has saved, by id.
	oldFiles             map[string]string
	privateID, accessKey string
}

func getZone(node *cluster.Node) string { return fmt.Sprint("zone", node.Index%zoneCount) }

func getRack(serverIndex int) string { return fmt.Sprint("rack", serverIndex%*rackCount) }

func joinAddresses(nodes []*cluster.Node) string {
	return strings.Join(cluster.ListAddresses(nodes), ",")
}

func getConfigPath(node *cluster.Node) string {
	return node.Command[slices.Index(node.Command, "--config")+1]
}

func readText(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func appendSetting(t *testing.T, line string, nodes ...*cluster.Node) {
	for _, node := range nodes {
		require.NoError(t, os.WriteFile(getConfigPath(node), []byte(readText(t, getConfigPath(node))+line+"\n"), 0o600))
	}
}

func startPreviousSite(t *testing.T, binary string) *site {
	var racks []string
	for index := range serverCount {
		racks = append(racks, getRack(index))
	}
	c := cluster.DeployBinary(t, binary, racks)
	for _, node := range c.Nodes() {
		appendSetting(t, "threads = 2", node)
	}
	s := &site{previousGateway: gateway{c.NewGateway(0), t}, gateway: gateway{c.NewGateway(1), t}, oldFiles: map[string]string{}}
	s.previousGateway.Command[0] = binary
	cluster.Restart(append(c.Nodes(), s.previousGateway.Node, s.gateway.Node)...)
	waitUntilHealthy(t, c)
	for size := 100_000; size < 100_020; size++ {
		s.oldFiles[s.previousGateway.saveFile("", generateContent(size))] = generateContent(size)
	}
	s.upgrade = startLoad(t, c, getReleaseProgram(t, "0.3.0", "load"), "-interval=25ms")
	return s
}

func waitUntilHealthy(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	cluster.WaitUntil(t, waitTimeout, "the cluster is healthy", func() bool { return c.NewCommand("status", "--check").Run() == nil })
}

// restartNodes follows "Restart or upgrade" of the runbooks.
func (s *site) restartNodes(nodes ...*cluster.Node) {
	for _, node := range nodes {
		cluster.Stop(node)
		cluster.Restart(node)
		waitUntilHealthy(s.t, s.Cluster)
	}
}

// restartRacks follows "Stop a rack or a zone" of the runbooks.
func (s *site) restartRacks(isFinalized bool) {
	for index := range *rackCount {
		rack := getRack(index)
		output, err := s.NewCommand("admin", "maintenance", "start", "--rack", rack, "--for", "1h").CombinedOutput()
		require.Equal(s.t, isFinalized, err == nil, "%s", output)
		cluster.WaitUntil(s.t, waitTimeout, rack+" may stop", func() bool { return s.NewCommand("admin", "ok-to-stop", "--rack", rack).Run() == nil })
		servers := slices.DeleteFunc(slices.Clone(s.VolumeServers), func(server *cluster.Node) bool { return getRack(server.Index) != rack })
		cluster.Stop(servers...)
		cluster.Restart(servers...)
		if isFinalized {
			s.RunCommand("admin", "maintenance", "stop", "--rack", rack)
		}
	}
}

func (s *site) upgradeNodes() {
	setBinary(cluster.BuildBinary(s.t), false, s.Nodes()...)
	s.restartNodes(s.MetadataNodes...)
	s.restartRacks(false)
}

func (s *site) requireOldFiles(gateways ...gateway) {
	for id, content := range s.oldFiles {
		for _, g := range gateways {
			require.NoError(s.t, g.checkContent(id, content))
		}
	}
}

func listVolumes(t *testing.T, c *cluster.Cluster, optionalID ...string) []*protocol.VolumeDetail {
	var response protocol.ListVolumeDetailsResponse
	require.NoError(t, protojson.Unmarshal(c.RunCommand(append([]string{"admin", "volumes", "--json"}, optionalID...)...), &response))
	return response.Volumes
}

func getVolumeID(t *testing.T, id string) string {
	parsed, err := fileid.Parse(id)
	require.NoError(t, err)
	return fmt.Sprint(parsed.Volume)
}

// addIndexNodes follows "Add the index". The metadata nodes have yet to restart.
func (s *site) addIndexNodes() {
	for range zoneCount {
		s.AddIndexNode()
	}
	s.RunCommand("init", "--setup-dir", filepath.Join(s.Directory, "setup"),
		"--metadata", joinAddresses(s.MetadataNodes), "--index", joinAddresses(s.IndexNodes), "--volume", joinAddresses(s.VolumeServers))
	appendSetting(s.t, regexp.MustCompile("(?m)^index.*").FindString(readText(s.t, getConfigPath(s.IndexNodes[0]))), s.MetadataNodes...)
	// The status reports no later erasure while the index keeps the parts of a finished upload.
	appendSetting(s.t, `garbage-delay = "20s"`, s.IndexNodes...)
	for _, node := range s.IndexNodes {
		s.RunCommand(append([]string{"bootstrap"}, node.Command[2:]...)...)
	}
}

// addZonesAndIndex shares one rolling restart between both changes.
func (s *site) addZonesAndIndex() {
	s.addIndexNodes()
	for _, node := range s.Nodes() {
		appendSetting(s.t, fmt.Sprintf("zone = %q", getZone(node)), node)
	}
	cluster.Launch(s.IndexNodes...)
	s.restartNodes(s.MetadataNodes...)
	s.restartRacks(true)
}

func (s *site) waitUntilSpread() {
	cluster.WaitUntil(s.t, waitTimeout, "each volume has one replica in each zone", func() bool {
		return !slices.ContainsFunc(listVolumes(s.t, s.Cluster), func(volume *protocol.VolumeDetail) bool {
			zones := map[string]bool{}
			for _, replica := range volume.Replicas {
				zones[getZone(s.FindNode(replica.Address))] = true
			}
			return len(zones) != zoneCount || len(volume.Replicas) != zoneCount
		})
	})
	waitUntilHealthy(s.t, s.Cluster)
}

func (s *site) useCollectionsAndTokens() {
	s.RunCommand("admin", "collection", "create", "albums", "--private")
	s.RunCommand("admin", "collection", "create", "stories", "--ttl", "1h")
	expiringID := s.gateway.saveFile("collection=stories&ttl=5s", "expiring")
	require.NoError(s.t, s.gateway.checkContent(expiringID, "expiring"))

	bearer := "Bearer " + strings.TrimSpace(string(s.RunCommand("admin", "token", "create", "albums-app", "--collection", "albums")))
	s.privateID = s.gateway.saveFile("collection=albums", generateContent(privateSize), "Authorization", bearer)
	s.gateway.requirePrivateFile(s.privateID, generateContent(privateSize))
	require.Error(s.t, s.previousGateway.checkContent(s.privateID, generateContent(privateSize)))
	s.gateway.requireStatus(http.StatusForbidden, http.MethodPost, "/submit", "other", "Authorization", bearer)
	s.RunCommand("admin", "token", "revoke", "albums-app")
	s.gateway.requireStatus(http.StatusUnauthorized, http.MethodPost, "/submit?collection=albums", "revoked", "Authorization", bearer)

	s.gateway.waitUntilExpired(expiringID)
}

// encodeOldVolumes keeps the full replica, as for the first day with the default of encode-after.
func (s *site) encodeOldVolumes() {
	var volumeIDs []string
	for id := range s.oldFiles {
		volumeIDs = append(volumeIDs, getVolumeID(s.t, id))
	}
	slices.Sort(volumeIDs)
	volumeIDs = slices.Compact(volumeIDs)
	for _, id := range volumeIDs {
		volume := listVolumes(s.t, s.Cluster, id)[0]
		require.Nil(s.t, volume.Stripe, "volume %s is encoded within encode-after of the finalize", id)
		if volume.State != protocol.VolumeState_VOLUME_STATE_SEALED {
			s.RunCommand("admin", "seal", id, "--immediate")
		}
	}
	s.RunCommand(append([]string{"admin", "encode"}, volumeIDs...)...)
	for _, id := range volumeIDs {
		require.Len(s.t, listVolumes(s.t, s.Cluster, id)[0].Stripe.GetShards(), 5+4, "shards of volume %s", id)
	}
}

// useS3AndTus sends tus requests to a gateway that is older than the index.
func (s *site) useS3AndTus() {
	s3Gateway := gateway{s.NewGateway(2), s.t}
	s3Gateway.S3Address = s.NewGateway(2).Address
	s3Gateway.Command = append(s3Gateway.Command, "--s3-listen", s3Gateway.S3Address)
	cluster.Restart(s3Gateway.Node)
	s.accessKey = string(s.RunCommand("admin", "access-key", "create"))
	photos := s3Gateway.openBucket(s.accessKey)
	photos.requireStatus(http.StatusOK, http.MethodPut, "", "")
	photos.requireStatus(http.StatusOK, http.MethodPut, "/cat.jpg", generateContent(objectSize))
	photos.requireObject("cat.jpg", generateContent(objectSize))
	s3Gateway.finishResumableUpload(s.gateway.beginResumableUpload(generateContent(600_000)), generateContent(600_000))
}

func (s *site) restoreSite() {
	restored := restoreBackup(s.t, s.Cluster, s.accessKey)
	s.requireOldFiles(restored)
	restored.requirePrivateFile(s.privateID, generateContent(privateSize))
	restored.openBucket(s.accessKey).requireObject("cat.jpg", generateContent(objectSize))
}

// eraseOldFile deletes a file that is in a stripe and in a full replica.
func (s *site) eraseOldFile() (id string) {
	for id = range s.oldFiles {
		break
	}
	hasContent := func(server *cluster.Node) bool { return server.HasContent(s.oldFiles[id][:100]) }
	require.True(s.t, slices.ContainsFunc(s.VolumeServers, hasContent))
	appendSetting(s.t, `reclaim-deadline = "5s"`, s.MetadataNodes...)
	cluster.Restart(s.MetadataNodes...)
	s.gateway.requireStatus(http.StatusAccepted, http.MethodDelete, "/"+id, "")
	deleteTime, erasedPattern := time.Now(), regexp.MustCompile(`erased up to (\S+);`)
	cluster.WaitUntil(s.t, waitTimeout, "the status reports the erasure", func() bool {
		match := erasedPattern.FindSubmatch(s.RunCommand("status"))
		if match == nil {
			return false
		}
		erasedTime, err := time.Parse(time.RFC3339, string(match[1]))
		require.NoError(s.t, err)
		return erasedTime.After(deleteTime)
	})
	require.False(s.t, slices.ContainsFunc(s.VolumeServers, hasContent))
	delete(s.oldFiles, id)
	return id
}

func (s *site) readDuringAnOutage(deletedID string) {
	appendSetting(s.t, "outage-reads = true", s.VolumeServers...)
	s.restartNodes(s.VolumeServers...)
	time.Sleep(time.Second) // The manual excepts replica sets that changed in the last half second.
	cluster.Kill(s.MetadataNodes...)
	s.requireOldFiles(s.gateway)
	s.gateway.requireStatus(http.StatusNotFound, http.MethodGet, "/"+deletedID, "")
}

func TestRollingUpgradeEnablesEveryFeature(t *testing.T) {
	t.Parallel()
	previous := getReleaseProgram(t, "0.3.0", "smalti")
	s := startPreviousSite(t, previous)
	stopGatewayLoad := startGatewayLoad(t, s.previousGateway, s.gateway)
	defer stopGatewayLoad()
	startTime := time.Now()
	runStep := func(name string, step func()) {
		step()
		s.requireOldFiles(s.previousGateway, s.gateway)
		s.checkLoad("", fmt.Sprintf("%s, after %v", name, time.Since(startTime).Round(time.Second)))
	}

	runStep("upgrade", s.upgradeNodes)
	// TestRollingUpgrade rolls every node back.
	runStep("roll back two nodes, and upgrade them again", func() {
		output, err := s.NewCommand("admin", "collection", "create", "albums").CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "finalize")
		for _, binary := range []string{previous, cluster.BuildBinary(t)} {
			setBinary(binary, false, s.MetadataNodes[0], s.VolumeServers[0])
			s.restartNodes(s.MetadataNodes[0], s.VolumeServers[0])
		}
	})
	runStep("finalize", func() { s.RunCommand("admin", "finalize") })
	runStep("zones, maintenance and index nodes", s.addZonesAndIndex)
	runStep("collections, expiry and tokens", s.useCollectionsAndTokens)
	runStep("S3 and tus", s.useS3AndTus)
	runStep("moves to all zones", s.waitUntilSpread)
	runStep("erasure coding", s.encodeOldVolumes)
	runStep("backup", func() { backUpCluster(t, s.Cluster) })
	s.checkLoad("audit", "audit")
	stopGatewayLoad()
	s.stopLoad()

	s.restoreSite()
	t.Logf("restore, after %v", time.Since(startTime))
	deletedID := s.eraseOldFile()
	t.Logf("reclaim deadline, after %v", time.Since(startTime))
	s.readDuringAnOutage(deletedID)
}
