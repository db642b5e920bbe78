package recovery

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestMergedImportHasTheLastMapAndAllDeletes(t *testing.T) {
	const earlierPart, laterPart = 10, 10 + skippedVolumeCount
	for _, wasSwitched := range []bool{false, true} {
		merged, isDiverged := mergeImportStates([]plannedPart{
			{earlierPart, &protocol.ImportState{
				Revision: 50, MapFile: protocol.PackFile(earlierPart, 9), MapVersion: 7, IsSwitched: wasSwitched,
				DeletedKeys: []uint64{1, 2, 3}, DeletedCookies: []uint32{1, 2, 3},
			}, true, false},
			{laterPart, &protocol.ImportState{
				Revision: 5, MapFile: protocol.PackFile(laterPart, 1), MapVersion: 1, IsSwitched: true,
				DeletedKeys: []uint64{1, 2}, DeletedCookies: []uint32{1, 4},
			}, true, false},
			{laterPart + 1, &protocol.ImportState{IsArchive: true, DeletedKeys: []uint64{3}, DeletedCookies: []uint32{3}}, false, false},
		})
		assert.EqualExportedValues(t, &protocol.ImportState{
			Revision: 5, MapFile: protocol.PackFile(laterPart, 1), MapVersion: 1, IsSwitched: true, ArchiveCount: 1,
			DeletedKeys: []uint64{1, 2, 2}, DeletedCookies: []uint32{1, 2, 4},
		}, merged)
		assert.Equal(t, wasSwitched, isDiverged)
	}
}

func TestReturnedPartOffsetsOnlyAnImportThatWasAlreadyAbsent(t *testing.T) {
	for name, test := range map[string]struct{ recoveryCount, absentImportCount, expected uint32 }{
		"part of the newest log":            {1, 0, 0},
		"returned after a declared loss":    {0, 0, 1},
		"returned before a declared loss":   {0, 1, 0},
		"part that the position lacks, too": {1, 1, 1},
	} {
		p := &planner{
			plan: new(plan), importSources: map[uint32]bool{}, importParts: map[uint32][]plannedPart{}, lastRecoveryCounts: map[uint32]uint32{},
			newestPosition: &history.Position{RecoveryCount: 1, ImportCount: 1, AbsentImportCount: test.absentImportCount},
		}
		part := &protocol.Volume{Id: 10, Epoch: 1, Import: &protocol.ImportState{Source: 1}, Replicas: []*protocol.VolumeMember{{Id: 1}}}
		p.addPart(&mergedVolume{Volume: part}, []*protocol.Evidence{{Volume: part, RecoveryCount: test.recoveryCount}})
		assert.Equal(t, test.expected, p.countAbsentImports(), name)
	}
}

func TestPartFromAnEarlierLogCountsOnlyIfThePositionHasItsVolume(t *testing.T) {
	for name, test := range map[string]struct {
		foundSources            []uint32
		droppedSource, expected uint32
	}{
		"same volume":                    {[]uint32{1}, 9, 0},
		"other volume":                   {[]uint32{2}, 9, 1},
		"successor of a dropped part":    {[]uint32{1, 2}, 1, 0},
		"dropped part without successor": {[]uint32{2}, 1, 1},
	} {
		p := &planner{
			plan: new(plan), importSources: map[uint32]bool{}, importParts: map[uint32][]plannedPart{}, lastRecoveryCounts: map[uint32]uint32{}, droppedSources: map[uint32]bool{},
			newestPosition: &history.Position{RecoveryCount: 1, ImportCount: 1, ImportDigest: metadata.HashImportSource(1)},
		}
		dropped := &protocol.Volume{Id: 10, Import: &protocol.ImportState{Source: test.droppedSource}}
		p.addPart(&mergedVolume{Volume: &protocol.Volume{Id: 10}}, []*protocol.Evidence{{Volume: dropped, RecoveryCount: 1}})
		for _, source := range test.foundSources {
			part := &protocol.Volume{Id: 10 + source, Import: &protocol.ImportState{Source: source}, Replicas: []*protocol.VolumeMember{{Id: 1}}}
			p.addPart(&mergedVolume{Volume: part}, []*protocol.Evidence{{Volume: part}})
		}
		assert.Equal(t, test.expected, p.countAbsentImports(), name)
	}
}

func TestLostPartDoesNotMakeAPresentOneAbsent(t *testing.T) {
	p := &planner{
		importSources:  map[uint32]bool{1: false, 2: false},
		newestPosition: &history.Position{RecoveryCount: 2, ImportCount: 1, ImportDigest: metadata.HashImportSource(1)},
	}
	knownbug.ExpectFailure(t, "After a declared loss, a complete rebuild can keep forwarded volumes at 503", func(t require.TestingT) {
		require.Zero(t, p.countAbsentImports())
	})
}

// The last rebuild lacked both volumes, and its position preceded the part of volume 2.
func TestUncountedPartDoesNotOffsetAnAbsentOne(t *testing.T) {
	p := &planner{
		importSources:  map[uint32]bool{2: false},
		newestPosition: &history.Position{RecoveryCount: 1, ImportCount: 1, AbsentImportCount: 1, ImportDigest: metadata.HashImportSource(1)},
	}
	knownbug.ExpectFailure(t, "A rebuild may not notice an absent part of an import", func(t require.TestingT) { require.Positive(t, p.countAbsentImports()) })
}

func TestPositionRemembersEveryAbsentServer(t *testing.T) {
	var absent []*history.UnseenDisks
	for disk := range uint64(maxUnseenServerCount + 2) {
		absent = append(absent, &history.UnseenDisks{Ids: []uint64{disk}})
	}
	returned := &serverSet{present: map[uint64]presentDisk{}}
	for disk := range uint64(maxUnseenServerCount) {
		returned.present[disk] = presentDisk{server: new(source)}
	}
	require.Len(t, returned.selectAbsentQuorum(absent), 2)
	knownbug.ExpectFailure(t, "A rebuild may not notice an absent part of an import", func(t require.TestingT) {
		require.Len(t, returned.selectAbsentQuorum(truncateUnseenDisks(absent)), 2)
	})
}
