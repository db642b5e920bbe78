package disaster

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

const lostHistory = "has seen commands that this node's log lacks"

func TestRestoreOfAllMetadataHaltsUntilItIsRecovered(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3})
	earlier := s.saveFiles(20)
	s.changeDisks((*cluster.Node).BackUpDisk, s.MetadataNodes...)
	s.deleteFiles(earlier[:10])
	s.saveFiles(20)
	s.requireFiles()

	// Only their disks tell the volume servers what they have seen.
	cluster.Kill(s.VolumeServers...)
	s.changeDisks((*cluster.Node).RollBackDisk, s.MetadataNodes...)
	cluster.WaitUntilReady(s.MetadataNodes...)
	status, body := cluster.SendRequest(http.MethodGet, s.MetadataNodes[0].URL("/dir/assign"), nil, "")
	require.Equal(t, http.StatusServiceUnavailable, status, body)
	s.launchNodes(s.VolumeServers...)
	s.requireHalt("has halted", s.MetadataNodes...)
	s.recoverMetadata()
	s.waitForProblem("--declare-loss")
	s.declareLoss()
	s.waitUntilHealthy()
}

func TestRestoredNodesAcknowledgeNoDelete(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3})
	id := s.saveFiles(1)[0]
	s.changeDisks((*cluster.Node).BackUpDisk, s.MetadataNodes...)
	s.saveFiles(1)
	s.requireFiles()
	cluster.Kill(s.MetadataNodes...)
	statuses := make(chan int, 1)
	go func() {
		status, _ := cluster.SendRequest(http.MethodDelete, s.VolumeServers[0].URL("/"+id), nil, "")
		statuses <- status
	}()
	s.changeDisks((*cluster.Node).RollBackDisk, s.MetadataNodes...)
	require.Equal(t, http.StatusServiceUnavailable, <-statuses)
}

func TestDivergedNodesHaltEachOther(t *testing.T) {
	s := startSite(t, cluster.Options{})
	nodes := s.MetadataNodes
	s.saveFiles(5)
	cluster.Kill(nodes[3:]...)
	s.changeDisks((*cluster.Node).BackUpDisk, nodes[2])
	s.deleteFiles(s.saveFiles(20)[:10])

	// No volume server is a witness. The restored node and the two outdated ones are a majority.
	cluster.Kill(s.Nodes()...)
	nodes[2].RollBackDisk()
	cluster.Restart(nodes[2:]...)
	s.RunCommand("admin", "pause", "repair")
	s.launchNodes(nodes[:2]...)
	s.requireHalt(lostHistory, nodes[:2]...)
	s.launchNodes(s.VolumeServers...)
	for _, node := range nodes {
		cluster.WaitUntil(t, waitTimeout, node.Name()+" is not ready", func() bool { return !node.IsReady() })
	}
	s.changeDisks(func(*cluster.Node) {}, nodes[0])
	s.requireHalt(lostHistory, nodes[0])
	s.recoverMetadata()
}

func TestSecondBootstrapHaltsUntilItIsRecovered(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3})
	s.saveFiles(10)
	s.changeDisks(func(node *cluster.Node) {
		node.WipeDisk()
		output, err := exec.Command(node.Command[0], slices.Concat([]string{"bootstrap"}, node.Command[2:])...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}, s.MetadataNodes...)
	s.requireHalt("has halted", s.MetadataNodes...)
	s.recoverMetadata()
}

// loseCommandsUnnoticed stops all nodes, and takes from the metadata what sendRequests did. A copy from just
// before an outage of all nodes is newer than what any volume server has stored, as if they lacked fileNames.
func (s *site) loseCommandsUnnoticed(sendRequests func(), fileNames ...string) {
	t := s.t
	require.Len(t, s.VolumeServers, 3, "with more servers, a silent one causes new volumes, which the copy lacks")
	backups := t.TempDir()
	cluster.Pause(s.Nodes()...)
	for _, node := range s.Nodes() {
		require.NoError(t, os.CopyFS(filepath.Join(backups, node.Name()), os.DirFS(node.DataDirectory)))
	}
	cluster.Resume(s.Nodes()...)
	sendRequests()

	cluster.Kill(s.Nodes()...)
	for _, node := range s.MetadataNodes {
		node.WipeDisk()
		require.NoError(t, os.CopyFS(node.DataDirectory, os.DirFS(filepath.Join(backups, node.Name()))))
	}
	for _, server := range s.VolumeServers {
		for _, name := range fileNames {
			require.NoError(t, os.RemoveAll(filepath.Join(server.DataDirectory, name)))
		}
	}
}

func TestRestoreOfAllMetadataDeniesNoFileWhileItsWitnessesAreDown(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3})
	witnesses, other := s.VolumeServers[:2], s.VolumeServers[2]
	id := s.assignBatch(s.MetadataNodes[0], 2)[0]
	cluster.Stop(other)
	s.changeDisks((*cluster.Node).BackUpDisk, s.MetadataNodes...)
	s.putFile(witnesses[0], id)
	cluster.Stop(witnesses...)
	s.changeDisks((*cluster.Node).RollBackDisk, s.MetadataNodes...)
	cluster.Restart(other)
	s.waitForRefusal(other, "/"+id, "fewer than 2 replicas have confirmed")
}

func TestUndetectedRestoreErasesNoFileAndRepeatsNoID(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3})
	earlier := s.saveFiles(5)
	var lost []string
	s.loseCommandsUnnoticed(func() { lost = s.saveFiles(20) }, "history", "volumes")
	// Two replicas would repeat the uploads before the seal.
	cluster.Restart(append(slices.Clone(s.MetadataNodes), s.VolumeServers[0])...)
	s.waitForRefusal(s.VolumeServers[0], "/"+earlier[0], "fewer than 2 replicas have confirmed")
	volume, _, _ := strings.Cut(lost[0], ",")
	output, err := s.NewCommand("admin", "seal", volume, "--immediate").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "may have uploads to repeat")
	s.waitForRefusal(s.MetadataNodes[0], "/dir/lookup?fileId="+lost[0], "fewer than 2 replicas have confirmed")
	s.AddVolumeServer() // The target of the move.
	cluster.Restart(s.VolumeServers...)
	s.requireFiles()
	s.saveFiles(50)

	s.sealAndCompact(slices.Concat(earlier, lost))
	source := s.VolumeServers[slices.IndexFunc(s.VolumeServers, func(server *cluster.Node) bool { return server.HasContent(lost[0]) })]
	s.RunCommand("admin", "move", volume, source.Address, "--immediate")
	cluster.Restart(source)
	s.waitUntilHealthy()
	s.requireFiles()
	s.changeDisks((*cluster.Node).WipeDisk, s.MetadataNodes...)
	s.recoverMetadata()
}

func TestReplicasRepeatTheUploadsThatAnUndetectedRestoreLost(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3})
	id := s.assignBatch(s.MetadataNodes[0], 2)[0]
	s.loseCommandsUnnoticed(func() { s.putFile(s.VolumeServers[0], id) }, "history", "volumes")
	cluster.Restart(s.Nodes()...)
	s.waitForStatus(s.VolumeServers[0].URL("/"+id), http.StatusOK)
	s.requireFiles()
}
