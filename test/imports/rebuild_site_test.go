package imports

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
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
	s.RebuildWithoutStoppedServers()
	cluster.WaitUntilReady(s.listRunningNodes()...)
}

func (s *site) declareLoss() {
	arguments := []string{"admin", "recover", "--declare-loss", "--yes"}
	for _, server := range s.VolumeServers {
		if !server.IsRunning() {
			arguments = append(arguments, "--absent", server.Address)
		}
	}
	s.RunCommand(arguments...)
}

func (s *site) resumeImport() { s.RunCommand("admin", "accept-loss", "--imports", "--yes") }

func (s *site) acceptLoss(volumeID uint32) {
	s.RunCommand("admin", "accept-loss", "--yes", fmt.Sprint(volumeID))
}

func (s *site) rebuildAndResume() {
	s.rebuildMetadata()
	s.declareLoss()
	s.resumeImport()
}

// runLostServers runs servers whose disks were declared lost, also during a rebuild, and stops them again.
func (s *site) runLostServers(servers []*cluster.Node, check func()) {
	admitted := *s.Cluster
	admitted.VolumeServers = slices.DeleteFunc(slices.Clone(s.VolumeServers), func(server *cluster.Node) bool { return slices.Contains(servers, server) })
	s.Cluster = &admitted
	cluster.Launch(servers...)
	for _, server := range servers {
		cluster.WaitUntil(s.t, waitTimeout, server.Name()+" is refused", func() bool {
			_, body := cluster.SendRequest(http.MethodGet, server.URL("/readyz"), nil, "")
			return strings.Contains(body, "lost")
		})
	}
	check()
	s.rebuildMetadata()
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
