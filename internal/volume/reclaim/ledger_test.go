package reclaim

import (
	"bytes"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

const testDeadline = 30 * 24 * time.Hour

func newGarbage(firstSegment, lastSegment uint32) finding {
	return finding{name: "7-1", content: &protocol.DeletedContent{Volume: 7, Replica: 1, FirstSegment: firstSegment, LastSegment: lastSegment}}
}

func (l *ledger) recordAndReport(startTime int64, findings ...finding) *protocol.ReclaimReport {
	l.recordInspection(startTime, findings)
	return l.newReport(findings, startTime, testDeadline)
}

func TestTimeAdvancesOnlyWithEvidence(t *testing.T) {
	clean, blocked := finding{name: "7-1"}, newGarbage(1, 1)
	blocked.content.Obstacle = "a download is running"
	unlisted := finding{name: "shards", content: &protocol.DeletedContent{Obstacle: "not listed"}}
	l := new(ledger)
	for index, step := range []struct {
		description  string
		findings     []finding
		expectedTime int64
	}{
		{"an empty disk", nil, 1},
		{"a new replica has garbage", []finding{newGarbage(0, 0)}, 1},
		{"more deletes", []finding{newGarbage(0, 0)}, 1},
		{"a compaction runs", []finding{newGarbage(0, 1)}, 1},
		{"it has ended, and has copied files that were deleted meanwhile", []finding{newGarbage(1, 1)}, 3},
		{"a delete is not applied", []finding{blocked}, 3},
		{"the next compaction covers only the applied deletes", []finding{newGarbage(2, 2)}, 5},
		{"a failed listing omits the replica", []finding{unlisted}, 5},
		{"it is listed again", []finding{newGarbage(2, 2)}, 5},
		{"no garbage", []finding{clean}, 10},
		{"another listing fails", []finding{clean, unlisted}, 10},
		{"the replica is erased", nil, 12},
	} {
		require.Equal(t, step.expectedTime, l.recordAndReport(int64(index+1), step.findings...).ErasedBeforeUnixMilli, step.description)
	}
}

func TestCopiedItemsKeepTheTimeOfTheirSource(t *testing.T) {
	l := new(ledger)
	l.recordAndReport(10)
	l.beginInspection()
	l.admitItem("shard", 5)
	require.EqualValues(t, 5, l.recordAndReport(20).ErasedBeforeUnixMilli, "the inspection has listed the items before the shard's write began")
	l.beginInspection()
	require.EqualValues(t, 30, l.recordAndReport(30).ErasedBeforeUnixMilli, "the write has failed")

	l.recordAndReport(40, newGarbage(0, 0))
	quarantined := finding{name: "copy", isLocalCopy: true, content: &protocol.DeletedContent{Volume: 7, Obstacle: "it is not erased yet"}}
	require.EqualValues(t, 30, l.recordAndReport(50, quarantined).ErasedBeforeUnixMilli, "the erased replica has left a copy")
}

func TestShardThatArrivesDuringALongInspectionKeepsItsTime(t *testing.T) {
	startTime, minute := 2*testDeadline.Milliseconds(), time.Minute.Milliseconds()
	l := new(ledger)
	l.recordAndReport(1)
	l.beginInspection()
	l.admitItem("7-1", startTime+minute)
	require.Equal(t, startTime, l.recordAndReport(startTime).GetStartTime())

	l.beginInspection()
	require.Equal(t, startTime+minute, l.recordAndReport(startTime+2*minute, newGarbage(1, 1)).GetStartTime())
	l.admitItem("7-1", startTime+60*minute)
	l.beginInspection()
	require.Zero(t, l.recordAndReport(startTime+3*minute, newGarbage(1, 1)).ErasedBeforeUnixMilli, "the next inspection forgets a time from fast clocks")
}

func TestGarbageFromBeforeTheFirstInspectionHasNoAge(t *testing.T) {
	l := new(ledger)
	l.recordAndReport(5, newGarbage(0, 0))
	report := l.recordAndReport(6, newGarbage(0, 0))
	require.Zero(t, report.ErasedBeforeUnixMilli)
	require.EqualValues(t, 5, report.TrackedSinceUnixMilli)
	require.Len(t, l.recordAndReport(5+testDeadline.Milliseconds()*3/4, newGarbage(0, 0)).Requests, 1)
}

func TestTimesFromFastClocksAreForgotten(t *testing.T) {
	l := new(ledger)
	l.recordAndReport(time.Hour.Milliseconds(), finding{name: "7-1"})
	report := l.recordAndReport(5, newGarbage(0, 0))
	require.Zero(t, report.ErasedBeforeUnixMilli)
	require.EqualValues(t, 5, report.TrackedSinceUnixMilli)
}

func TestRewritesAreSpreadOverThreeQuartersOfTheDeadline(t *testing.T) {
	const volumeCount, dayCount = 9000, 22.5
	l, startTime := new(ledger), time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	l.recordInspection(startTime.UnixMilli(), []finding{{name: "7-1"}})
	for _, days := range []float64{0, 1, 10, 20, dayCount} {
		dueCount := 0
		for volume := range uint32(volumeCount) {
			found := newGarbage(0, 0)
			if found.content.Volume = volume + 1; l.isDue(found, startTime.Add(time.Duration(days*24)*time.Hour).UnixMilli(), testDeadline) {
				dueCount++
			}
		}
		require.InEpsilon(t, 1+volumeCount*days/dayCount, 1+dueCount, 0.1, "after %v days", days)
		require.Equal(t, days == dayCount, dueCount == volumeCount)
	}
}

func TestCorruptLedgerClaimsNothing(t *testing.T) {
	system, directory, written := vfs.OS{}, t.TempDir(), new(ledger)
	written.recordAndReport(1234, finding{name: "7-1"})
	require.NoError(t, writeLedger(system, directory, written))
	loaded, err := readLedger(system, directory)
	require.NoError(t, err)
	require.Equal(t, written, loaded)

	path := filepath.Join(directory, ledgerFileName)
	encoded, err := vfs.ReadFile(system, path)
	require.NoError(t, err)
	require.NoError(t, vfs.WriteFileAtomic(system, path, bytes.ReplaceAll(encoded, []byte("1234"), []byte("9234"))))
	loaded, err = readLedger(system, directory)
	require.Error(t, err)
	require.Equal(t, new(ledger), loaded)
}
