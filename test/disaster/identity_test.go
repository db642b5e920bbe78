package disaster

import (
	"net/http"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

func (s *site) bootstrapNode(node *cluster.Node) {
	node.WipeDisk()
	output, err := exec.Command(node.Command[0], slices.Concat([]string{"bootstrap"}, node.Command[2:])...).CombinedOutput()
	require.NoError(s.t, err, "%s", output)
}

// bootstrapAgain stops all nodes, empties the disks of servers, and starts the metadata nodes as a new cluster.
func (s *site) bootstrapAgain(servers ...*cluster.Node) {
	cluster.Stop(s.VolumeServers...)
	for _, server := range servers {
		server.WipeDisk()
	}
	s.changeDisks(s.bootstrapNode, s.MetadataNodes...)
	clear(s.statuses)
	clear(s.assigned)
}

// dropVolumes seals the volumes of ids, which have no live file, and waits for their drop.
func (s *site) dropVolumes(ids []string) {
	s.t.Helper()
	for volume := range listVolumes(ids) {
		s.RunCommand("admin", "seal", volume, "--immediate")
	}
	for volume := range listVolumes(ids) {
		s.waitForStatus(s.MetadataNodes[0].URL("/dir/lookup?volumeId="+volume), http.StatusNotFound)
	}
}

func (s *site) waitForStatus(url string, expected int) {
	s.t.Helper()
	cluster.WaitUntil(s.t, waitTimeout, url+" gets "+http.StatusText(expected), func() bool {
		status, _ := cluster.SendRequest(http.MethodGet, url, nil, "")
		return status == expected
	})
}

// createVolumesUpTo makes a new cluster create lastVolume. The order of the registrations decides whether
// it creates more than minWritableCount volumes by itself, and it replaces each one that is sealed.
func (s *site) createVolumesUpTo(lastVolume string) {
	const minWritableCount = 8
	lastID, err := strconv.Atoi(lastVolume)
	require.NoError(s.t, err)
	for volumeID := 1; volumeID <= lastID-minWritableCount; volumeID++ {
		volume := strconv.Itoa(volumeID)
		s.waitForStatus(s.MetadataNodes[0].URL("/dir/lookup?volumeId="+volume), http.StatusOK)
		s.RunCommand("admin", "seal", volume, "--immediate")
	}
	s.waitForStatus(s.MetadataNodes[0].URL("/dir/lookup?volumeId="+lastVolume), http.StatusOK)
}

func TestDropInADivergedHistoryErasesNoFile(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 6})
	witnesses, others := s.VolumeServers[:3], s.VolumeServers[3:]
	// The copy precedes the first volume, so both histories start at the same id.
	s.bootstrapAgain(s.VolumeServers...)
	cluster.Restart(others[0])
	cluster.Stop(others[0])
	s.changeDisks((*cluster.Node).BackUpDisk, s.MetadataNodes...)
	cluster.Restart(witnesses...)
	ids := s.saveFiles(1)
	cluster.Stop(witnesses...)

	s.changeDisks((*cluster.Node).RollBackDisk, s.MetadataNodes...)
	cluster.Restart(others...)
	volume, _, _ := strings.Cut(ids[0], ",")
	s.createVolumesUpTo(volume)
	s.dropVolumes(ids)
	cluster.WaitUntilReady(others...)

	// The witnesses miss a rebuild, which has a drop of their volume's id.
	s.changeDisks((*cluster.Node).WipeDisk, s.MetadataNodes[1:]...)
	s.RebuildWithoutStoppedServers()
	s.launchNodes(witnesses...)
	s.waitForProblem("Refused volume servers")
	s.changeDisks((*cluster.Node).WipeDisk, s.MetadataNodes[1:]...)
	s.recoverMetadata()
}

func TestDiskOfAnotherBootstrapHaltsNoNodeAndEntersNoRecovery(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3})
	s.saveFiles(10)
	s.changeDisks((*cluster.Node).WipeDisk, s.MetadataNodes...)
	s.recoverMetadata()
	servers, foreign := s.VolumeServers[:3], s.VolumeServers[3]
	s.bootstrapAgain(servers...)
	cluster.Restart(servers...)
	s.saveFiles(10)

	s.launchNodes(foreign)
	s.waitForProblem("another bootstrap")
	s.changeDisks((*cluster.Node).WipeDisk, s.MetadataNodes[0])
	cluster.WaitUntilReady(s.MetadataNodes...)

	s.changeDisks((*cluster.Node).WipeDisk, s.MetadataNodes...)
	s.requireRecoveryRefused("different bootstraps")
	cluster.Kill(foreign)
	s.recoverMetadata()
}

func TestReturningReplicaRepeatsTheDropOfItsVolume(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3})
	outdated, absent := s.VolumeServers[:2], s.VolumeServers[2]
	ids := s.saveFiles(3)
	s.changeDisks((*cluster.Node).BackUpDisk, outdated...)
	s.deleteFiles(ids)
	s.dropVolumes(ids)
	cluster.WaitUntilReady(absent)
	cluster.Stop(s.Nodes()...)
	s.changeDisks((*cluster.Node).RollBackDisk, outdated...)
	s.changeDisks((*cluster.Node).WipeDisk, s.MetadataNodes...)
	s.RebuildWithoutStoppedServers()

	s.recoverWith(absent)
}
