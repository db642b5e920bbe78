package disaster

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

func (s *site) requireStatus(expected int, node *cluster.Node, path string) {
	s.t.Helper()
	status, body := cluster.SendRequest(http.MethodGet, node.URL(path), nil, "")
	require.Equal(s.t, expected, status, "%s at %s: %s", path, node.Name(), body)
}

// waitForRefusal waits until path gets 503 with reason. It must get no other status meanwhile.
func (s *site) waitForRefusal(node *cluster.Node, path, reason string) {
	s.t.Helper()
	cluster.WaitUntil(s.t, waitTimeout, path+" is refused with "+reason, func() bool {
		status, body := cluster.SendRequest(http.MethodGet, node.URL(path), nil, "")
		require.Contains(s.t, []int{0, http.StatusServiceUnavailable}, status, body)
		return strings.Contains(body, reason)
	})
}

func (s *site) waitForProblem(problem string) {
	s.t.Helper()
	cluster.WaitUntil(s.t, waitTimeout, "status --check fails with "+problem, func() bool {
		time.Sleep(250 * time.Millisecond)
		output, err := s.NewCommand("status", "--check").CombinedOutput()
		return err != nil && strings.Contains(string(output), problem)
	})
}

func TestRecoveryFromAnOutdatedReplicaListDeniesNoFileAndIsCompletedLater(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 5})
	outdated, originals, added := s.VolumeServers[0], s.VolumeServers[1:3], s.VolumeServers[3:]
	s.bootstrapAgain(s.VolumeServers...)
	cluster.Restart(s.VolumeServers[:3]...)
	ids := s.assignBatch(s.MetadataNodes[0], 3)
	deleted, unseen, unused := ids[0], ids[1], ids[2]
	s.putFile(outdated, deleted)
	cluster.Stop(outdated)
	s.putFile(originals[0], unseen)
	s.deleteFiles([]string{deleted})
	cluster.Restart(added...)
	volume, _, _ := strings.Cut(unseen, ",")
	for _, source := range originals {
		s.RunCommand("admin", "move", volume, source.Address, "--immediate")
	}

	cluster.Stop(slices.Concat(originals, added)...)
	s.changeDisks((*cluster.Node).WipeDisk, s.MetadataNodes...)
	s.launchNodes(outdated)
	s.RebuildWithoutStoppedServers()
	for _, id := range []string{unseen, unused} {
		s.waitForRefusal(outdated, "/"+id, "smalti admin accept-loss")
		s.waitForRefusal(s.MetadataNodes[0], "/dir/lookup?fileId="+id, "smalti admin accept-loss")
	}
	s.waitForRefusal(s.MetadataNodes[0], "/dir/lookup?volumeId=60000", "may have missed it")
	s.waitForRefusal(outdated, "/"+deleted, "smalti admin accept-loss")

	s.launchNodes(added...)
	s.changeDisks((*cluster.Node).WipeDisk, s.MetadataNodes[1:]...)
	s.RebuildWithoutStoppedServers()
	s.waitForRefusal(outdated, "/"+unseen, "lacked two or more servers")
	status, body := cluster.SendRequest(http.MethodGet, outdated.URL("/"+deleted), nil, "")
	require.Contains(t, []int{http.StatusNotFound, http.StatusServiceUnavailable}, status, body)
	s.waitForRefusal(outdated, "/"+unused, "smalti admin accept-loss") // The absent former replicas may have it.
	s.waitForRefusal(s.MetadataNodes[0], "/dir/lookup?fileId="+unused, "smalti admin accept-loss")
	s.waitForRefusal(s.MetadataNodes[0], "/dir/lookup?volumeId=60000", "may have missed it")
	s.acceptLoss(volume)
	s.requireFiles()
	s.waitForStatus(outdated.URL("/"+unused), http.StatusNotFound)
	s.waitForStatus(s.MetadataNodes[0].URL("/dir/lookup?volumeId=60000"), http.StatusNotFound)
}

// acceptLoss declares the stopped servers lost, and waives the promises for volume.
func (s *site) acceptLoss(volume string) {
	s.t.Helper()
	s.declareLoss()
	s.RunCommand("admin", "accept-loss", volume, "--yes")
}

// declareLoss declares the stopped servers lost, which ends the 503 of unknown volume ids.
func (s *site) declareLoss() {
	s.t.Helper()
	arguments := []string{"admin", "recover", "--declare-loss", "--yes"}
	for _, server := range s.VolumeServers {
		if server.IsRunning() {
			cluster.WaitUntilReady(server)
		} else {
			arguments = append(arguments, "--absent", server.Address)
		}
	}
	s.RunCommand(arguments...)
}

func TestFileThatOnlyADivergedHistoryDeletedWaitsForTheOperator(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3})
	holders, other := s.VolumeServers[:2], s.VolumeServers[2]
	ids := s.assignBatch(s.MetadataNodes[0], 3)
	common, disputed, deletedAgain := ids[0], ids[1], ids[2]
	volume, _, _ := strings.Cut(disputed, ",")
	s.putFile(other, common)
	cluster.Stop(other)
	s.changeDisks((*cluster.Node).BackUpDisk, s.MetadataNodes...)
	s.putFile(holders[0], disputed)
	s.putFile(holders[0], deletedAgain)
	cluster.Stop(holders...)

	s.changeDisks((*cluster.Node).RollBackDisk, s.MetadataNodes...)
	cluster.Restart(other)
	for _, id := range ids {
		// With one replica, a delete may take effect without an acknowledgment.
		cluster.WaitUntil(t, waitTimeout, id+" is deleted", func() bool {
			cluster.SendRequest(http.MethodDelete, other.URL("/"+id), nil, "")
			_, body := cluster.SendRequest(http.MethodGet, other.URL("/"+id), nil, "")
			return strings.Contains(body, "is deleted")
		})
	}
	s.setStatus(common, http.StatusNotFound)
	s.launchNodes(holders...)
	for _, node := range s.MetadataNodes {
		cluster.WaitUntil(t, waitTimeout, node.Name()+" has halted", func() bool {
			_, body := cluster.SendRequest(http.MethodGet, node.URL("/readyz"), nil, "")
			return strings.Contains(body, "has halted")
		})
	}
	require.Contains(t, string(s.RunCommand("admin", "recover")), disputed)
	s.RunCommand("admin", "recover", "--yes")
	s.waitForRefusal(holders[0], "/"+deletedAgain, "a diverged one deleted")
	s.deleteFiles([]string{deletedAgain})
	waiveDispute := func() {
		s.waitForRefusal(holders[0], "/"+disputed, "a diverged one deleted")
		s.waitForRefusal(s.MetadataNodes[0], "/dir/lookup?fileId="+disputed, "a diverged one deleted")
		listing, err := s.NewCommand("ls").CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(listing), disputed+" is disputed")
		require.NotContains(t, string(listing), common+" is disputed")
		require.NotContains(t, string(listing), deletedAgain)
		s.acceptLoss(volume)
		s.requireFiles()
		s.RunCommand("admin", "resume", "compaction")
		s.waitUntilHealthy()
		cluster.WaitUntil(t, waitTimeout, "the list is complete", func() bool { return s.NewCommand("ls").Run() == nil })
	}
	waiveDispute()
	// The void tombstone does not return with the next rebuild.
	s.changeDisks((*cluster.Node).WipeDisk, s.MetadataNodes...)
	s.RunCommand("admin", "recover", "--yes")
	waiveDispute()
}

func TestUndetectedRestoreRepeatsNoVolumeID(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 6})
	witnesses, others := s.VolumeServers[:3], s.VolumeServers[3:]
	s.bootstrapAgain(s.VolumeServers...)
	cluster.Restart(witnesses...)
	s.saveFiles(1)
	s.changeDisks((*cluster.Node).BackUpDisk, s.MetadataNodes...)
	lost := listVolumes(s.saveFiles(20))
	cluster.Stop(witnesses...)
	s.changeDisks((*cluster.Node).RollBackDisk, s.MetadataNodes...)

	// While a metadata node is absent, servers without replicas confirm nothing.
	cluster.Kill(s.MetadataNodes[2])
	cluster.Restart(s.MetadataNodes[:2]...)
	s.launchNodes(others...)
	for range 3 {
		s.requireStatus(http.StatusServiceUnavailable, s.MetadataNodes[0], "/dir/assign")
	}
	s.launchNodes(s.MetadataNodes[2])
	for volume := range listVolumes(s.saveFiles(20)) {
		require.NotContains(t, lost, volume)
	}
}

func TestSecondBootstrapOfAMajorityDeniesNoFile(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3})
	id := s.saveFiles(1)[0]
	cluster.Kill(s.Nodes()...)
	s.changeDisks(s.bootstrapNode, s.MetadataNodes[:2]...)
	s.changeDisks((*cluster.Node).WipeDisk, s.VolumeServers[0])
	s.waitForRefusal(s.MetadataNodes[0], "/dir/lookup?fileId="+id, "has not run since this bootstrap")
}
