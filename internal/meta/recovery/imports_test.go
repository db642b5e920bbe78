package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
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

func TestRebuildRepairsTheCollectionOfAnImport(t *testing.T) {
	const source, part, corruptName = 2, 10, "\x1a\x04\x08\x02\x18\x01\x1a"
	for otherName, expected := range map[string]string{"other": "stories", corruptName: "stories", "secrets": corruptName} {
		volumeClass := &protocol.VolumeClass{Collection: corruptName, IsPrivate: true}
		p := &planner{plan: &plan{summary: new(protocol.RecoveryPlan)}, imports: importStates{source: {part: {Source: source, Class: proto.CloneOf(volumeClass)}}}}
		for _, name := range []string{"stories", otherName} {
			p.cluster.Collections = p.cluster.Collections.Merge(&protocol.Collection{Name: name, Revision: 1, IsPrivate: true})
		}
		value, err := (&metadata.VolumeRecord{Ordered: new(metadata.OrderedVolumeRecord)}).MarshalVT()
		require.NoError(t, err)
		require.NoError(t, p.Put(2<<32|part, value))

		p.ensureCollection(volumeClass)
		require.NoError(t, p.mergeImports(nil))
		var record metadata.VolumeRecord
		require.NoError(t, record.UnmarshalVT(p.pages[0].Values[0]))
		assert.Equal(t, expected, volumeClass.Collection, "beside %q", otherName)
		assert.Equal(t, expected, record.Ordered.Import.Class.Collection, "beside %q", otherName)
		assert.True(t, p.cluster.Collections.Get(expected).GetIsPrivate())
	}
}
