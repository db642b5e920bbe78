package disaster

import (
	"net/http"
	"testing"

	"github.com/mosaic-lens/smalti/test/cluster"
)

// restartWithout kills all nodes, and starts them again except for one metadata node and the first absentCount volume servers.
func (s *site) restartWithout(absentCount int) {
	cluster.Kill(s.Nodes()...)
	s.launchNodes(s.MetadataNodes[:2]...)
	s.launchNodes(s.VolumeServers[absentCount:]...)
}

func TestClusterResumesWithHalfOfItsServers(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 4})
	id := s.saveFiles(1)[0]
	s.restartWithout(2)
	s.waitForStatus(s.MetadataNodes[0].URL("/dir/lookup?fileId="+id), http.StatusOK)
}

func TestDrainedServersAreNotAwaitedAsWitnesses(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 7})
	id := s.saveFiles(1)[0]
	s.restartWithout(4)
	for _, server := range s.VolumeServers[:4] {
		cluster.WaitUntil(t, waitTimeout, "the drain is accepted", func() bool {
			return s.NewCommand("admin", "drain", server.Address, "--no-wait").Run() == nil
		})
	}
	s.waitForStatus(s.MetadataNodes[0].URL("/dir/lookup?fileId="+id), http.StatusOK)
}
