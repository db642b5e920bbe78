package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestMergedImportHasTheLastMapAndAllDeletes(t *testing.T) {
	const earlierID, laterID = 10, 10 + skippedVolumeCount
	merged := mergeImportStates([]*protocol.ImportState{
		{Revision: 50, MapFile: protocol.PackFile(earlierID, 9), MapVersion: 7, DeletedKeys: []uint64{1, 2, 3}, DeletedCookies: []uint32{1, 2, 3}},
		{
			Revision: 5, Session: 1, MapFile: protocol.PackFile(laterID, 1), MapVersion: 1, IsSwitched: true,
			DeletedKeys: []uint64{1, 2}, DeletedCookies: []uint32{1, 4},
		},
		{IsArchive: true, DeletedKeys: []uint64{3}, DeletedCookies: []uint32{3}},
		// A log that lacked the others has recorded a delete.
		{Revision: 1, DeletedKeys: []uint64{5}, DeletedCookies: []uint32{5}},
	})
	assert.EqualExportedValues(t, &protocol.ImportState{
		Revision: 5, MapFile: protocol.PackFile(laterID, 1), MapVersion: 1, IsSwitched: true, ArchiveCount: 1,
		DeletedKeys: []uint64{1, 2, 2, 5}, DeletedCookies: []uint32{1, 2, 4, 5},
	}, merged)
}

func TestDiscardedMapSupersedesOnlyEarlierOnes(t *testing.T) {
	states := []*protocol.ImportState{{}, {MapFile: protocol.PackFile(10, 1), MapVersion: 1}, {MapVersion: 2}, {MapFile: protocol.PackFile(11, 1), MapVersion: 3}}
	for index, expected := range states {
		known := slices.Clone(states[:index+1])
		assert.Same(t, expected, selectLastMap(known))
		slices.Reverse(known)
		assert.Same(t, expected, selectLastMap(known))
	}
}
