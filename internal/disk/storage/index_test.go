package storage

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func TestIndexMatchesAMap(t *testing.T) {
	for _, keyCount := range []uint32{50, 5000, MaxKey + 1} {
		random := rand.New(rand.NewPCG(1, uint64(keyCount)))
		r := openReplica(t, vfs.NewMemory(1))
		expected := map[uint32]entry{}
		for range 60 {
			changes := map[uint32]entry{}
			for range random.IntN(1 << random.IntN(12)) {
				e := entry{state: entryState(random.IntN(4))}
				if e.state == stateStored || e.state == stateDeleted && random.IntN(2) == 0 {
					e.location = makeLocation(1+random.Uint32N(1<<24-1), random.Int64N(maxSegmentSize))
					e.recordLength, e.chunkPageCount = random.Uint32N(tailFlag), 1+random.Uint32N(headerLengthPrefix-1)
					switch random.IntN(4) {
					case 0:
						e.recordLength, e.chunkPageCount = random.Uint32N(1<<24), 0
					case 1:
						e.recordLength, e.chunkPageCount, e.headerLength = random.Uint32N(1<<24), 0, uint16(random.Uint32())
					case 2:
						e.tailLength, e.hasTailLength = uint16(random.Uint32()), true
					}
				}
				key := random.Uint32N(keyCount)
				if changes[key], expected[key] = e, e; e.state == stateFree {
					delete(expected, key)
				}
			}
			require.NoError(t, r.writeIndex(changes, checkpoint{totals: totals{fileCount: len(expected)}}))
			loaded, _, err := r.index.load()
			require.NoError(t, err)
			scanned := map[uint32]entry{}
			damaged, err := loaded.scan(func(key uint32, e entry) { scanned[key] = e })
			require.NoError(t, err)
			require.Empty(t, damaged)
			require.Equal(t, expected, scanned)
			// Consecutive keys cross both ends of the ranges that are known to be free.
			for first, offset := random.Uint32N(keyCount), uint32(0); offset < 64; offset++ {
				for _, key := range []uint32{first + offset, first - min(first, offset)} {
					e, err := r.findEntry(key)
					require.NoError(t, err)
					require.Equal(t, expected[key], e)
				}
			}
			for key := range changes {
				for _, neighbor := range []uint32{key, key + 1} {
					e, _, err := loaded.readEntry(neighbor)
					require.NoError(t, err)
					require.Equal(t, expected[neighbor], e)
				}
			}
		}
	}
}

func TestUnusedAndDeletedKeysTakeNoSpace(t *testing.T) {
	const fileCount, keyDistance = 10_000, 1000
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	var deleted []uint32
	for i := range uint32(fileCount) {
		mustStore(t, r, i*keyDistance, 10)
		if i%10 != 0 {
			deleted = append(deleted, i*keyDistance)
		}
		if i%500 == 499 {
			require.NoError(t, r.checkpoint())
		}
	}
	require.Less(t, r.index.getSize(), int64(fileCount*maxIndexBytesPerEntry+2*vfs.PageSize))

	require.NoError(t, r.Delete(deleted))
	r.ReleaseTombstones()
	require.NoError(t, r.Compact(t.Context(), nil))
	require.Less(t, r.GetStats().SizeBytes, int64(3*sectorSize+fileCount/10*(fixedHeaderSize+checksumSize+10+packedFileBytes)))
	require.Equal(t, totals{liveBytes: getLogStats(r).SizeBytes, fileCount: fileCount / 10}, r.totals)
	recovered := openReplica(t, crashClone(memory, vfs.DropUnsynced))
	require.Equal(t, r.totals, recovered.totals)
	require.NoError(t, checkFile(recovered, 10*keyDistance, makeContent(10*keyDistance, 10)))
}

// badPageFS fails every read and write of one page of the index, until that file is replaced or removed.
type badPageFS struct {
	vfs.FS
	page atomic.Int64 // negative if there is none
}

type badPageFile struct {
	vfs.File
	system *badPageFS
}

func (b *badPageFS) OpenFile(name string, flags int) (vfs.File, error) {
	file, err := b.FS.OpenFile(name, flags)
	if err != nil || name != testIndexPath {
		return file, err
	}
	return badPageFile{file, b}, nil
}

func (b *badPageFS) Rename(oldName, newName string) error {
	b.page.Store(-1)
	return b.FS.Rename(oldName, newName)
}

func (b *badPageFS) Remove(name string) error {
	if name == testIndexPath {
		b.page.Store(-1)
	}
	return b.FS.Remove(name)
}

func (f badPageFile) isBad(offset int64, length int) bool {
	page := f.system.page.Load()
	return page >= offset/vfs.PageSize && page*vfs.PageSize < offset+int64(length)
}

func (f badPageFile) ReadAt(output []byte, offset int64) (int, error) {
	if f.isBad(offset, len(output)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(output, offset)
}

func (f badPageFile) WriteVectorAt(buffers [][]byte, offset int64) error {
	if f.isBad(offset, len(buffers[0])) {
		return syscall.EIO
	}
	return f.File.WriteVectorAt(buffers, offset)
}

func TestUnreadableIndexPageIsRebuiltFromTheLog(t *testing.T) {
	const fileCount = 1000
	var system *badPageFS
	for name, trigger := range map[string]func(*testing.T, *ReplicaStore) *ReplicaStore{
		"listing": func(t *testing.T, r *ReplicaStore) *ReplicaStore {
			stored, _, err := r.ListKeys()
			require.NoError(t, err)
			require.Equal(t, fileCount-2, stored.Count())
			require.True(t, r.TakeLossHint())
			return r
		},
		"checkpoint": func(t *testing.T, r *ReplicaStore) *ReplicaStore {
			require.NoError(t, r.checkpoint())
			return r
		},
		"compaction": func(t *testing.T, r *ReplicaStore) *ReplicaStore {
			require.NoError(t, r.Compact(t.Context(), nil))
			return r
		},
		"restart": func(t *testing.T, r *ReplicaStore) *ReplicaStore {
			restarted := &badPageFS{FS: crashClone(system.FS.(*vfs.Memory), vfs.DropUnsynced)}
			restarted.page.Store(system.page.Load())
			system = restarted
			return openReplica(t, system)
		},
	} {
		for page := range int64(2) { // the first has the header too
			t.Run(name, func(t *testing.T) {
				system = &badPageFS{FS: vfs.NewMemory(1)}
				system.page.Store(-1)
				r := openReplica(t, system)
				files := map[uint32][]byte{}
				for key := range uint32(fileCount) {
					files[key] = mustStore(t, r, key, 10)
				}
				earlier, later := 100+200*uint32(page), 101+200*uint32(page)
				require.NoError(t, errors.Join(r.Delete([]uint32{earlier}), r.saveCheckpoint(), system.SyncDir(testDirectory)))
				system.page.Store(page)
				requireReadError(t, r, later, ErrCorrupt)
				require.NoError(t, r.Delete([]uint32{later}))
				delete(files, earlier)
				delete(files, later)

				r = trigger(t, r)
				requireFiles(t, r, files)
				requireReadError(t, r, earlier, ErrDeleted)
				requireReadError(t, r, later, ErrDeleted)
				require.Equal(t, totals{(fileCount - 2) * (fixedHeaderSize + checksumSize + 10), fileCount - 2, 2}, r.totals)
				require.NoError(t, errors.Join(r.checkpoint(), r.Disk().Err()))
				require.Negative(t, system.page.Load(), "the file must be replaced")
			})
		}
	}
}

func TestLookupsDuringIndexWrites(t *testing.T) {
	options := makeOptions(vfs.OS{})
	options.Directory, options.MaxOpenFiles = t.TempDir(), 1
	r := openReplicaWith(t, options)
	for key := uint32(0); key < 400; key += 4 {
		mustStore(t, r, key, 1)
	}
	var readers errgroup.Group
	var finished atomic.Bool
	finish := sync.OnceValue(func() error { finished.Store(true); return readers.Wait() })
	defer func() { _ = finish() }()
	for range 4 {
		readers.Go(func() (err error) {
			for err == nil && !finished.Load() {
				_, err = r.Stat(rand.Uint32N(100) * 4)
			}
			return err
		})
	}
	for key := uint32(1); key < 400; key += 4 {
		mustStore(t, r, key, 1)
		require.NoError(t, r.checkpoint())
	}
	require.NoError(t, finish())
	require.Zero(t, testutil.ToFloat64(r.disk.options.Metrics.rebuiltIndexes))
}
