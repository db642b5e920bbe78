package imports

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// startForwardingSite returns three volume servers that all know an empty part of volume 1.
func startForwardingSite(t *testing.T, sealsPart bool) (*site, *oldCluster) {
	s := newSite(t, cluster.Start(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3, ExtraArguments: []string{fmt.Sprint("--first-volume-id=", firstVolumeID)}}))
	old := startOldCluster(t)
	s.RunCommand("admin", "forward", old.URL)
	require.NoError(t, s.open(1).Close())
	if sealsPart {
		s.sealParts(1)
		time.Sleep(3 * time.Second) // No interface reports that a replica has verified the sealed part.
	}
	s.importFiles(2, map[fileid.Needle]string{newNeedle(2, 1): "content"})
	s.requireContent(newNeedle(2, 1), "content")
	return s, old
}

// rebuildFromLastServer stops the other volume servers, and starts the last one after the loss of the metadata.
func (s *site) rebuildFromLastServer() {
	s.rebuildWithout(s.VolumeServers[:2], s.VolumeServers[2])
}

func (s *site) rebuildWithout(absent []*cluster.Node, outdated *cluster.Node) {
	cluster.Stop(absent...)
	cluster.Kill(s.MetadataNodes...)
	cluster.Launch(outdated)
	s.waitForAnswer(http.MethodGet, outdated.URL("/healthz"))
	s.rebuildMetadata("--accept-loss")
}

func TestSealedPartDoesNotHideAnAbsentLaterPart(t *testing.T) {
	t.Parallel()
	s, old := startForwardingSite(t, true)
	deleted, kept := newNeedle(1, 1), newNeedle(1, 2)
	old.putFile(deleted, "content")
	cluster.Stop(s.VolumeServers[2])
	s.importFiles(1, map[fileid.Needle]string{deleted: "content", kept: "content"})
	require.NoError(t, s.store.Delete(t.Context(), deleted.String()))
	s.rebuildFromLastServer()
	cluster.Restart(s.VolumeServers[:2]...)

	_, err := s.importer.Open(t.Context(), 1, importclient.Options{})
	require.ErrorIs(t, err, importclient.ErrPartUnavailable)
	s.requireDeleteIsRefused(deleted, "--declare-loss")
	status, body := cluster.SendRequest(http.MethodGet, s.VolumeServers[2].URL("/"+deleted.String()), nil, "")
	require.Equal(t, http.StatusServiceUnavailable, status, body)
	require.Contains(t, string(s.RunCommand("admin", "imports")), "suspended")
	cluster.WaitUntil(t, waitTimeout, "the status reports the refused reads", func() bool {
		return strings.Contains(string(s.RunCommand("status")), "refused in the reserved volumes")
	})
	s.rebuildMetadata()
	s.requireContent(kept, "content")
	s.requireAbsent(deleted)
}

func TestFinishedImportKeepsTheDeletesOfReturningReplicas(t *testing.T) {
	t.Parallel()
	s, old := startForwardingSite(t, false)
	deleted := newNeedle(1, 1)
	old.putFile(deleted, "content")
	cluster.Stop(s.VolumeServers[2])
	require.NoError(t, s.store.Delete(t.Context(), deleted.String()))
	s.rebuildFromLastServer()
	cluster.WaitUntil(t, waitTimeout, "the last server has registered", func() bool {
		status, _ := cluster.SendRequest(http.MethodGet, s.VolumeServers[2].URL("/readyz"), nil, "")
		return status == http.StatusOK
	})
	s.RunCommand("admin", "forward", "--stop", "--force")
	s.RunCommand("admin", "finish-import", "--yes")
	s.requireDeleteIsRefused(deleted, "--declare-loss")

	cluster.Restart(s.VolumeServers[:2]...)
	cluster.WaitUntil(t, 30*time.Second, "the delete is recorded", func() bool { return s.lookUpImport(1).State.HasDeleted(deleted.Key, deleted.Cookie) })
}

func TestSettingsOfALaterLogOverrideThoseOfReturningServers(t *testing.T) {
	t.Parallel()
	s, old := startForwardingSite(t, false)
	cluster.Stop(s.VolumeServers[2])
	s.RunCommand("admin", "forward", "--stop", "--force")
	s.RunCommand("admin", "finish-import", "--yes")
	s.rebuildFromLastServer()
	cluster.Restart(s.VolumeServers[:2]...)
	s.RunCommand("admin", "forward", old.URL)
	s.rebuildMetadata()
	old.putFile(newNeedle(1, 1), "content")
	s.requireContent(newNeedle(1, 1), "content")
}

func TestRebuildKeepsTheImportThatFollowedADeclaredLoss(t *testing.T) {
	t.Parallel()
	s, old := startForwardingSite(t, false)
	early, late, recorded, kept := newNeedle(3, 1), newNeedle(3, 2), newNeedle(3, 3), newNeedle(3, 4)
	old.putFile(early, "content")
	old.putFile(recorded, "content")
	cluster.Stop(s.VolumeServers[2])
	s.importFiles(3, map[fileid.Needle]string{early: "content", late: "content"})
	require.NoError(t, s.store.Delete(t.Context(), early.String()))
	s.requireStatus(http.StatusNotFound, http.MethodDelete, "/"+recorded.String())
	s.rebuildFromLastServer()
	s.RunCommand("admin", "recover", "--declare-loss")
	status, _ := s.waitForAnswer(http.MethodGet, s.VolumeServers[2].URL("/"+early.String()))
	knownbug.ExpectFailure(t, "A second import after a declared loss undoes the deletes of the first", func(t require.TestingT) {
		require.Equal(t, http.StatusNotFound, status, "a forwarded read")
	})
	cluster.Restart(s.VolumeServers[:2]...)
	s.waitUntilAbsent(early)
	s.waitUntilAbsent(recorded)
	second := s.open(3)
	require.ErrorIs(t, s.trySave(second, early, "content"), importclient.ErrDeleted)
	require.ErrorIs(t, s.trySave(second, recorded, "content"), importclient.ErrDeleted)
	require.NoError(t, second.Close())
	s.importFiles(3, map[fileid.Needle]string{late: "content", kept: "content"})
	require.NoError(t, s.store.Delete(t.Context(), late.String()))

	require.Contains(t, string(s.rebuildMetadata("--accept-loss")), "imported again while their switch was on absent disks: 1, such as [3]")
	s.requireContent(kept, "content")
	s.requireAbsent(late)
	s.requireAbsent(recorded)
	s.requireAbsent(early)
}

func (s *site) waitUntilAbsent(needle fileid.Needle) {
	cluster.WaitUntil(s.t, 30*time.Second, "the delete is repeated", func() bool {
		status, _ := cluster.SendRequest(http.MethodGet, s.VolumeServers[0].URL("/"+needle.String()), nil, "")
		return status == http.StatusNotFound
	})
	s.requireAbsent(needle)
}

// The second importer deletes the first one's copy of kept, which must not count as a delete of its id.
func TestSecondImportGetsOnlyTheDeletesOfClients(t *testing.T) {
	t.Parallel()
	s := newSite(t, cluster.Start(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 5, ExtraArguments: []string{fmt.Sprint("--first-volume-id=", firstVolumeID)}}))
	deleted, kept, first := newNeedle(1, 1), newNeedle(1, 2), s.open(1)
	s.save(first, kept, "content")
	holders := s.locate(s.lookUpImport(1).Parts[0].Volume)
	outdated, absent := holders[0], holders[1:]
	time.Sleep(3 * time.Second) // No interface reports that a replica has stored its commit mark.
	cluster.Stop(outdated)
	s.save(first, deleted, "content")
	s.commit(first, true)
	require.NoError(t, first.Close())
	require.NoError(t, s.store.Delete(t.Context(), deleted.String()))
	s.rebuildWithout(absent, outdated)
	cluster.WaitUntilReady(s.listRunningNodes()...)
	s.RunCommand("admin", "recover", "--declare-loss")
	s.importFiles(1, map[fileid.Needle]string{deleted: "content", kept: "content"})
	require.NotEmpty(t, s.lookUpImport(1).Parts[0].Deleted)

	status, _ := s.waitForAnswer(http.MethodGet, outdated.URL("/"+deleted.String()))
	knownbug.ExpectFailure(t, "A second import after a declared loss undoes the deletes of the first", func(t require.TestingT) {
		require.Equal(t, http.StatusNotFound, status)
	})
	cluster.Restart(absent...)
	s.waitUntilAbsent(deleted)
	s.requireContent(kept, "content")
	s.rebuildMetadata("--accept-loss")
	s.requireAbsent(deleted)
	s.requireContent(kept, "content")
}

func TestReturningPartRepeatsItsRecordedDeletes(t *testing.T) {
	checkRecordedDeletesOfLostPart(t, func(s *site, absent []*cluster.Node, recorded fileid.Needle) {
		cluster.Restart(absent...)
		s.waitUntilAbsent(recorded)
	})
}

func TestRebuildAppliesTheRecordedDeletesOfALostPartToTheSecondImport(t *testing.T) {
	checkRecordedDeletesOfLostPart(t, func(s *site, absent []*cluster.Node, recorded fileid.Needle) {
		cluster.Kill(s.MetadataNodes...)
		cluster.Launch(absent...)
		for _, node := range absent {
			s.waitForAnswer(http.MethodGet, node.URL("/healthz"))
		}
		s.rebuildMetadata("--accept-loss")
		s.requireAbsent(recorded)
	})
}

// checkRecordedDeletesOfLostPart calls checkReturn after a second import. A record with a wrong cookie must delete nothing.
func checkRecordedDeletesOfLostPart(t *testing.T, checkReturn func(s *site, absent []*cluster.Node, recorded fileid.Needle)) {
	t.Parallel()
	s := newSite(t, cluster.Start(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 6, ExtraArguments: []string{fmt.Sprint("--first-volume-id=", firstVolumeID)}}))
	old := startOldCluster(t)
	old.markReadOnly(1)
	s.RunCommand("admin", "forward", old.URL)
	recorded, kept := newNeedle(1, 1), newNeedle(1, 2)
	for _, needle := range []fileid.Needle{{Volume: 1, Key: kept.Key, Cookie: kept.Cookie + 1}, recorded} {
		s.requireStatus(http.StatusAccepted, http.MethodDelete, "/"+needle.String())
	}
	absent := s.locate(s.lookUpImport(1).Parts[0].Volume)
	cluster.Stop(absent...)
	s.rebuildMetadata("--accept-loss")
	cluster.WaitUntilReady(s.listRunningNodes()...)
	s.RunCommand("admin", "recover", "--declare-loss")
	s.importFiles(1, map[fileid.Needle]string{recorded: "content", kept: "content"})
	s.requireContent(recorded, "content") // Every server caches the state.

	checkReturn(s, absent, recorded)
	s.requireContent(kept, "content")
}
