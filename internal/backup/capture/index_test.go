package capture

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/indexcopy"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
)

func newIndexBackup(historyID int64, sequence uint64) *repository.IndexBackup {
	return &repository.IndexBackup{Points: []*repository.IndexPoint{{HistoryId: historyID, Sequence: sequence}}}
}

// addIndex follows a backup that has command 10 of history 1.
func addIndex(t *testing.T, saved *repository.IndexBackup, confirmed refusal) (*repository.IndexBackup, refusal) {
	return addIndexAfter(t, newIndexBackup(1, 10), saved, confirmed)
}

func addIndexAfter(t *testing.T, previous, saved *repository.IndexBackup, confirmed refusal) (*repository.IndexBackup, refusal) {
	b := &backup{previous: &repository.Manifest{Index: previous}, confirmed: confirmed}
	manifest, causes := new(repository.Manifest), refusal(nil)
	require.NoError(t, (&indexCopy{backup: b, saved: saved, savedTimeMs: 1}).addToManifest(t.Context(), manifest, &causes))
	return manifest.Index, causes
}

func TestAnotherHistoryOfTheIndexSuspendsErasure(t *testing.T) {
	_, causes := addIndex(t, newIndexBackup(1, 11), nil)
	require.Empty(t, causes)
	_, causes = addIndex(t, newIndexBackup(1, 9), nil)
	require.Contains(t, causes.joinTexts(), "went back from command 10 to 9")
	merged, causes := addIndex(t, newIndexBackup(2, 11), nil)
	require.Contains(t, causes.joinTexts(), "restored or replaced")
	require.EqualValues(t, 2, indexcopy.GetCurrentPoint(merged).HistoryId)
}

func TestObjectsOfAnEmptiedIndexStayLiveUntilThatIsConfirmed(t *testing.T) {
	merged, causes := addIndex(t, new(repository.IndexBackup), refusal{{Kind: repository.RefusalCause_MASS_DELETE}})
	require.Contains(t, causes.joinTexts(), "an empty one")
	require.NotNil(t, indexcopy.GetCurrentPoint(merged))
	merged, causes = addIndexAfter(t, merged, new(repository.IndexBackup), causes)
	require.Empty(t, causes)
	require.Nil(t, indexcopy.GetCurrentPoint(merged))
}

func TestReplacedPointStaysLiveUntilAConfirmationOrItsRestore(t *testing.T) {
	replaced, causes := addIndex(t, newIndexBackup(2, 1), nil)
	merged, _ := addIndexAfter(t, replaced, newIndexBackup(2, 2), nil)
	require.True(t, merged.Points[0].IsReplaced)
	merged, _ = addIndexAfter(t, replaced, newIndexBackup(2, 2), causes)
	require.False(t, indexcopy.HasReplacedPoint(merged))

	restored := newIndexBackup(3, 12)
	restored.Points[0].ParentHistoryId = 1
	for _, previous := range []*repository.IndexBackup{replaced, newIndexBackup(1, 10)} {
		merged, _ = addIndexAfter(t, previous, restored, nil)
		require.False(t, indexcopy.HasReplacedPoint(merged))
	}
}

func newRestoredIndexBackup(rootID, parentID, historyID int64) *repository.IndexBackup {
	return &repository.IndexBackup{Points: []*repository.IndexPoint{{RootHistoryId: rootID, ParentHistoryId: parentID, HistoryId: historyID}}}
}

func TestRestoredHistoryReplacesOnlyThePointsOfAnotherRoot(t *testing.T) {
	isReplaced := func(previous, saved *repository.IndexBackup) bool {
		merged, _ := addIndexAfter(t, previous, saved, nil)
		return indexcopy.HasReplacedPoint(merged)
	}
	// Release 0.4.0 records no root.
	for _, previous := range []*repository.IndexBackup{newRestoredIndexBackup(10, 10, 20), newIndexBackup(20, 1)} {
		require.False(t, isReplaced(previous, newRestoredIndexBackup(10, 30, 40)), "two restores")
		require.False(t, isReplaced(previous, newRestoredIndexBackup(0, 20, 40)), "one more restore at cluster version 4")
		require.True(t, isReplaced(previous, newRestoredIndexBackup(30, 30, 40)), "an empty start and a restore")
		require.True(t, isReplaced(previous, newRestoredIndexBackup(30, 40, 50)), "an empty start and two restores")
	}
	require.True(t, isReplaced(newRestoredIndexBackup(10, 10, 20), newRestoredIndexBackup(5, 5, 6)), "an empty start with slow clocks")

	replaced, _ := addIndexAfter(t, newRestoredIndexBackup(10, 10, 20), newRestoredIndexBackup(30, 30, 40), nil)
	require.True(t, isReplaced(replaced, newRestoredIndexBackup(30, 50, 60)), "two restores of the successor")
	require.False(t, isReplaced(replaced, newRestoredIndexBackup(10, 50, 60)), "two restores of the replaced index")
}

// At cluster version 4, two restores leave the same state with and without an empty start before them.
func TestHistoryWithoutARootOrAKnownParentMayHaveReplacedTheIndex(t *testing.T) {
	rootless := newRestoredIndexBackup(0, 40, 50)
	for _, previous := range []*repository.IndexBackup{newRestoredIndexBackup(20, 0, 20), newRestoredIndexBackup(0, 10, 20), newIndexBackup(20, 1)} {
		marked, causes := addIndexAfter(t, previous, rootless, nil)
		require.True(t, marked.Points[0].IsReplaced)
		require.Contains(t, causes.joinTexts(), "replaced by an empty one, or restored more than once")

		merged, laterCauses := addIndexAfter(t, marked, rootless, nil)
		require.True(t, merged.Points[0].IsReplaced)
		require.False(t, merged.Points[1].IsReplaced)
		require.Empty(t, laterCauses)

		merged, laterCauses = addIndexAfter(t, merged, rootless, causes)
		require.False(t, indexcopy.HasReplacedPoint(merged), "the operator has confirmed the state")
		require.Empty(t, laterCauses)
	}
}
