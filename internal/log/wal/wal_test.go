package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

const testDirectory = "/wal"

func newTestDisk(t testing.TB, seed uint64) *vfs.Memory {
	disk := vfs.NewMemory(seed)
	require.NoError(t, disk.MkdirAll(testDirectory))
	return disk
}

func newBatch(records ...string) *Batch {
	batch := &Batch{}
	for _, record := range records {
		batch.Append(func(buffer []byte) []byte { return append(buffer, record...) })
	}
	return batch
}

func openLog(disk vfs.FS) (*Writer, []string, error) {
	records := []string{}
	writer, err := Open(disk, testDirectory, func(_ uint64, record []byte) error {
		records = append(records, string(record))
		return nil
	})
	return writer, records, err
}

// writeTwoSegments returns a disk whose log has the records a to e.
func writeTwoSegments(t testing.TB) *vfs.Memory {
	disk := newTestDisk(t, 1)
	writer, _, err := openLog(disk)
	require.NoError(t, err)
	require.NoError(t, writer.Rotate(newBatch("a"), 1))
	require.NoError(t, writer.Commit(newBatch("b", "c")))
	require.NoError(t, writer.Rotate(newBatch("d"), 1))
	require.NoError(t, writer.Commit(newBatch("e")))
	return disk
}

// runUntilCrash commits random batches until an injected error, and returns the records that were
// acknowledged and those of the batch that failed.
func runUntilCrash(random *rand.Rand, writer *Writer) (acknowledged, interrupted []string) {
	for batchCount := 0; ; batchCount++ {
		records := make([]string, 1+random.IntN(3))
		for i := range records {
			records[i] = string(bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(1500)))
		}
		var err error
		if batchCount == 0 || random.IntN(5) == 0 {
			err = writer.Rotate(newBatch(records...), 1)
		} else {
			err = writer.Commit(newBatch(records...))
		}
		if err != nil {
			return acknowledged, records
		}
		acknowledged = append(acknowledged, records...)
	}
}

func checkCrashes(t *testing.T, seed uint64, skipSyncs bool) error {
	random, disk := rand.New(rand.NewPCG(seed, 0)), newTestDisk(t, seed)
	var durable, interrupted []string
	for range 5 {
		writer, records, err := openLog(disk)
		if err != nil {
			return err
		}
		if !slices.Equal(records, durable) && !slices.Equal(records, slices.Concat(durable, interrupted)) {
			return fmt.Errorf("replayed %d records, expected %d with or without %d", len(records), len(durable), len(interrupted))
		}
		remainingOperations := random.IntN(30)
		disk.SetHook(func(operation vfs.Operation, _ string) error {
			remainingOperations--
			if remainingOperations < 0 {
				return syscall.EIO
			}
			if skipSyncs && operation == vfs.OperationSync {
				return vfs.SkipOperation
			}
			return nil
		})
		durable, interrupted = runUntilCrash(random, writer)
		durable = append(records, durable...)
		disk.SetHook(nil)
		disk.Crash(vfs.CrashMode(random.IntN(3)))
	}
	return nil
}

func TestCrashKeepsAcknowledgedBatches(t *testing.T) {
	for seed := range uint64(1000) {
		require.NoError(t, checkCrashes(t, seed, false), "seed %d", seed)
	}
}

func TestCrashCheckFailsWithoutSync(t *testing.T) {
	require.Error(t, checkCrashes(t, 1, true))
}

func TestBitFlipIsCorruptionOrHarmless(t *testing.T) {
	original := writeTwoSegments(t)
	for segment := uint64(1); segment <= 2; segment++ {
		path := formatSegmentPath(testDirectory, segment)
		content, err := vfs.ReadFile(original, path)
		require.NoError(t, err)
		for offset := range content {
			disk, damaged := original.Clone(), slices.Clone(content)
			damaged[offset] ^= 1 << (offset % 8)
			require.NoError(t, vfs.WriteFileAtomic(disk, path, damaged))
			if _, records, err := openLog(disk); !errors.Is(err, ErrCorrupt) {
				require.NoError(t, err)
				require.Equal(t, []string{"a", "b", "c", "d", "e"}, records, "segment %d, offset %d", segment, offset)
			}
		}
	}
}

func TestMissingOrShortSegmentIsCorruption(t *testing.T) {
	path := formatSegmentPath(testDirectory, 1)
	disk := writeTwoSegments(t)
	file, err := disk.OpenFile(path, 0)
	require.NoError(t, err)
	require.NoError(t, file.Truncate(int64(segmentHeaderSize+newBatch("a").Size())))
	_, _, err = openLog(disk)
	require.ErrorIs(t, err, ErrCorrupt)

	require.NoError(t, disk.Remove(path))
	_, _, err = openLog(disk)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestRotateDropsOldSegments(t *testing.T) {
	disk := writeTwoSegments(t)
	writer, _, err := openLog(disk)
	require.NoError(t, err)
	require.NoError(t, writer.Rotate(newBatch("f"), 2))
	_, records, err := openLog(disk.Clone())
	require.NoError(t, err)
	require.Equal(t, []string{"d", "e", "f"}, records)

	require.NoError(t, RemoveSegments(disk, testDirectory, 2))
	segments, err := listSegments(disk, testDirectory)
	require.NoError(t, err)
	require.Equal(t, []uint64{2, 3}, segments)
}

func TestFailedSyncIsNotRetried(t *testing.T) {
	disk := newTestDisk(t, 1)
	writer, _, err := openLog(disk)
	require.NoError(t, err)
	require.NoError(t, writer.Rotate(newBatch("a"), 1))
	syncCount := 0
	disk.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationSync {
			syncCount++
			if syncCount == 1 {
				return syscall.EIO
			}
		}
		return nil
	})
	require.ErrorIs(t, writer.Commit(newBatch("b")), syscall.EIO)
	require.ErrorIs(t, writer.Commit(newBatch("c")), syscall.EIO)
	require.ErrorIs(t, writer.Rotate(newBatch("d"), 1), syscall.EIO)
	require.Equal(t, 1, syncCount)
}

func TestNewerFormatIsRefusedAndNotCorruption(t *testing.T) {
	header := segmentHeader{1, 1, 0}.encode()
	byteOrder.PutUint32(header[8:], formatVersion+1)
	byteOrder.PutUint32(header[36:], computeChecksum(header[:36]))
	_, err := decodeSegmentHeader(header, 1)
	require.ErrorContains(t, err, "format version 2")
	require.NotErrorIs(t, err, ErrCorrupt)
}

// FuzzOpen replays a segment with an arbitrary tail, after a valid frame with an arbitrary payload.
func FuzzOpen(f *testing.F) {
	content, err := vfs.ReadFile(writeTwoSegments(f), formatSegmentPath(testDirectory, 1))
	require.NoError(f, err)
	f.Add([]byte{}, content)
	f.Add(newBatch("a", "bc").frame[frameHeaderSize:], []byte{1, 2, 3})
	f.Fuzz(func(t *testing.T, payload, tail []byte) {
		content := tail
		if len(payload) > 0 {
			frame := append(make([]byte, frameHeaderSize), payload...)
			encodeFrameHeader(frame, 1, segmentHeaderSize)
			content = slices.Concat(segmentHeader{1, 1, 0}.encode(), frame, tail)
		}
		disk := newTestDisk(t, 1)
		require.NoError(t, vfs.WriteFileAtomic(disk, formatSegmentPath(testDirectory, 1), content))
		writer, records, err := openLog(disk)
		if err != nil {
			return
		}
		require.NoError(t, writer.Rotate(newBatch("next"), 1))
		_, reopenedRecords, err := openLog(disk)
		require.NoError(t, err)
		require.Equal(t, append(records, "next"), reopenedRecords)
	})
}

func BenchmarkCommit(b *testing.B) {
	writer, err := Open(vfs.OS{}, b.TempDir(), nil)
	require.NoError(b, err)
	defer writer.Close()
	batch := newBatch(string(make([]byte, 1024)))
	require.NoError(b, writer.Rotate(batch, 1))
	for b.Loop() {
		require.NoError(b, writer.Commit(batch))
	}
}

func TestLogOpensWithoutSpaceForItsSyncMark(t *testing.T) {
	disk, writeCount := writeTwoSegments(t), 0
	disk.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationWrite {
			if writeCount++; writeCount > 1 { // The first overwrites the last frame.
				return syscall.ENOSPC
			}
		}
		return nil
	})
	_, records, err := openLog(disk)
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b", "c", "d", "e"}, records)
	require.Equal(t, 2, writeCount)
}
