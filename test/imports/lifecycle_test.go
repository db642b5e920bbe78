package imports

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestImportedVolumeSurvivesRepairMoveCompactionAndRestart(t *testing.T) {
	s := startSite(t)
	deleted, kept := newNeedle(1, 1), newNeedle(1, 2)
	session := s.open(1)
	part := fmt.Sprint(s.lookUpImport(1).MainPart)
	replicas := s.locate(s.lookUpImport(1).MainPart)
	cluster.Kill(replicas[0])
	s.save(session, deleted, largeContent)
	s.save(session, kept, "kept")
	s.commit(session, true)
	cluster.Restart(replicas[0])
	require.NoError(t, s.store.Delete(t.Context(), deleted.String()))

	s.RunCommand("admin", "move", part, replicas[1].Address, "--immediate")
	require.NotContains(t, s.locate(1), replicas[1])
	s.RunCommand("admin", "compact", "--min-garbage", "0")

	// Of the replicas that saved the files, one was moved and the other is now stopped.
	cluster.Restart(s.Nodes()...)
	cluster.Kill(replicas[2])
	for _, server := range slices.DeleteFunc(s.locate(1), func(server *cluster.Node) bool { return server == replicas[2] }) {
		_, content := s.waitForAnswer(http.MethodGet, server.URL("/"+kept.String()))
		require.Equal(t, "kept", content)
	}
	cluster.Restart(replicas[2])
	s.requireAbsent(deleted)
}

func TestRecoveryKeepsImports(t *testing.T) {
	s, old := startSite(t), startOldCluster(t)
	s.RunCommand("admin", "forward", strings.TrimPrefix(old.URL, "http://")+".19333")
	kept, deleted, forwarded, refused, unimported := newNeedle(1, 1), newNeedle(1, 2), newNeedle(2, 1), newNeedle(2, 2), newNeedle(3, 1)
	for _, needle := range []fileid.Needle{forwarded, refused, unimported} {
		old.putFile(needle, "old")
	}
	old.markReadOnly(2)
	require.NoError(t, s.store.Delete(t.Context(), refused.String()))
	interrupted := s.open(2)
	s.save(interrupted, forwarded, "old")
	s.commit(interrupted, false)
	s.importFiles(1, map[fileid.Needle]string{kept: "first", deleted: "deleted"})
	require.NoError(t, s.store.Delete(t.Context(), deleted.String()))
	s.importFiles(1, map[fileid.Needle]string{kept: "second"})

	s.rebuildMetadata()
	s.requireContent(kept, "second")
	s.requireAbsent(refused)
	s.requireRefusal(http.MethodGet, forwarded, "accept-loss --imports")
	cluster.WaitUntil(t, waitTimeout, "the status names the command", func() bool { return strings.Contains(string(s.RunCommand("status")), "accept-loss --imports") })
	s.declareLoss()
	s.resumeImport()
	s.requireContent(forwarded, "old")
	s.requireContent(unimported, "old")
	s.requireAbsent(deleted)
	s.requireAbsent(refused)
	for _, needle := range []fileid.Needle{forwarded, unimported} {
		s.importFiles(needle.Volume, map[fileid.Needle]string{needle: "new"})
		s.requireContent(needle, "new")
	}
	s.requireAbsent(refused)
}

func TestFinishedImportAnswersDeletesOfMissingFiles(t *testing.T) {
	s, old := startSite(t), startOldCluster(t)
	kept, unimported := newNeedle(1, 1), newNeedle(2, 1)
	s.importFiles(1, map[fileid.Needle]string{kept: "kept"})
	session := s.open(1)
	s.RunCommand("admin", "forward", old.URL)
	require.Error(t, s.NewCommand("admin", "finish-import", "--yes").Run())
	s.RunCommand("admin", "forward", "--stop")
	require.NoError(t, s.open(5).Close())
	output, err := s.NewCommand("admin", "finish-import").CombinedOutput()
	require.Error(t, err)
	require.Regexp(t, `not switched: 5\s+import not begun: 2-4,6-999\n`, string(output))
	s.requireDeleteIsRefused(unimported, "has not begun")
	s.RunCommand("admin", "finish-import", "--yes")

	for _, needle := range []fileid.Needle{newNeedle(1, 2), unimported} {
		s.requireStatus(http.StatusNotFound, http.MethodDelete, "/"+needle.String())
	}
	require.Empty(t, s.lookUpImport(1).State.DeletedKeys)
	require.ErrorContains(t, session.Commit(t.Context(), importclient.CommitOptions{Progress: []byte("changed")}), "declared finished")
	_, err = s.importer.Open(t.Context(), 2, importclient.Options{})
	require.ErrorContains(t, err, "declared finished")
	s.requireContent(kept, "kept")

	s.RunCommand("admin", "finish-import", "--undo")
	_, err = s.importer.Open(t.Context(), 2, importclient.Options{})
	require.ErrorContains(t, err, "accept-loss --imports")
	s.requireContent(kept, "kept")
	s.requireStatus(http.StatusAccepted, http.MethodDelete, "/"+unimported.String())
	s.resumeImport()
	require.ErrorIs(t, s.trySave(s.open(2), unimported, "deleted"), importclient.ErrDeleted)
	s.importFiles(2, map[fileid.Needle]string{newNeedle(2, 2): "late"})
}

func TestNodesWithDifferentReservationsHalt(t *testing.T) {
	s := startSite(t)
	cluster.Kill(s.Nodes()...)
	for index, node := range s.MetadataNodes {
		node.WipeDisk()
		s.RunCommand(append([]string{"bootstrap", fmt.Sprint("--first-volume-id=", 10+index/2)}, node.Command[2:]...)...)
	}
	s.VolumeServers[0].WipeDisk()
	cluster.Launch(append(s.MetadataNodes, s.VolumeServers[0])...)
	cluster.WaitUntil(t, waitTimeout, "the node halts", func() bool {
		_, body := cluster.SendRequest(http.MethodGet, s.MetadataNodes[2].URL("/readyz"), nil, "")
		return strings.Contains(body, "another bootstrap")
	})
}

func TestForwardingStopsOnlyAfterTheLastVolume(t *testing.T) {
	s, old := startSite(t), startOldCluster(t)
	s.RunCommand("admin", "forward", old.URL)
	s.importFiles(2, nil)
	for maxVolumeID, expected := range map[uint32]string{0: "[1]", 4: "[1 3 4]"} {
		old.maxVolumeID.Store(maxVolumeID)
		output, err := s.NewCommand("admin", "forward", "--stop").CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), expected)
	}
	s.RunCommand("admin", "forward", "--stop", "--force")
}
