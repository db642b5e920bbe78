package snapshot

import (
	"bufio"
	"bytes"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func newTestStore(t testing.TB, seed uint64) (Store, *vfs.Memory) {
	disk := vfs.NewMemory(seed)
	require.NoError(t, disk.MkdirAll("/snapshot"))
	return Store{FS: disk, Directory: "/snapshot"}, disk
}

func readRecords(store Store) (Manifest, map[uint64]string, error) {
	records := map[uint64]string{}
	manifest, err := store.ReadManifest()
	if err == nil {
		err = store.Restore(manifest, func(key uint64, value []byte) error {
			records[key] = string(value)
			return nil
		})
	}
	return manifest, records, err
}

// appendRandomChanges changes some records, and stores the result as the next snapshot. It
// does that between the writing of a merge and its commit.
func appendRandomChanges(random *rand.Rand, store Store, base Manifest, records map[uint64]string) (Manifest, error) {
	merge := PlanMerge(base)
	if merge != nil {
		if err := store.WriteMerge(merge); err != nil {
			return Manifest{}, err
		}
	}
	manifest, err := store.Append(base, base.Index+1, func(writer *Writer) (err error) {
		for _, position := range random.Perm(40)[:random.IntN(8)] {
			if key := uint64(position); random.IntN(4) == 0 {
				delete(records, key)
				err = writer.Delete(key)
			} else {
				records[key] = strings.Repeat(string(rune('a'+random.IntN(26))), random.IntN(300))
				err = writer.Put(key, []byte(records[key]))
			}
		}
		return err
	})
	if err == nil && merge != nil {
		manifest, err = store.CommitMerge(manifest, merge)
	}
	if err == nil {
		err = store.RemoveUnusedLayers(manifest.Layers)
	}
	return manifest, err
}

func TestCrashLeavesOldOrNewSnapshot(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		store, disk := newTestStore(t, seed)
		manifest, records := Manifest{}, map[uint64]string{}
		for range 30 {
			remainingOperations := random.IntN(60)
			disk.SetHook(func(vfs.Operation, string) error {
				remainingOperations--
				if remainingOperations < 0 {
					return syscall.EIO
				}
				return nil
			})
			changed := maps.Clone(records)
			_, appendErr := appendRandomChanges(random, store, manifest, changed)
			disk.SetHook(nil)
			disk.Crash(vfs.CrashMode(random.IntN(2)))
			restoredManifest, restored, err := readRecords(store)
			require.NoError(t, err, "seed %d", seed)
			if appendErr == nil || restoredManifest.Index > manifest.Index {
				records = changed
			}
			require.Equal(t, records, restored, "seed %d", seed)
			manifest = restoredManifest
		}
	}
}

func TestMergeBoundsLayers(t *testing.T) {
	store, disk := newTestStore(t, 1)
	random, manifest, records := rand.New(rand.NewPCG(1, 0)), Manifest{}, map[uint64]string{}
	for range 500 {
		var err error
		manifest, err = appendRandomChanges(random, store, manifest, records)
		require.NoError(t, err)
		names, err := disk.ReadDir(store.Directory)
		require.NoError(t, err)
		require.LessOrEqual(t, len(names), 10)
	}
}

func appendLargeLayer(t *testing.T, store Store, base Manifest, fill byte) Manifest {
	manifest, err := store.Append(base, base.Index+1, func(writer *Writer) (err error) {
		for key := uint64(0); key < 100 && err == nil; key++ {
			err = writer.Put(key, bytes.Repeat([]byte{fill}, 100<<10))
		}
		return err
	})
	require.NoError(t, err)
	return manifest
}

func TestLongOperationsArePaced(t *testing.T) {
	store, _ := newTestStore(t, 1)
	stepCount := 0
	store.Pace = func() error {
		stepCount++
		return nil
	}
	manifest := appendLargeLayer(t, store, appendLargeLayer(t, store, Manifest{}, 1), 2)
	require.Equal(t, 2*9, stepCount, "each layer has 9.8 MiB")

	stepCount = 0
	merge := PlanMerge(manifest)
	require.NoError(t, store.WriteMerge(merge))
	require.Equal(t, 3*9, stepCount, "hidden records count too")

	stepCount = 0
	require.NoError(t, store.RemoveUnusedLayers(manifest.Layers[1:]))
	require.Equal(t, 2, stepCount)

	store.Pace = func() error { return syscall.ECANCELED }
	require.ErrorIs(t, store.WriteMerge(merge), syscall.ECANCELED)
}

func TestRemovalLeavesHardLinkIntact(t *testing.T) {
	store := Store{FS: vfs.OS{}, Directory: t.TempDir()}
	layer := appendLargeLayer(t, store, Manifest{}, 1).Layers[0]
	backupPath := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.Link(store.formatLayerPath(layer), backupPath))
	require.NoError(t, store.RemoveUnusedLayers(nil))
	backup, err := os.Stat(backupPath)
	require.NoError(t, err)
	require.Equal(t, layer.Size, backup.Size())
}

func TestMergeOfReplacedLayersIsRefused(t *testing.T) {
	store, _ := newTestStore(t, 1)
	manifest := appendLargeLayer(t, store, appendLargeLayer(t, store, Manifest{}, 1), 2)
	merge := PlanMerge(manifest)
	require.NoError(t, store.WriteMerge(merge))
	require.False(t, merge.IsLagging(manifest))
	require.True(t, merge.IsLagging(appendLargeLayer(t, store, appendLargeLayer(t, store, manifest, 3), 4)))
	_, err := store.CommitMerge(appendLargeLayer(t, store, Manifest{}, 5), merge)
	require.ErrorContains(t, err, "merge was planned for the layers")
}

func writeTestSnapshot(t testing.TB) (Store, *vfs.Memory, Manifest) {
	store, disk := newTestStore(t, 1)
	manifest, err := store.Append(Manifest{}, 7, func(writer *Writer) error {
		require.NoError(t, writer.Delete(2))
		return writer.Put(1, bytes.Repeat([]byte("value"), 20))
	})
	require.NoError(t, err)
	return store, disk, manifest
}

func TestEveryBitFlipIsCorruption(t *testing.T) {
	store, disk, manifest := writeTestSnapshot(t)
	for _, path := range []string{"/snapshot/manifest", store.formatLayerPath(manifest.Layers[0])} {
		content, err := vfs.ReadFile(disk, path)
		require.NoError(t, err)
		for offset := range content {
			clone, damaged := disk.Clone(), slices.Clone(content)
			damaged[offset] ^= 1 << (offset % 8)
			require.NoError(t, vfs.WriteFileAtomic(clone, path, damaged))
			_, _, err := readRecords(Store{FS: clone, Directory: store.Directory})
			require.ErrorIs(t, err, ErrCorrupt, "%s at offset %d", path, offset)
		}
	}
}

func TestTransferResumesAfterCrashes(t *testing.T) {
	const chunkSize = 16
	source, _, manifest := writeTestSnapshot(t)
	destination, disk := newTestStore(t, 2)
	layer, chunkCount := manifest.Layers[0], 0
	for {
		offset, err := destination.GetReceivedSize(layer, chunkSize)
		require.NoError(t, err)
		if offset == layer.Size {
			break
		}
		for end := min(offset+3*chunkSize, layer.Size); offset < end; offset += chunkSize {
			chunk := make([]byte, min(chunkSize, end-offset))
			require.NoError(t, source.ReadChunk(layer, offset, chunk))
			require.NoError(t, destination.WriteChunk(layer, offset, chunk))
			chunkCount++
		}
		disk.Crash(vfs.KeepUnsynced)
	}
	require.Less(t, chunkCount, 2*int(layer.Size)/chunkSize)
	require.NoError(t, destination.Commit(manifest))
	_, records, err := readRecords(destination)
	require.NoError(t, err)
	require.Equal(t, map[uint64]string{1: strings.Repeat("value", 20)}, records)
}

// FuzzDecode checks that what decodes as a manifest or a layer encodes to the same bytes.
func FuzzDecode(f *testing.F) {
	store, disk, manifest := writeTestSnapshot(f)
	layer, err := vfs.ReadFile(disk, store.formatLayerPath(manifest.Layers[0]))
	require.NoError(f, err)
	f.Add(layer)
	f.Add(manifest.Encode()[:manifestHeaderSize+layerEntrySize])
	f.Fuzz(func(t *testing.T, data []byte) {
		withChecksum := byteOrder.AppendUint32(slices.Clone(data), crc32.Checksum(data, castagnoli))
		if manifest, err := DecodeManifest(withChecksum); err == nil {
			require.Equal(t, withChecksum, manifest.Encode())
		}
		var encoded bytes.Buffer
		writer := Writer{buffer: bufio.NewWriter(&encoded)}
		err := decodeRecords(bytes.NewReader(data), int64(len(data)), func(key uint64, value []byte, deleted bool) error {
			if deleted {
				return writer.Delete(key)
			}
			return writer.Put(key, value)
		})
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		require.NoError(t, writer.buffer.Flush())
		require.Equal(t, string(data), encoded.String())
	})
}
