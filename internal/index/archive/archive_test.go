package archive

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/index/journal"
)

type memoryStorage struct {
	files    []File
	contents [][]byte
}

func (s *memoryStorage) ListFiles(context.Context) ([]File, error) { return s.files, nil }

func (s *memoryStorage) SaveFile(_ context.Context, name string, content []byte) error {
	s.files = append(s.files, File{ID: fileid.ID{BaseKey: uint32(len(s.contents))}, Name: name, Size: int64(len(content))})
	s.contents = append(s.contents, content)
	return nil
}

func (s *memoryStorage) ReadFile(_ context.Context, id fileid.ID) ([]byte, error) {
	return s.contents[id.BaseKey], nil
}

func (s *memoryStorage) DeleteFile(_ context.Context, id fileid.ID) error {
	s.files = slices.DeleteFunc(s.files, func(file File) bool { return file.ID == id })
	return nil
}

func (s *memoryStorage) addSegment(t *testing.T, historyID int64, first, last uint64) {
	var records []byte
	for sequence := first; sequence <= last; sequence++ {
		records = journal.Record{Sequence: sequence, Command: []byte{1}}.AppendTo(records)
	}
	require.NoError(t, SaveSegment(t.Context(), s, first, Point{historyID, last}, records))
}

func (s *memoryStorage) addCheckpoint(t *testing.T, point Point, isComplete bool) {
	writer := NewCheckpointWriter(s, point)
	require.NoError(t, writer.SavePage(t.Context(), []byte("first"), false))
	require.NoError(t, writer.SavePage(t.Context(), []byte("second"), isComplete))
}

func (s *memoryStorage) loadCatalog(t *testing.T) Catalog {
	catalog, err := LoadCatalog(t.Context(), s)
	require.NoError(t, err)
	return catalog
}

func TestReaderSkipsOverlapsAndStopsAtAGap(t *testing.T) {
	s := new(memoryStorage)
	s.addSegment(t, 1, 7, 9)
	s.addCheckpoint(t, Point{1, 5}, true)
	s.addSegment(t, 1, 4, 7)
	s.addSegment(t, 1, 4, 6)
	s.addCheckpoint(t, Point{1, 10}, false)
	s.addSegment(t, 1, 11, 12)
	s.addSegment(t, 2, 10, 10)
	require.Equal(t, Point{1, 9}, s.loadCatalog(t).GetHistory(1).Summarize().Point)
	for _, point := range []Point{{1, 4}, {1, 10}, {1, 12}, {2, 10}} {
		_, err := NewReader(t.Context(), s, point)
		require.ErrorContains(t, err, "no restore point")
	}

	reader, err := NewReader(t.Context(), s, Point{1, 8})
	require.NoError(t, err)
	var sequences []uint64
	recordSequences := func(records []journal.Record) error {
		for _, record := range records {
			sequences = append(sequences, record.Sequence)
		}
		return nil
	}
	require.NoError(t, reader.ReadCommands(t.Context(), recordSequences))
	require.Equal(t, []uint64{6, 7, 8}, sequences)
	s.contents[0][20]++
	require.ErrorContains(t, reader.ReadCommands(t.Context(), recordSequences), "journal-1-7-9 has 1 valid commands, expected 3")
}

func TestPruningKeepsTwoCheckpointsAndUnrelatedHistories(t *testing.T) {
	const unrelated, parent, current = 1, 2, 3
	s := new(memoryStorage)
	s.addCheckpoint(t, Point{unrelated, 5}, true)
	s.addCheckpoint(t, Point{parent, 5}, true)
	s.addCheckpoint(t, Point{current, 10}, true)
	s.addCheckpoint(t, Point{current, 15}, false)
	require.Empty(t, s.loadCatalog(t).ListObsoleteFiles(current, parent))
	s.addSegment(t, current, 11, 18)
	s.addSegment(t, current, 19, 29)
	s.addCheckpoint(t, Point{current, 20}, true)
	s.addCheckpoint(t, Point{current, 30}, true)
	s.addCheckpoint(t, Point{current, 40}, false)
	for _, file := range s.loadCatalog(t).ListObsoleteFiles(current, parent) {
		require.NoError(t, s.DeleteFile(t.Context(), file.ID))
	}
	require.Len(t, s.files, 4*2+1)
	for point, isKept := range map[Point]bool{{unrelated, 5}: true, {parent, 5}: false, {current, 19}: false, {current, 29}: true, {current, 30}: true} {
		_, err := NewReader(t.Context(), s, point)
		require.Equal(t, isKept, err == nil, "%s", point)
	}
}

func FuzzNames(f *testing.F) {
	f.Add("checkpoint-1-2-3-0-1", "journal-1-3-4")
	f.Add("checkpoint-1-2-3-5-1", "1-2")
	f.Fuzz(func(t *testing.T, first, second string) {
		if point, err := ParsePoint(second); err == nil {
			require.Equal(t, second, point.String())
		}
		s := &memoryStorage{files: []File{{Name: first}, {Name: second}}}
		for _, history := range s.loadCatalog(t) {
			if last := history.Summarize(); last.Sequence > 0 {
				_, err := NewReader(t.Context(), s, last.Point)
				require.NoError(t, err)
			}
		}
	})
}

func TestBranchExcludesTheLaterCommandsOfItsParent(t *testing.T) {
	s := new(memoryStorage)
	s.addCheckpoint(t, Point{1, 5}, true)
	s.addSegment(t, 1, 6, 9)
	s.addCheckpoint(t, Point{1, 9}, true)
	require.NoError(t, SaveBranch(t.Context(), s, Point{1, 7}, Point{2, 8}, journal.Record{Sequence: 8, Command: []byte{2}}.AppendTo(nil)))
	s.addSegment(t, 2, 9, 10)
	require.Equal(t, Point{2, 10}, s.loadCatalog(t).GetHistory(2).Summarize().Point)
	require.False(t, s.loadCatalog(t).HasPoint(Point{2, 7}))

	reader, err := NewReader(t.Context(), s, Point{2, 9})
	require.NoError(t, err)
	var commands []byte
	require.NoError(t, reader.ReadCommands(t.Context(), func(records []journal.Record) error {
		for _, record := range records {
			commands = append(commands, record.Command...)
		}
		return nil
	}))
	require.Equal(t, []byte{1, 1, 2, 1}, commands)

	s.files[2].Err = context.DeadlineExceeded
	require.Zero(t, s.loadCatalog(t).GetHistory(2).Summarize().Sequence, "the segment of the parent is unavailable")
}

func TestFileAfterAGapDisprovesTheNewestPoint(t *testing.T) {
	s := new(memoryStorage)
	s.addCheckpoint(t, Point{1, 5}, true)
	s.addCheckpoint(t, Point{1, 8}, false)
	require.NoError(t, s.loadCatalog(t).CheckNewestPoint(), "an interrupted checkpoint")
	s.addSegment(t, 1, 7, 9)
	require.ErrorContains(t, s.loadCatalog(t).CheckNewestPoint(), Point{1, 9}.String())
	s.addCheckpoint(t, Point{2, 6}, true)
	require.NoError(t, s.loadCatalog(t).CheckNewestPoint(), "the gap is in an earlier history")
	s.addCheckpoint(t, Point{3, 7}, true)
	require.NoError(t, s.DeleteFile(t.Context(), s.files[len(s.files)-2].ID))
	require.ErrorContains(t, s.loadCatalog(t).CheckNewestPoint(), Point{3, 7}.String())
}
