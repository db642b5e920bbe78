package imports

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/importclient"
	"github.com/mosaic-lens/smalti/internal/metadata"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func (s *site) rebuildMetadata(arguments ...string) {
	cluster.Kill(s.MetadataNodes...)
	for _, node := range s.MetadataNodes {
		node.WipeDisk()
	}
	cluster.Launch(s.MetadataNodes...)
	for _, node := range s.MetadataNodes {
		s.waitForAnswer(http.MethodGet, node.URL("/healthz"))
	}
	s.RunCommand(append([]string{"admin", "recover", "--yes"}, arguments...)...)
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
	s := newSite(t, cluster.Start(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 6, ExtraArguments: []string{fmt.Sprint("--first-volume-id=", firstVolumeID)}}))
	early, late := newNeedle(1, 1), newNeedle(1, 2)
	s.importFiles(1, map[fileid.Needle]string{early: "early"})
	s.sealParts(1)
	s.importFiles(1, map[fileid.Needle]string{late: "late"})
	parts := s.lookUpImport(1).Parts
	absent := s.locate(parts[0].Volume)
	for _, source := range absent {
		if holders := s.locate(parts[1].Volume); slices.Contains(holders, source) {
			index := slices.IndexFunc(s.VolumeServers, func(node *cluster.Node) bool { return !slices.Contains(slices.Concat(absent, holders), node) })
			s.RunCommand("admin", "move", fmt.Sprint(parts[1].Volume), source.Address, s.VolumeServers[index].Address, "--immediate")
		}
	}
	cluster.Stop(absent...)
	s.rebuildMetadata("--accept-loss")
	s.requireContent(late, "late")
	s.requireDeleteIsRefused(early, fmt.Sprint("part ", parts[0].Volume))
	_, err := s.importer.Open(t.Context(), 1, importclient.Options{})
	require.ErrorIs(t, err, importclient.ErrPartUnavailable)
}
