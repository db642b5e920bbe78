package journal

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

const (
	testDirectory    = "/journal"
	testSegmentBytes = 4000
)

func newRecord(sequence uint64) Record {
	return Record{sequence, bytes.Repeat([]byte{byte(sequence)}, int(sequence*131%900))}
}

func createJournal(t *testing.T) (*Journal, *vfs.Memory) {
	disk := vfs.NewMemory(1)
	require.NoError(t, Create(disk, testDirectory, 1))
	j, err := Open(disk, testDirectory, testSegmentBytes)
	require.NoError(t, err)
	return j, disk
}

func appendSynced(t *testing.T, j *Journal, count int) {
	for range count {
		_, last := j.GetRange()
		require.NoError(t, j.Append(newRecord(last+1)))
		require.NoError(t, j.Sync())
	}
}

func requireRecords(t *testing.T, j *Journal, cursor *Cursor, sequence uint64, maxBytes int64) {
	for {
		records, err := j.Read(cursor, sequence, maxBytes)
		require.NoError(t, err)
		if len(records) == 0 {
			break
		}
		for _, record := range records {
			require.Equal(t, newRecord(sequence), record)
			sequence++
		}
	}
	_, last := j.GetRange()
	require.Equal(t, last+1, sequence)
}

func TestReadStartsAtAnySequence(t *testing.T) {
	j, _ := createJournal(t)
	appendSynced(t, j, 40)
	var cursor Cursor
	for _, maxBytes := range []int64{0, 500, 1 << 20} {
		for sequence := range uint64(41) {
			requireRecords(t, j, &cursor, sequence+1, maxBytes)
		}
	}
}

func TestAppendIgnoresRepetitionsAndRefusesGaps(t *testing.T) {
	j, _ := createJournal(t)
	appendSynced(t, j, 2)
	require.NoError(t, j.Append(Record{Sequence: 2}))
	require.ErrorContains(t, j.Append(newRecord(4)), "expected at most 3")
	require.ErrorContains(t, j.Append(Record{3, make([]byte, MaxCommandSize+1)}), "bytes")
	appendSynced(t, j, 1)
	requireRecords(t, j, new(Cursor), 1, 100)
}

func TestCrashAtEachOperationKeepsSyncedCommands(t *testing.T) {
	j, disk := createJournal(t)
	var syncedSequence, flushedSequence uint64
	disk.SetHook(func(operation vfs.Operation, _ string) error {
		for _, mode := range []vfs.CrashMode{vfs.DropUnsynced, vfs.TearUnsynced, vfs.TearUnsynced, vfs.KeepUnsynced} {
			crashed, expectedSequence := disk.Clone(), syncedSequence
			for _, mode := range []vfs.CrashMode{mode, vfs.DropUnsynced} {
				crashed.Crash(mode)
				reopened, err := Open(crashed, testDirectory, testSegmentBytes)
				require.NoError(t, err)
				first, last := reopened.GetRange()
				require.LessOrEqual(t, first, flushedSequence+1, "before %s", operation)
				require.GreaterOrEqual(t, last, expectedSequence, "before %s", operation)
				appendSynced(t, reopened, 1)
				requireRecords(t, reopened, new(Cursor), first, 1000)
				expectedSequence = last + 1
			}
		}
		return nil
	})
	for sequence := uint64(1); sequence <= 60; sequence++ {
		require.NoError(t, j.Append(newRecord(sequence)))
		require.NoError(t, j.Flush())
		if sequence%3 == 0 {
			require.NoError(t, j.Sync())
			syncedSequence = sequence
		}
		if sequence%30 == 0 {
			flushedSequence = sequence - 7
			require.NoError(t, j.Trim(flushedSequence, 0))
		}
	}
	_, err := j.Read(new(Cursor), 30, 1)
	require.ErrorIs(t, err, ErrTrimmed)
}

func TestTrimKeepsRetentionBytes(t *testing.T) {
	j, _ := createJournal(t)
	appendSynced(t, j, 100)
	require.NoError(t, j.Trim(100, 10_000))
	var kept []byte
	for sequence, last := j.GetRange(); sequence <= last; sequence++ {
		kept = newRecord(sequence).AppendTo(kept)
	}
	require.GreaterOrEqual(t, len(kept), 10_000)
	require.Less(t, len(kept), 10_000+testSegmentBytes+1000)
}

func TestReadReportsEachDamagedByte(t *testing.T) {
	j, disk := createJournal(t)
	appendSynced(t, j, 20)
	file, err := disk.OpenFile(formatSegmentPath(testDirectory, 1), 0)
	require.NoError(t, err)
	for offset, original := range newRecord(2).AppendTo(newRecord(1).AppendTo(nil)) {
		require.NoError(t, file.WriteVectorAt([][]byte{{original ^ 4}}, int64(offset)))
		_, err = j.Read(new(Cursor), 2, 100)
		require.ErrorIs(t, err, ErrCorrupt, "offset %d", offset)
		require.NoError(t, file.WriteVectorAt([][]byte{{original}}, int64(offset)))
	}
}

func TestFailedSyncIsPermanent(t *testing.T) {
	j, disk := createJournal(t)
	disk.SetHook(func(vfs.Operation, string) error { return syscall.EIO })
	require.ErrorIs(t, j.Sync(), syscall.EIO)
	disk.SetHook(nil)
	require.ErrorIs(t, j.Sync(), syscall.EIO)
}

func FuzzSegment(f *testing.F) {
	f.Add(Record{2, []byte("b")}.AppendTo(Record{1, []byte("a")}.AppendTo(nil)), uint8(20))
	f.Fuzz(func(t *testing.T, content []byte, maxBytes uint8) {
		disk := vfs.NewMemory(1)
		require.NoError(t, Create(disk, testDirectory, 1<<30))
		require.NoError(t, vfs.WriteFileAtomic(disk, formatSegmentPath(testDirectory, 1), content))
		j, err := Open(disk, testDirectory, testSegmentBytes)
		require.NoError(t, err)
		var encoded []byte
		for sequence, cursor := uint64(1), new(Cursor); err == nil; {
			var records []Record
			records, err = j.Read(cursor, sequence, int64(maxBytes))
			for _, record := range records {
				encoded = record.AppendTo(encoded)
				sequence++
			}
		}
		require.ErrorIs(t, err, ErrCorrupt)
		_, validSize := DecodeRecords(content, 1)
		require.Equal(t, string(content[:validSize]), string(encoded))
	})
}
