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
