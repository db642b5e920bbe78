package serve

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/seaweed/needlemap"
)

func TestTombstonesCountOnlyWithAMapThatIsNotDeleted(t *testing.T) {
	// An importer has replaced the file of the second entry, and left its superseded file.
	entries := []needlemap.Entry{
		liveEntry, {Key: 3, File: protocol.PackFile(testPart, 51), Superseded: protocol.PackFile(testPart, 40)}, {Key: 4, File: protocol.PackFile(testPart-1, 50)},
	}
	service, c := startService(t, entries...)
	missed := &protocol.ImportState{Source: testNeedle.Volume, MapFile: protocol.PackFile(testPart, 2), PartTombstones: storage.NewBitmap([]uint32{50, 51})}
	// The map is superseded, then current, and then deleted.
	for _, expected := range [][]fileid.Needle{{testNeedle}, nil, nil} {
		needles, err := service.listDeletedNeedles(t.Context(), testPart, missed)
		require.NoError(t, err)
		require.Equal(t, expected, needles)
		c.publish(entries...)
	}
}

// finishedCluster has a finished import, and no part.
type finishedCluster struct{ fakeCluster }

func (*finishedCluster) LookupImport(context.Context, *protocol.LookupImportRequest) (*protocol.LookupImportResponse, error) {
	return &protocol.LookupImportResponse{Settings: &protocol.ImportSettings{IsFinished: true}}, nil
}

func TestRecordedDeleteCreatesNoPartAfterTheImportIsFinished(t *testing.T) {
	c := new(finishedCluster)
	service := New(c, c, nil)
	t.Cleanup(service.Close)
	missed := &protocol.ImportState{Source: testNeedle.Volume, DeletedKeys: []uint64{testNeedle.Key}, DeletedCookies: []uint32{testNeedle.Cookie}}
	require.NoError(t, service.RestoreState(t.Context(), testPart, missed))
	require.Empty(t, c.records)
}

func TestMissedMapIsRestoredOnlyIfItDeletesNoLiveFile(t *testing.T) {
	tombstones := storage.NewBitmap([]uint32{50})
	for name, test := range map[string]struct {
		current                   *protocol.ImportState
		tombstones, ownTombstones []uint64
		mapPartOffset             uint32
		expectedErr               error
	}{
		"held lease":              {current: &protocol.ImportState{Session: 1}, expectedErr: errLeaseHeld},
		"garbage":                 {current: &protocol.ImportState{}, tombstones: tombstones, expectedErr: errMapHasGarbage},
		"garbage after a switch":  {current: &protocol.ImportState{IsSwitched: true, MapFile: protocol.PackFile(testPart, 49)}, tombstones: tombstones, expectedErr: errMapHasGarbage},
		"lost map":                {current: &protocol.ImportState{}, mapPartOffset: 1, expectedErr: protocol.ErrPartLost},
		"lost map after a switch": {current: &protocol.ImportState{IsSwitched: true}, mapPartOffset: 1},
		"earlier delete":          {current: &protocol.ImportState{}, tombstones: tombstones, ownTombstones: tombstones},
		"later delete":            {current: &protocol.ImportState{IsSwitched: true, MapFile: protocol.PackFile(testPart, 51)}, tombstones: tombstones},
		"recorded delete":         {current: &protocol.ImportState{DeletedKeys: []uint64{testNeedle.Key}, DeletedCookies: []uint32{testNeedle.Cookie}}, tombstones: tombstones},
	} {
		{
			service, c := startService(t, liveEntry)
			c.state, c.tombstones, c.absenceErr = test.current, test.tombstones, protocol.ErrPartLost
			missed := &protocol.ImportState{IsSwitched: true, MapVersion: 1, MapFile: protocol.PackFile(testPart+test.mapPartOffset, 60), PartTombstones: test.ownTombstones}
			require.ErrorIs(t, service.RestoreState(t.Context(), testPart, missed), test.expectedErr, name)
			require.Equal(t, test.expectedErr == nil, len(c.records) > 0, name)
		}
	}
}
