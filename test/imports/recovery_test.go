package imports

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func (s *site) rebuildMetadata(arguments ...string) (output []byte) {
	for _, node := range s.MetadataNodes {
		cluster.KillIfRunning(node)
	}
	for _, node := range s.MetadataNodes {
		node.WipeDisk()
	}
	cluster.Launch(s.MetadataNodes...)
	for _, node := range s.MetadataNodes {
		s.waitForAnswer(http.MethodGet, node.URL("/healthz"))
	}
	return s.RunCommand(append([]string{"admin", "recover", "--yes"}, arguments...)...)
}

func TestBulkDeleteSurvivesRecoveryAndSwitch(t *testing.T) {
	const deleteCount = metadata.MaxRecordedDeleteCount + 200
	s, old := startSite(t), startOldCluster(t)
	s.RunCommand("admin", "forward", old.URL)
	copied, uncopied, kept := newNeedle(1, 1), newNeedle(1, 2), newNeedle(1, deleteCount+1)
	for _, needle := range []fileid.Needle{copied, uncopied, kept} {
		old.putFile(needle, "content")
	}
	old.markReadOnly(1)
	session := s.open(1)
	s.save(session, copied, "content")
	s.save(session, kept, "content")
	var deletes errgroup.Group
	deletes.SetLimit(32)
	for key := range uint64(deleteCount) {
		deletes.Go(func() error { return s.store.Delete(t.Context(), newNeedle(1, key+1).String()) })
	}
	require.NoError(t, deletes.Wait())
	s.commit(session, false)
	require.Equal(t, 2, s.countStoredFiles(1), "the map and one file")
	require.EqualValues(t, 1, s.lookUpImport(1).State.ArchiveCount)

	s.rebuildMetadata()
	s.requireAbsent(uncopied)
	session = s.open(1)
	require.ErrorIs(t, s.trySave(session, uncopied, "content"), importclient.ErrDeleted)
	s.commit(session, true)
	s.requireAbsent(copied)
	s.requireContent(kept, "content")
	require.Regexp(t, fmt.Sprintf(` %d +test\n`, deleteCount), string(s.RunCommand("admin", "imports")))
}

func TestPartThatARecoveryLacksIsNotTakenForDropped(t *testing.T) {
	t.Parallel()
	s := newSite(t, cluster.Start(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 6, ExtraArguments: []string{"--racks=3", fmt.Sprint("--first-volume-id=", firstVolumeID)}}))
	absent, present := s.VolumeServers[:3], s.VolumeServers[3:]
	// Volume 1 is switched and 2 is not. Each has its first part on the absent servers, and volume 3 its only part.
	for volume := uint32(1); volume <= 3; volume++ {
		for index, servers := range [][]*cluster.Node{absent, present}[:min(2, 4-volume)] {
			session := s.open(volume)
			s.save(session, newNeedle(volume, uint64(index+1)), "content")
			s.commit(session, volume != 2)
			require.NoError(t, session.Close())
			s.sealParts(volume)
			s.movePart(s.lookUpImport(volume).Parts[index].Volume, servers)
		}
	}
	require.NoError(t, s.store.Delete(t.Context(), newNeedle(3, 1).String()))
	cluster.Stop(absent...)
	s.rebuildMetadata("--accept-loss")
	s.requireContent(newNeedle(1, 2), "content")
	s.requireDeleteIsRefused(newNeedle(1, 1), "part")
	s.requireRefusal(http.MethodGet, newNeedle(1, 1), "part")
	s.requireRefusal(http.MethodGet, newNeedle(3, 1), "is suspended")
	_, err := s.importer.Open(t.Context(), 2, importclient.Options{})
	require.ErrorIs(t, err, importclient.ErrPartUnavailable)

	old := startOldCluster(t)
	old.putFile(newNeedle(3, 1), "content")
	s.RunCommand("admin", "forward", old.URL)
	status, body := cluster.SendRequest(http.MethodGet, present[0].URL("/"+newNeedle(3, 1).String()), nil, "")
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Contains(t, body, "--declare-loss")
	_, err = s.importer.Open(t.Context(), 3, importclient.Options{})
	require.ErrorContains(t, err, "--declare-loss")
	s.RunCommand("admin", "forward", "--stop", "--force")

	s.RunCommand("admin", "recover", "--declare-loss")
	s.requireAbsent(newNeedle(1, 1))
	s.requireAbsent(newNeedle(3, 1))
	_, err = s.importer.Open(t.Context(), 1, importclient.Options{})
	require.ErrorIs(t, err, importclient.ErrPartUnavailable, "the tombstones of the lost part are unknown")
	s.importFiles(2, map[fileid.Needle]string{newNeedle(2, 1): "again"})
	s.requireContent(newNeedle(2, 1), "again")
}

// movePart moves each replica of a part to the target in its rack.
func (s *site) movePart(part uint32, targets []*cluster.Node) {
	for _, source := range s.locate(part) {
		if target := targets[source.Index%len(targets)]; target != source {
			s.RunCommand("admin", "move", fmt.Sprint(part), source.Address, target.Address, "--immediate")
		}
	}
}

func TestRecordedDeleteNeedsTwoCatalogs(t *testing.T) {
	s, old := startSite(t), startOldCluster(t)
	s.RunCommand("admin", "forward", old.URL)
	needle := newNeedle(1, 1)
	old.putFile(needle, "content")
	s.open(1)
	replicas := s.locate(s.lookUpImport(1).MainPart)
	cluster.Kill(replicas[1:]...)
	for range 2 {
		status, body := cluster.SendRequest(http.MethodDelete, replicas[0].URL("/"+needle.String()), nil, "")
		require.Equal(t, http.StatusServiceUnavailable, status, body)
	}
	cluster.Restart(replicas[1])
	s.requireStatus(http.StatusAccepted, http.MethodDelete, "/"+needle.String())
}

func TestReturningReplicasRestoreTheSwitchAndTheRecordedDeletes(t *testing.T) {
	t.Parallel()
	s := newSite(t, cluster.Start(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3, ExtraArguments: []string{fmt.Sprint("--first-volume-id=", firstVolumeID)}}))
	old := startOldCluster(t)
	s.RunCommand("admin", "forward", old.URL)
	switched, deleted := newNeedle(1, 1), newNeedle(2, 1)
	old.putFile(deleted, "content")
	old.markReadOnly(2)
	for volume := range uint32(2) {
		require.NoError(t, s.open(volume+1).Close())
	}
	absent, outdated := s.VolumeServers[:2], s.VolumeServers[2]
	s.requireContent(deleted, "content")
	s.importFiles(3, map[fileid.Needle]string{newNeedle(3, 1): "content"})
	s.requireContent(newNeedle(3, 1), "content") // Every server has learned of the parts.
	cluster.Stop(outdated)
	s.importFiles(1, map[fileid.Needle]string{switched: "content"})
	require.NoError(t, s.store.Delete(t.Context(), deleted.String()))
	cluster.Stop(absent...)
	cluster.Kill(s.MetadataNodes...)
	cluster.Launch(outdated)
	s.waitForAnswer(http.MethodGet, outdated.URL("/healthz"))
	s.rebuildMetadata("--accept-loss")
	_, err := s.importer.Open(t.Context(), 1, importclient.Options{})
	require.ErrorContains(t, err, "is suspended")

	cluster.Restart(absent...)
	cluster.WaitUntil(t, 30*time.Second, "the state of both volumes is restored", func() bool {
		return s.lookUpImport(1).State.IsSwitched && s.lookUpImport(2).State.HasDeleted(deleted.Key, deleted.Cookie)
	})
	s.requireAbsent(deleted)
	s.rebuildMetadata()
	s.requireContent(switched, "content")
	s.requireAbsent(deleted)
	require.ErrorIs(t, s.trySave(s.open(2), deleted, "content"), importclient.ErrDeleted)
}
