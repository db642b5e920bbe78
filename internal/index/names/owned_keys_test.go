package names_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func TestFileIDHasOneOwnerUntilItsFileIsDeleted(t *testing.T) {
	g := newGateway(t)
	g.applyKind(&schema.RaiseVersion{ClusterVersion: uint32(version.Cluster5)})
	ids := [][]byte{g.claimContent("1").FileId}
	g.requireOK(&schema.ClaimFiles{FileIds: ids})
	g.openPeer().requireStatus(schema.Status_ALREADY_EXISTS, &schema.ClaimFiles{FileIds: ids})
	g.requireOK(&schema.ReleaseFiles{FileIds: ids})
	g.requireStatus(schema.Status_ALREADY_EXISTS, &schema.ClaimFiles{FileIds: ids})
	state := g.readState()
	g.advanceTime(day)
	rowCount := g.runAudit().RowCount
	g.applyKind(&schema.RemoveGarbage{Entries: []*schema.Garbage{{DueTimeMs: state.TimeMs + state.Settings.GarbageDelayMs, FileId: ids[0]}}})
	require.Equal(t, rowCount-2, g.runAudit().RowCount, "the rows of the garbage and of its bit are removed")
}

func TestLoadedFileCannotBeClaimed(t *testing.T) {
	source := newFixture(t)
	x := newEmptyIndex(t)
	x.advanceTime(0)
	g := (&gateway{index: x}).openPeer()
	g.applyKind(&schema.RaiseVersion{ClusterVersion: uint32(version.Cluster5)})
	g.requireOK(&schema.LoadRows{LoadId: 1, Rows: exportRows(t, source.store), IsLast: true})
	var ids [][]byte
	require.NoError(t, names.VisitObjects(x.store, func(string) bool { return true }, "", func(object *names.StoredObject) error {
		ids = append(ids, object.ListFileIDs()...)
		return nil
	}))
	require.Len(t, ids, 2)
	for _, id := range ids {
		g.requireStatus(schema.Status_ALREADY_EXISTS, &schema.ClaimFiles{FileIds: [][]byte{id}})
	}
}
