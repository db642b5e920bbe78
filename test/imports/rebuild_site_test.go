package imports

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/readstate"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func startSiteWithServers(t *testing.T, serverCount int, arguments ...string) *site {
	t.Parallel()
	arguments = append(arguments, fmt.Sprint("--first-volume-id=", firstVolumeID))
	return newSite(t, cluster.Start(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: serverCount, ExtraArguments: arguments}))
}

func (s *site) startForwarding(needles ...fileid.Needle) *oldCluster {
	old := startOldCluster(s.t)
	for _, needle := range needles {
		old.putFile(needle, "content")
		old.markReadOnly(needle.Volume)
	}
	s.RunCommand("admin", "forward", old.URL)
	return old
}

// stopServers returns once the placement of new volumes omits servers.
func (s *site) stopServers(servers ...*cluster.Node) {
	cluster.Stop(servers...)
	time.Sleep(3 * time.Second)
}

// rebuildMetadata destroys the metadata, then starts the servers in returning, and rebuilds from all that run.
func (s *site) rebuildMetadata(returning ...*cluster.Node) {
	cluster.Kill(s.MetadataNodes...)
	for _, node := range s.MetadataNodes {
		node.WipeDisk()
	}
	started := slices.Concat(returning, s.MetadataNodes)
	cluster.Launch(started...)
	for _, node := range started {
		s.waitForAnswer(http.MethodGet, node.URL("/healthz"))
	}
	s.runRecover("--inventory", s.WriteInventory())
	cluster.WaitUntilReady(s.listRunningNodes()...)
}

// runRecover names the stopped and the lost volume servers as absent.
func (s *site) runRecover(flags ...string) {
	stopped := slices.DeleteFunc(slices.Clone(s.VolumeServers), (*cluster.Node).IsRunning)
	for _, server := range slices.Concat(stopped, s.lostServers) {
		flags = append(flags, "--absent", server.Address)
	}
	s.RunCommand(append([]string{"admin", "recover", "--yes"}, flags...)...)
}

func (s *site) declareLoss() { s.runRecover("--declare-loss") }

func (s *site) resumeImport() { s.RunCommand("admin", "accept-loss", "--imports", "--yes") }

func (s *site) acceptLoss(volumeID uint32) {
	s.RunCommand("admin", "accept-loss", "--yes", fmt.Sprint(volumeID))
}

// waiveUnconfirmedVolumes ends the 503 that follows a rebuild without two servers.
func (s *site) waiveUnconfirmedVolumes() {
	var plan protocol.WaiverPlan
	require.NoError(s.t, protojson.Unmarshal(s.RunCommand("admin", "accept-loss", "--json"), &plan))
	for _, waiver := range plan.Volumes {
		if waiver.State == readstate.Unconfirmed.String() {
			s.acceptLoss(waiver.Volume)
		}
	}
}

func (s *site) rebuildAndResume() {
	s.rebuildMetadata()
	s.declareLoss()
	s.resumeImport()
}

// runLostServers starts servers whose disks were declared lost. It calls check before and after a rebuild with them.
func (s *site) runLostServers(servers []*cluster.Node, check func()) {
	admitted := *s.Cluster
	admitted.VolumeServers = slices.DeleteFunc(slices.Clone(s.VolumeServers), func(server *cluster.Node) bool { return slices.Contains(servers, server) })
	s.Cluster, s.lostServers = &admitted, servers
	cluster.Launch(servers...)
	for _, server := range servers {
		cluster.WaitUntil(s.t, waitTimeout, server.Name()+" is refused", func() bool {
			return strings.Contains(string(s.RunCommand("status")), server.Address+" (disk")
		})
	}
	check()
	s.rebuildMetadata()
	s.declareLoss()
	for _, part := range s.lookUpImport(1).Parts {
		s.acceptLoss(part.Volume) // Its repair may not have finished.
	}
	check()
}

// movePart moves each replica of an import volume to the target in its rack.
func (s *site) movePart(part uint32, targets []*cluster.Node) {
	for _, source := range s.locate(part) {
		if target := targets[source.Index%len(targets)]; target != source {
			s.RunCommand("admin", "move", fmt.Sprint(part), source.Address, target.Address, "--immediate")
		}
	}
}
