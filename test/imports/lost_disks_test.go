package imports

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// loseCutover rebuilds from a replica of volume 1 that missed its cutover and the delete of deleted. It returns the two others, which are stopped.
// With sealsPart, that replica's import volume is sealed first, so the cutover is in one of which the rebuild has no trace.
func loseCutover(t *testing.T, sealsPart bool, deleted, kept fileid.Needle) (s *site, absent []*cluster.Node) {
	s = startSiteWithServers(t, 5)
	s.startForwarding(deleted, kept)
	absent, outdated, spares := s.VolumeServers[:2], s.VolumeServers[2], s.VolumeServers[3:]
	s.stopServers(spares...)
	first := s.open(1)
	s.save(first, kept, "content")
	s.commit(first, false)
	require.NoError(t, first.Close())
	if sealsPart {
		s.sealParts(1)
	}
	time.Sleep(3 * time.Second) // No interface reports that a replica has stored its commit marks.
	s.stopServers(outdated)
	s.importFiles(1, map[fileid.Needle]string{deleted: "content"})
	require.NoError(t, s.store.Delete(t.Context(), deleted.String()))
	cluster.Stop(absent...)
	s.rebuildMetadata(s.VolumeServers[2:]...)
	s.requireRefusal(http.MethodGet, deleted, "accept-loss --imports")
	return s, absent
}

func TestSecondRebuildRestoresAnAbsentCutoverAndKeepsLaterChanges(t *testing.T) {
	t.Parallel()
	for name, sealsPart := range map[string]bool{"known import volume": false, "unknown import volume": true} {
		t.Run(name, func(t *testing.T) {
			deleted, kept, late := newNeedle(1, 1), newNeedle(1, 2), newNeedle(2, 1)
			s, absent := loseCutover(t, sealsPart, deleted, kept)
			_, err := s.importer.Open(t.Context(), 1, importclient.Options{})
			require.ErrorIs(t, err, importclient.ErrPartUnavailable)
			require.Contains(t, string(s.RunCommand("admin", "imports")), "The import is suspended")
			require.Error(t, s.NewCommand("status", "--check").Run())
			s.startForwarding(late)
			require.NoError(t, s.store.Delete(t.Context(), late.String()))
			expectedMasters := s.lookUpImport(2).Settings.OldMasters

			s.rebuildMetadata(absent...)
			s.requireContent(kept, "content")
			s.requireAbsent(deleted)
			s.requireAbsent(late)
			require.Equal(t, expectedMasters, s.lookUpImport(2).Settings.OldMasters)
		})
	}
}

func TestDeleteOnLostDisksCanBeRepeatedBeforeTheImportResumes(t *testing.T) {
	deleted, kept := newNeedle(1, 1), newNeedle(1, 2)
	s, absent := loseCutover(t, false, deleted, kept)
	output, err := s.NewCommand("admin", "accept-loss", "--imports", "--yes").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "--declare-loss")
	s.declareLoss()
	s.requireRefusal(http.MethodGet, deleted, "accept-loss --imports")
	s.requireRefusal(http.MethodDelete, deleted, "the file is deleted, but")
	s.resumeImport()
	part := s.lookUpImport(1).Parts[0].Volume
	s.requireRefusal(http.MethodGet, kept, fmt.Sprint("accept-loss ", part))
	s.acceptLoss(part)
	s.requireContent(kept, "content")
	s.requireAbsent(deleted)

	second := s.open(1)
	require.ErrorIs(t, s.trySave(second, deleted, "content"), importclient.ErrDeleted)
	require.Empty(t, slices.Collect(second.Entries()), "the last replica may lack files of the first map")
	s.importFiles(1, map[fileid.Needle]string{kept: "second"})
	s.runLostServers(absent, func() {
		s.requireContent(kept, "second")
		s.requireAbsent(deleted)
	})
}

// The lost pass has deleted the file that the next one supersedes.
func TestLostPassChangesNothingWhenItsDisksReturn(t *testing.T) {
	s := startSiteWithServers(t, 6)
	overwritten, kept := newNeedle(1, 1), newNeedle(1, 2)
	absent, outdated := s.VolumeServers[:3], s.VolumeServers[3]
	s.stopServers(absent[2], s.VolumeServers[4], s.VolumeServers[5])
	s.importFiles(1, map[fileid.Needle]string{overwritten: "first", kept: "first"})
	part := s.lookUpImport(1).MainPart
	time.Sleep(3 * time.Second) // No interface reports that a replica has stored its commit marks.
	cluster.Restart(absent[2])
	s.stopServers(outdated)
	lost := s.open(1)
	lost.Delete(overwritten.Key, importclient.Stamp{})
	s.commit(lost, true)
	s.save(lost, overwritten, "lost")
	s.commit(lost, true)
	require.NoError(t, lost.Close())
	cluster.Stop(absent...)
	s.rebuildMetadata(s.VolumeServers[3:]...)
	s.declareLoss()
	s.requireRefusal(http.MethodGet, kept, fmt.Sprint("accept-loss ", part))
	s.acceptLoss(part)
	s.resumeImport()
	s.importFiles(1, map[fileid.Needle]string{overwritten: "second"})
	s.runLostServers(absent, func() {
		s.requireContent(overwritten, "second")
		s.requireContent(kept, "first")
	})
}
