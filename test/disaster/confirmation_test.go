package disaster

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

// restartWithout kills all nodes, and starts them again except for one metadata node and the first absentCount volume servers.
func (s *site) restartWithout(absentCount int) {
	cluster.Kill(s.Nodes()...)
	s.launchNodes(s.MetadataNodes[:2]...)
	s.launchNodes(s.VolumeServers[absentCount:]...)
}

// moveServerWithoutReplica reorders VolumeServers, so that the one at newIndex has no replica of id.
func (s *site) moveServerWithoutReplica(id string, newIndex int) {
	_, locations := s.waitForAnswer(http.MethodGet, s.MetadataNodes[0].URL("/dir/lookup?fileId="+id))
	index := slices.IndexFunc(s.VolumeServers, func(server *cluster.Node) bool { return !strings.Contains(locations, server.Address) })
	s.VolumeServers[newIndex], s.VolumeServers[index] = s.VolumeServers[index], s.VolumeServers[newIndex]
}

// waitForReplica waits until server has a replica of any volume. The first volumes may precede its registration.
func (s *site) waitForReplica(server *cluster.Node) {
	const maxVolumeID = 32
	cluster.WaitUntil(s.t, waitTimeout, server.Name()+" has a replica", func() bool {
		for volumeID := 1; volumeID <= maxVolumeID; volumeID++ {
			status, locations := cluster.SendRequest(http.MethodGet, s.MetadataNodes[0].URL("/dir/lookup?volumeId="+strconv.Itoa(volumeID)), nil, "")
			if status == http.StatusOK && strings.Contains(locations, server.Address) {
				return true
			}
		}
		return false
	})
}

func TestClusterResumesWithHalfOfItsServers(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 4})
	id := s.saveFiles(1)[0]
	s.moveServerWithoutReplica(id, 0) // The file's volume needs two of its own replicas.
	s.restartWithout(2)
	s.waitForStatus(s.MetadataNodes[0].URL("/dir/lookup?fileId="+id), http.StatusOK)
}

func TestVolumeWithOneReplicaAmongHalfOfTheServersAwaitsASecond(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 4})
	id := s.saveFiles(1)[0]
	s.moveServerWithoutReplica(id, 2)
	s.waitForReplica(s.VolumeServers[2]) // Only servers with a replica count toward the half that confirms the history.
	s.restartWithout(2)
	s.waitForRefusal(s.MetadataNodes[0], "/dir/lookup?fileId="+id, "fewer than 2 replicas have confirmed")
	s.waitForRefusal(s.VolumeServers[3], "/"+id, "fewer than 2 replicas have confirmed")
	s.launchNodes(s.VolumeServers[0])
	s.waitForStatus(s.MetadataNodes[0].URL("/dir/lookup?fileId="+id), http.StatusOK)
	s.waitForStatus(s.VolumeServers[3].URL("/"+id), http.StatusOK)
}

func TestLostServersOfThreeAreDrainedWhileTheHistoryIsUnconfirmed(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3})
	id := s.saveFiles(1)[0]
	s.restartWithout(2)
	s.waitForProblem("Unconfirmed history")
	s.drainLostServers(s.VolumeServers[:2])
	s.waitForRefusal(s.MetadataNodes[0], "/dir/lookup?fileId="+id, "smalti admin accept-loss")
	volume, _, _ := strings.Cut(id, ",")
	s.acceptLoss(volume)
	s.waitForStatus(s.MetadataNodes[0].URL("/dir/lookup?fileId="+id), http.StatusOK)
}

func (s *site) drainLostServers(servers []*cluster.Node) {
	for _, server := range servers {
		cluster.WaitUntil(s.t, waitTimeout, "the drain is accepted", func() bool {
			return s.NewCommand("admin", "drain", server.Address, "--no-wait").Run() == nil
		})
	}
}

func TestDrainedServersAreNotAwaitedAsWitnessesOfTheHistory(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 7})
	id := s.saveFiles(1)[0]
	// Exactly two of the four lost servers have a replica of id.
	_, locations := s.waitForAnswer(http.MethodGet, s.MetadataNodes[0].URL("/dir/lookup?fileId="+id))
	var holders, others []*cluster.Node
	for _, server := range s.VolumeServers {
		if strings.Contains(locations, server.Address) {
			holders = append(holders, server)
		} else {
			others = append(others, server)
		}
	}
	s.VolumeServers = slices.Insert(others, 2, holders...)
	s.restartWithout(4)
	s.waitForProblem("Unconfirmed history")
	s.drainLostServers(s.VolumeServers[:4])
	s.saveFiles(1)
	s.waitForRefusal(s.MetadataNodes[0], "/dir/lookup?fileId="+id, "smalti admin accept-loss")
	volume, _, _ := strings.Cut(id, ",")
	s.acceptLoss(volume)
	s.waitForStatus(s.MetadataNodes[0].URL("/dir/lookup?fileId="+id), http.StatusOK)
}

func TestSkippedVolumeIDsAreReleasedWhenTheLastServerReturns(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3})
	s.saveFiles(1)
	s.restartWithout(1)
	const path = "/dir/lookup?volumeId=3000"
	s.waitForRefusal(s.MetadataNodes[0], path, "may have missed it")
	time.Sleep(time.Second) // Two checks for a release.
	require.Error(t, s.NewCommand("admin", "reserve", "2000").Run())
	s.launchNodes(s.VolumeServers[0])
	s.waitForStatus(s.MetadataNodes[0].URL(path), http.StatusNotFound)
	s.RunCommand("admin", "reserve", "2000")
	s.saveFiles(1)
}

func TestRecoveryAfterTheReturnOfReplacedReplicasLacksNoFile(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 5})
	absent, added := s.VolumeServers[1:3], s.VolumeServers[3:]
	s.bootstrapAgain(s.VolumeServers...)
	cluster.Restart(s.VolumeServers[:3]...)
	volume, _, _ := strings.Cut(s.saveFiles(1)[0], ",")
	cluster.Stop(absent...)
	s.changeDisks((*cluster.Node).WipeDisk, s.MetadataNodes...)
	allServers := s.VolumeServers
	s.VolumeServers = allServers[:3] // The inventory omits the servers that have yet to join.
	s.RebuildWithoutStoppedServers()
	s.recoverWith(absent...)
	s.VolumeServers = allServers
	cluster.Restart(added...)
	s.requireFiles()
	for _, source := range absent {
		s.RunCommand("admin", "move", volume, source.Address, "--immediate")
	}
	time.Sleep(time.Second) // The sources erase their copies.
	s.changeDisks((*cluster.Node).WipeDisk, s.MetadataNodes...)
	s.RunCommand("admin", "recover", "--yes")
	s.requireFiles()
}
