package indexcopy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
)

func TestRepairRemovesOnlyTheEarlierPointsThatNeedADamagedFile(t *testing.T) {
	objects := targettest.NewMemory(nil)
	backups, err := repository.OpenOrCreate(t.Context(), objects, [repository.KeySize]byte{}, 1)
	require.NoError(t, err)
	var merged *repository.IndexBackup
	addPoint := func(sequence uint64, fileNames ...string) {
		saved := &repository.IndexBackup{Points: []*repository.IndexPoint{{HistoryId: 1, Sequence: sequence}}}
		for _, name := range fileNames {
			object, err := backups.WriteObject(t.Context(), name, nil)
			require.NoError(t, err)
			saved.Files = append(saved.Files, &repository.IndexFile{Name: name, SourceId: name, Object: object})
		}
		merged = Merge(merged, saved, 1000, 0) // The clock does not advance.
	}
	addPoint(10, "checkpoint-1-10-7-0-1")
	addPoint(20, "checkpoint-1-10-7-0-1", "journal-1-11-20")
	addPoint(30, "checkpoint-1-10-7-0-1", "journal-1-11-20", "journal-1-21-30")
	addPoint(40, "checkpoint-1-40-7-0-1")
	require.NoError(t, objects.Put(t.Context(), "journal-1-11-20", []byte("damaged")))

	require.NoError(t, RemoveDamagedPoints(t.Context(), backups, merged))
	fileNames := map[uint64][]string{}
	for _, point := range merged.Points {
		fileNames[point.Sequence] = nil
		for _, file := range listPointFiles(merged, point) {
			fileNames[point.Sequence] = append(fileNames[point.Sequence], file.Name)
		}
	}
	require.Equal(t, map[uint64][]string{10: {"checkpoint-1-10-7-0-1"}, 40: {"checkpoint-1-40-7-0-1"}}, fileNames)
	require.Len(t, merged.Files, 2)
}

func TestFilesOfTheFirstFormatStayWithTheirPoints(t *testing.T) {
	previous := &repository.IndexBackup{
		Points: []*repository.IndexPoint{{Sequence: 1, SupersededTimeMs: 100}, {Sequence: 2}},
		Files:  []*repository.IndexFile{{Name: "shared"}, {Name: "earlier", SupersededTimeMs: 100}},
	}
	saved := &repository.IndexBackup{Points: []*repository.IndexPoint{{Sequence: 3}}, Files: []*repository.IndexFile{{Name: "shared", SourceId: "1,01"}}}
	merged := Merge(previous, saved, 200, 150)
	require.Equal(t, merged.Files[1:], listPointFiles(merged, merged.Points[0]))
	require.Equal(t, merged.Files[1:2], listPointFiles(merged, merged.Points[1]))
	require.Equal(t, merged.Files[:1], listPointFiles(merged, merged.Points[2]))

	ErasePoints(merged, 199)
	require.Len(t, merged.Points, 3, "the retention starts when a backup has found the files deleted")
	ErasePoints(merged, 200)
	require.Len(t, merged.Points, 2)
	require.Len(t, merged.Files, 2)
}
