package storage

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// deleteFraction deletes a random fraction of files, from the replica and the map.
func deleteFraction(t *testing.T, r *ReplicaStore, files map[uint32][]byte, fraction float64) []uint32 {
	t.Helper()
	var keys []uint32
	for _, key := range rand.New(rand.NewPCG(1, 1)).Perm(len(files))[:int(fraction*float64(len(files)))] {
		keys = append(keys, uint32(key))
		delete(files, uint32(key))
	}
	require.NoError(t, r.Delete(keys))
	return keys
}

func fillDisk(t *testing.T, r *ReplicaStore, size int) map[uint32][]byte {
	t.Helper()
	files := map[uint32][]byte{}
	for key := uint32(0); ; key++ {
		content := makeContent(key, size)
		if _, err := storeFile(r, Upload{Key: key}, content); err != nil {
			require.ErrorIs(t, err, ErrNoSpace)
			return files
		}
		files[key] = content
	}
}

func getUsedBytes(memory *vfs.Memory) int64 {
	space, _ := memory.GetSpace("/")
	return space.TotalBytes - space.AvailableBytes
}

func TestCompactionFreesDeletedFiles(t *testing.T) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	files := map[uint32][]byte{}
	for key := range uint32(1000) {
		files[key] = mustStore(t, r, key, 2000)
	}
	deleted := deleteFraction(t, r, files, 0.8)
	before := r.GetStats()
	throttledBytes := 0
	require.NoError(t, r.Compact(t.Context(), func(_ context.Context, byteCount int) error {
		throttledBytes += byteCount
		return nil
	}))
	require.GreaterOrEqual(t, throttledBytes, 200*2000)
	require.Equal(t, Stats{SizeBytes: before.SizeBytes - before.GarbageBytes, FileCount: 200}, getLogStats(r))

	require.NoError(t, r.Disk().Close())
	require.Less(t, getUsedBytes(memory), int64(200*2000*1.1))
	require.NoError(t, memory.Remove(testIndexPath))
	r = openReplica(t, memory)
	requireFiles(t, r, files)
	for _, key := range deleted {
		requireReadError(t, r, key, ErrDeleted)
	}
}

func TestCompactionOnAFullDisk(t *testing.T) {
	for _, size := range []int{1000, 50_000, 3 * chunkRecordSize / 2} {
		for _, limit := range []string{"file system", "option"} {
			t.Run(fmt.Sprint(size, " bytes, limited by ", limit), func(t *testing.T) {
				capacity := int64(max(2<<20, 10*size))
				memory := vfs.NewMemory(1)
				options := makeOptions(memory)
				if limit == "option" {
					options.CapacityBytes = capacity
				} else {
					memory.SetCapacity(capacity)
				}
				r := openReplicaWith(t, options)
				files := fillDisk(t, r, size)
				deleted := deleteFraction(t, r, files, 0.3)
				require.NoError(t, r.Compact(t.Context(), func(context.Context, int) error {
					require.LessOrEqual(t, getUsedBytes(memory), capacity)
					return nil
				}))
				require.Zero(t, r.GetStats().GarbageBytes)
				for i := range uint32(len(deleted) * 9 / 10) {
					files[10_000+i] = mustStore(t, r, 10_000+i, size*8/10)
				}
				requireFiles(t, r, files)
			})
		}
	}
}

func TestCompactionResumesAfterAnotherProgramFillsTheDisk(t *testing.T) {
	memory := vfs.NewMemory(1)
	memory.SetCapacity(8 << 20)
	r := openReplica(t, memory)
	files := fillDisk(t, r, 20_000)
	deleteFraction(t, r, files, 0.3)
	unrelated, err := memory.OpenFile("/unrelated", os.O_CREATE)
	require.NoError(t, err)
	require.ErrorIs(t, r.Compact(t.Context(), func(context.Context, int) error {
		space, _ := memory.GetSpace("/")
		return unrelated.Allocate(0, space.AvailableBytes)
	}), ErrNoSpace)

	require.NoError(t, r.Disk().Err())
	requireFiles(t, r, files)
	for key := range files {
		require.NoError(t, r.Delete([]uint32{key}))
		requireReadError(t, r, key, ErrDeleted)
		delete(files, key)
		break
	}
	requireFiles(t, openReplica(t, crashClone(memory, vfs.DropUnsynced)), files)

	require.NoError(t, memory.Remove("/unrelated"))
	require.NoError(t, r.Compact(t.Context(), nil))
	require.Zero(t, r.GetStats().GarbageBytes)
	requireFiles(t, r, files)
}

func TestCompactionDoesNotUndoConcurrentChanges(t *testing.T) {
	r := openReplica(t, vfs.NewMemory(1))
	mustStore(t, r, 1, 100)
	mustStore(t, r, 2, 100)
	large := mustStore(t, r, 3, 2*chunkRecordSize)
	reader, err := r.Open(3)
	require.NoError(t, err)
	defer reader.Close()
	// The throttle runs after the small files were read, and before they are committed.
	require.NoError(t, r.Compact(t.Context(), func(context.Context, int) error {
		_, err := r.Append(Upload{Key: 1, Mode: Replace}, []byte("winner"))
		return errors.Join(err, r.Delete([]uint32{2}))
	}))
	require.NoError(t, checkFile(r, 1, []byte("winner")))
	requireReadError(t, r, 2, ErrDeleted)
	content, err := reader.Next(100, 100)
	require.NoError(t, err)
	require.Equal(t, large[100:200], content)

	_, err = r.Append(Upload{Key: 3, Mode: Replace}, []byte("other"))
	require.NoError(t, err)
	require.NoError(t, r.Compact(t.Context(), nil))
	_, err = reader.Next(200, 100)
	require.ErrorIs(t, err, ErrConflict, "a reader must not mix two contents")
}

func TestConcurrentUseDuringCompactions(t *testing.T) {
	options := makeOptions(vfs.OS{})
	options.Directory, options.MaxOpenFiles = t.TempDir(), 2
	r := openReplicaWith(t, options)
	const workerCount, filesPerWorker = 6, 100
	getSize := func(key uint32) int {
		if key%25 == 0 {
			return 2*chunkRecordSize + int(key)
		}
		return int(key * 37 % 9000)
	}
	var workers, background errgroup.Group
	var finished atomic.Bool
	for worker := range uint32(workerCount) {
		workers.Go(func() error {
			for i := range uint32(filesPerWorker) {
				key := worker*filesPerWorker + i
				if _, err := storeFile(r, Upload{Key: key}, makeContent(key, getSize(key))); err != nil {
					return err
				}
				if key%2 == 1 {
					r.StartDelete([]uint32{key})
				}
				earlier := (worker*filesPerWorker + rand.N(i+1)) &^ 1
				if err := checkFile(r, earlier, makeContent(earlier, getSize(earlier))); err != nil {
					return err
				}
			}
			return nil
		})
	}
	for _, action := range []func() error{r.checkpoint, func() error { return r.Compact(t.Context(), nil) }} {
		background.Go(func() (err error) {
			for err == nil && !finished.Load() {
				err = action()
			}
			return err
		})
	}
	err := workers.Wait()
	finished.Store(true)
	require.NoError(t, errors.Join(err, background.Wait(), r.Disk().Close()))
	r = openReplicaWith(t, options)
	require.Equal(t, workerCount*filesPerWorker/2, r.GetStats().FileCount)
	for key := uint32(0); key < workerCount*filesPerWorker; key += 2 {
		require.NoError(t, checkFile(r, key, makeContent(key, getSize(key))))
	}
}

func TestCompactionSyncsOnceAndFreesItsOldSegmentGradually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMemory(1)
		r := openReplica(t, memory)
		fillReplica(t, r, 0, 50, 200_000)
		require.NoError(t, r.checkpoint())
		var syncCount, truncationCount atomic.Int64
		memory.SetHook(func(operation vfs.Operation, name string) error {
			if operation == vfs.OperationSync && strings.HasSuffix(name, segmentSuffix) {
				syncCount.Add(1)
			} else if operation == vfs.OperationTruncate && name == testSegmentPath {
				truncationCount.Add(1)
			}
			return nil
		})
		require.NoError(t, r.Compact(t.Context(), nil))
		require.EqualValues(t, 1, syncCount.Load())
		time.Sleep(disposalStepDelay / 2)
		require.EqualValues(t, 1, truncationCount.Load())
		time.Sleep(time.Second)
		require.EqualValues(t, 10, truncationCount.Load())
		synctest.Wait()
		require.Empty(t, r.disk.disposer.files)
	})
}

func TestCompactionKeepsAHardLinkIntact(t *testing.T) {
	options := makeOptions(vfs.OS{})
	options.Directory = t.TempDir()
	r := openReplicaWith(t, options)
	fillReplica(t, r, 0, 10, 200_000)
	backupPath := filepath.Join(options.Directory, "backup")
	require.NoError(t, os.Link(r.segments[0].records.path, backupPath))
	expectedSize := getLogStats(r).SizeBytes
	require.NoError(t, r.Compact(t.Context(), nil))
	r.disk.disposer.running.Wait()
	backup, err := os.Stat(backupPath)
	require.NoError(t, err)
	require.Equal(t, expectedSize, backup.Size())
}

// The repair that the hint starts compares ListKeys with the metadata. If that
// still had the key, the repair would fetch nothing and the hint would be spent.
func TestLossHintFollowsTheRemovalOfTheKey(t *testing.T) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	flipByte(t, memory, testSegmentPath, mustStore(t, r, 1, 100), -10)
	mustStore(t, r, 2, 100)
	require.NoError(t, r.checkpoint())
	// The batch that drops key 1 writes the record of key 2 after staging both, and before publishing them.
	var hasPassedWrite, hasEarlyHint atomic.Bool
	memory.SetHook(func(operation vfs.Operation, name string) error {
		if operation == vfs.OperationWrite && strings.HasSuffix(name, segmentSuffix) && !hasPassedWrite.Swap(true) {
			e, err := r.findEntry(1)
			if err != nil || e.state != stateStored {
				t.Errorf("key 1 has entry %v and error %v during the write, expected a stored file", e, err)
			}
			hasEarlyHint.Store(r.TakeLossHint())
		}
		return nil
	})
	require.NoError(t, r.Compact(t.Context(), nil))
	require.True(t, hasPassedWrite.Load())
	require.False(t, hasEarlyHint.Load(), "the hint was set while key 1 was still stored")
	require.True(t, r.TakeLossHint())
	stored, _, err := r.ListKeys()
	require.NoError(t, err)
	require.Equal(t, []uint32{2}, slices.Collect(stored.Keys()))
}
