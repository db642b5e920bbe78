package imports

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/cluster"
)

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

	s.rebuildAndResume()
	s.requireAbsent(uncopied)
	session = s.open(1)
	require.ErrorIs(t, s.trySave(session, uncopied, "content"), importclient.ErrDeleted)
	s.commit(session, true)
	s.requireAbsent(copied)
	s.requireContent(kept, "content")
	require.Regexp(t, fmt.Sprintf(` %d +test\n`, deleteCount), string(s.RunCommand("admin", "imports")))
}

func TestPartThatARecoveryLacksIsNotTakenForDropped(t *testing.T) {
	s := startSiteWithServers(t, 6, "--racks=3")
	absent, present := s.VolumeServers[:3], s.VolumeServers[3:]
	// Volume 1 is switched and 2 is not. Each has its first part on the absent servers, and volume 3 its only part.
	for volume := uint32(1); volume <= 3; volume++ {
		for index, servers := range [][]*cluster.Node{absent, present}[:min(2, 4-volume)] {
			session := s.open(volume)
			s.save(session, newNeedle(volume, uint64(index+1)), "content")
			if volume == 1 && index == 0 {
				s.save(session, newNeedle(1, 3), "content")
			}
			s.commit(session, volume != 2)
			require.NoError(t, session.Close())
			s.sealParts(volume)
			s.movePart(s.lookUpImport(volume).Parts[index].Volume, servers)
		}
	}
	require.NoError(t, s.store.Delete(t.Context(), newNeedle(3, 1).String()))
	cluster.Stop(absent...)
	s.rebuildMetadata()
	s.requireRefusal(http.MethodGet, newNeedle(1, 2), "accept-loss") // The absent servers may have deleted it.
	s.requireDeleteIsRefused(newNeedle(1, 3), "import volume")       // It may take effect, so no later step reads that file.
	s.requireRefusal(http.MethodGet, newNeedle(1, 1), "import volume")
	_, err := s.importer.Open(t.Context(), 2, importclient.Options{})
	require.ErrorIs(t, err, importclient.ErrPartUnavailable)

	s.startForwarding(newNeedle(3, 1), newNeedle(3, 2))
	s.declareLoss()
	s.waiveUnconfirmedVolumes()
	s.requireContent(newNeedle(1, 2), "content")
	s.requireRefusal(http.MethodGet, newNeedle(1, 1), "accept-loss --imports")
	s.requireRefusal(http.MethodGet, newNeedle(3, 1), "accept-loss --imports")
	s.RunCommand("rm", newNeedle(3, 1).String())
	s.resumeImport()
	s.requireAbsent(newNeedle(1, 1))
	s.requireAbsent(newNeedle(3, 1))
	s.requireContent(newNeedle(3, 2), "content")
	_, err = s.importer.Open(t.Context(), 1, importclient.Options{})
	require.ErrorIs(t, err, importclient.ErrPartUnavailable, "the tombstones of the lost part are unknown")
	s.importFiles(2, map[fileid.Needle]string{newNeedle(2, 1): "again"})
	s.requireContent(newNeedle(2, 1), "again")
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

func TestSupersededFileFromBeforeARebuildKeepsAConcurrentDelete(t *testing.T) {
	s, overwritten, deleted := startSite(t), newNeedle(1, 1), newNeedle(1, 2)
	s.importFiles(1, map[fileid.Needle]string{overwritten: "first", deleted: "first"})
	s.rebuildAndResume()
	next := s.open(1)
	s.save(next, overwritten, "second")
	s.save(next, deleted, "second")
	require.NoError(t, s.store.Delete(t.Context(), deleted.String())) // Only the superseded file gets this tombstone.
	s.commit(next, true)
	require.NoError(t, next.Close())
	s.requireContent(overwritten, "second")
	s.requireAbsent(deleted)
}
