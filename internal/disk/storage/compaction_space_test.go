package storage

import (
	"context"
	"errors"
	"math"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func getAvailableBytes(memory *vfs.Memory) int64 {
	space, _ := memory.GetSpace("/")
	return space.AvailableBytes
}

func TestInterruptedCompactionsCopyEachFileOnce(t *testing.T) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	files := storeFiles(t, r, 40, 200_000)
	deleteFraction(t, r, files, 0.5)
	maxUsedBytes := getUsedBytes(memory) + 21*200_000
	for err, attemptCount := context.Canceled, 0; err != nil; attemptCount++ {
		require.ErrorIs(t, err, context.Canceled)
		require.Less(t, attemptCount, 10)
		memory = crashClone(memory, vfs.KeepUnsynced)
		r = openReplica(t, memory)
		stepCount := 0
		err = r.Compact(t.Context(), func(context.Context, int) error {
			if stepCount++; stepCount > 3 {
				return context.Canceled
			}
			return nil
		})
		require.LessOrEqual(t, getUsedBytes(memory), maxUsedBytes)
	}
	requireFiles(t, r, files)
}

func TestCompactionReportsAnUnreadableFileAndTakesNoSpace(t *testing.T) {
	system := newBadRangeFS(vfs.NewMemory(1), nil)
	r := openReplica(t, system)
	files := map[uint32][]byte{1: mustStore(t, r, 1, 3*ExtentSize), 2: mustStore(t, r, 2, 100)}
	mustStore(t, r, 3, ExtentSize)
	require.NoError(t, r.Delete([]uint32{3}))
	initialBytes := getUsedBytes(system.Memory)
	system.fault.Store(&badRange{testChunksPath, 5 * ExtentSize / 2, 5*ExtentSize/2 + 1})
	for range 3 {
		unreadable, found := errors.AsType[*UnreadableFilesError](r.Compact(t.Context(), nil))
		require.Less(t, getUsedBytes(system.Memory), initialBytes)
		require.True(t, found)
		require.Equal(t, []uint32{1}, unreadable.Keys)
	}
	_, err := storeFile(r, Upload{Key: 1, Mode: Replace}, files[1])
	require.NoError(t, err)
	require.NoError(t, r.Compact(t.Context(), nil))
	requireFiles(t, r, files)
}

func TestCompactionFreesSpaceIfNoFileCanBeCreated(t *testing.T) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	files := storeFiles(t, r, 40, 100_000)
	deleteFraction(t, r, files, 0.5)
	require.NoError(t, r.checkpoint())
	memory.SetCapacity(getUsedBytes(memory))
	memory.SetHook(func(operation vfs.Operation, name string) error {
		if operation == vfs.OperationOpen && strings.HasSuffix(name, ".2.data") && getAvailableBytes(memory) == 0 {
			return syscall.ENOSPC
		}
		return nil
	})
	require.ErrorIs(t, r.Compact(t.Context(), nil), ErrNoSpace)
	require.NoError(t, r.Compact(t.Context(), nil))
	requireFiles(t, openReplica(t, crashClone(memory, vfs.DropUnsynced)), files)
}

func TestCompactionLeavesSpaceAfterOthersHaveFilledTheDisk(t *testing.T) {
	const headroom = 2 << 20
	memory := vfs.NewMemory(1)
	memory.SetCapacity(64 << 20)
	r := openReplica(t, memory)
	files := storeFiles(t, r, 100, 100_000)
	deleteFraction(t, r, files, 0.3)
	filler, err := memory.OpenFile("/filler", os.O_CREATE)
	require.NoError(t, err)
	fillerBytes, minAvailableBytes := getAvailableBytes(memory)-headroom, int64(math.MaxInt64)
	require.NoError(t, r.Compact(t.Context(), func(context.Context, int) error {
		minAvailableBytes = min(minAvailableBytes, getAvailableBytes(memory))
		return filler.Allocate(0, fillerBytes)
	}))
	require.Greater(t, minAvailableBytes, int64(headroom/2))
	requireFiles(t, r, files)
}

func TestCompactionDoesNotFailAnUploadThatFits(t *testing.T) {
	options := makeOptions(vfs.NewMemory(1))
	options.CapacityBytes = 7 * ExtentSize
	r := openReplicaWith(t, options)
	mustStore(t, r, 1, 2*ExtentSize)
	files := map[uint32][]byte{2: mustStore(t, r, 2, 10_000), 3: makeContent(3, 5*ExtentSize)}
	w := r.NewWriter()
	defer w.Close()
	_, err := w.Write(files[3][:3*ExtentSize])
	require.NoError(t, err)
	require.NoError(t, r.Delete([]uint32{1}))
	require.ErrorIs(t, r.Compact(t.Context(), nil), ErrNoSpace)
	_, err = w.Write(files[3][3*ExtentSize:])
	require.NoError(t, err)
	_, err = w.Commit(Upload{Key: 3})
	require.NoError(t, err)
	requireFiles(t, r, files)
}

func TestLostSegmentOfAnUnfinishedCompactionPutsItsKeysAtRisk(t *testing.T) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	storeFiles(t, r, 2, 1000)
	require.Error(t, r.Compact(t.Context(), func(context.Context, int) error { return context.Canceled }))
	mustStore(t, r, 2, 1000)
	require.NoError(t, r.Disk().Close())
	requireKeysAtRisk := func(expected ...uint32) {
		keys, err := openReplica(t, memory.Clone()).ListKeysAtRisk()
		require.NoError(t, err)
		require.Equal(t, expected, slices.Collect(keys.Keys()))
	}
	requireKeysAtRisk()
	editFile(t, memory, testSegmentPath, func(log []byte) []byte { return log[:1500] })
	requireKeysAtRisk(1)
	require.NoError(t, memory.Remove(testSegmentPath))
	requireKeysAtRisk(0, 1)
}
