package pebblestore

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/index/names"
)

const counterKey = "counter"

func newConfig(disk vfs.FS) Config {
	return Config{FS: disk, Directory: "/store", Logger: slog.New(slog.DiscardHandler), MemtableBytes: 32 << 10, CacheBytes: 1 << 20}
}

func createStore(t testing.TB, config Config) *Store {
	store, err := Create(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

// runTransaction makes the changes that depend on number to store and model, and compares their reads.
func runTransaction(t *testing.T, store *Store, model map[string]string, number int) error {
	random := rand.New(rand.NewPCG(uint64(number), 0))
	var keys, prefetchKeys [][]byte
	for range 300 {
		prefetchKeys = append(prefetchKeys, fmt.Append(nil, random.IntN(2000)))
	}
	for range 40 {
		keys = append(keys, prefetchKeys[random.IntN(50)], fmt.Append(nil, random.IntN(2000)))
	}
	return store.Update(t.Context(), prefetchKeys, func(rows names.Store) error {
		for _, key := range keys {
			value, isFound, err := rows.Get(key)
			if err != nil {
				return err
			}
			if expected, isExpected := model[string(key)]; isFound != isExpected || string(value) != expected {
				t.Errorf("key %s has value %q (found: %t), expected %q (%t)", key, value, isFound, expected, isExpected)
			}
			if random.IntN(4) == 0 {
				delete(model, string(key))
				rows.Delete(key)
			} else {
				model[string(key)] = strings.Repeat(fmt.Sprint(random.Uint64()), random.IntN(3))
				rows.Set(key, []byte(model[string(key)]))
			}
		}
		model[counterKey] = strconv.Itoa(number)
		rows.Set([]byte(counterKey), []byte(model[counterKey]))
		return nil
	})
}

func readCounter(getter names.Getter) (int, error) {
	value, isFound, err := getter.Get([]byte(counterKey))
	if !isFound {
		return 0, err
	}
	return strconv.Atoi(string(value))
}

func readRows(reader names.Reader) (map[string]string, error) {
	iterator, err := reader.NewIterator(nil, nil)
	if err != nil {
		return nil, err
	}
	rows := map[string]string{}
	for isValid := iterator.SeekGE([]byte{0}); isValid; isValid = iterator.Next() {
		value, _ := iterator.ValueAndErr() // Close returns the error.
		rows[string(iterator.Key())] = string(value)
	}
	return rows, iterator.Close()
}

func requireRows(t *testing.T, store *Store, expected map[string]string) {
	rows, err := Read(store, readRows)
	require.NoError(t, err)
	require.Equal(t, expected, rows)
}

// fillStore returns the rows after each of 0 to transactionCount transactions.
func fillStore(t *testing.T, store *Store, transactionCount int) []map[string]string {
	models := []map[string]string{{}}
	for number := 1; number <= transactionCount; number++ {
		models = append(models, maps.Clone(models[number-1]))
		require.NoError(t, runTransaction(t, store, models[number], number))
	}
	return models
}

func TestViewIgnoresLaterTransactions(t *testing.T) {
	store := createStore(t, newConfig(vfs.NewMemory(1)))
	expected := fillStore(t, store, 30)[30]
	rows, err := Read(store, func(reader names.Reader) (map[string]string, error) {
		require.NoError(t, runTransaction(t, store, maps.Clone(expected), 31))
		return readRows(reader)
	})
	require.NoError(t, err)
	require.Equal(t, expected, rows)
}

// Each run fails one operation, and checks a power loss just before it and another after Close.
func TestFaultAtEachOperationKeepsFlushedTransactions(t *testing.T) {
	const transactionCount = 24
	models := fillStore(t, createStore(t, newConfig(vfs.NewMemory(1))), transactionCount)
	for faultIndex := int64(1); ; faultIndex++ {
		disk := vfs.NewMemory(uint64(faultIndex))
		store, err := Create(newConfig(disk))
		require.NoError(t, err)
		var operationCount, flushedCount atomic.Int64
		var minCounts sync.Map
		disk.SetHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationRead || operationCount.Add(1) != faultIndex {
				return nil
			}
			minCount := flushedCount.Load()
			minCounts.Store(disk.Clone(), minCount)
			return syscall.EIO
		})
		for number, model := 1, map[string]string{}; number <= transactionCount && runTransaction(t, store, model, number) == nil; number++ {
			if number%4 == 0 {
				flushed, err := store.db.AsyncFlush()
				require.NoError(t, err)
				select {
				case <-flushed:
				case <-store.Failed():
				}
			}
			if count, err := ReadFlushed(store, readCounter); err == nil {
				flushedCount.Store(int64(count))
			}
		}
		_ = store.Close() // It may report the fault.
		require.NotErrorIs(t, store.Err(), ErrCorrupt)
		minCounts.Store(disk, flushedCount.Load())
		for source, minCount := range minCounts.Range {
			for _, mode := range []vfs.CrashMode{vfs.DropUnsynced, vfs.TearUnsynced} {
				crashed := source.(*vfs.Memory).Clone()
				crashed.Crash(mode)
				reopened, err := Open(newConfig(crashed))
				require.NoError(t, err, "fault %d, mode %d", faultIndex, mode)
				count, err := ReadFlushed(reopened, readCounter)
				require.NoError(t, err)
				require.GreaterOrEqual(t, int64(count), minCount)
				requireRows(t, reopened, models[count])
				require.NoError(t, reopened.Close())
			}
		}
		if operationCount.Load() < faultIndex {
			require.EqualValues(t, transactionCount, flushedCount.Load())
			t.Logf("%d operations", faultIndex-1)
			return
		}
	}
}

func TestPowerLossDuringOpenKeepsTheManifest(t *testing.T) {
	disk := vfs.NewMemory(1)
	store, err := Create(newConfig(disk))
	require.NoError(t, err)
	require.NoError(t, store.Close())
	var images sync.Map
	disk.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationSyncDir {
			for range 16 {
				images.Store(disk.Clone(), nil)
			}
		}
		return nil
	})
	store, err = Open(newConfig(disk))
	require.NoError(t, err)
	fillStore(t, store, 1)
	require.NoError(t, store.db.Flush())
	require.NoError(t, store.Close())
	for image := range images.Range {
		image.(*vfs.Memory).Crash(vfs.TearUnsynced)
		store, err = Open(newConfig(image.(*vfs.Memory)))
		require.NoError(t, err)
		require.NoError(t, store.Close())
	}
}

func TestDamagedTableIsCorruption(t *testing.T) {
	disk := vfs.NewMemory(1)
	store, err := Create(newConfig(disk))
	require.NoError(t, err)
	fillStore(t, store, 1)
	require.NoError(t, store.db.Flush())
	require.NoError(t, store.Close())
	entries, err := disk.ReadDir("/store")
	require.NoError(t, err)
	path := filepath.Join("/store", entries[slices.IndexFunc(entries, func(name string) bool { return filepath.Ext(name) == ".sst" })])
	content, err := vfs.ReadFile(disk, path)
	require.NoError(t, err)
	content[100] ^= 1
	require.NoError(t, vfs.WriteFileAtomic(disk, path, content))

	store, err = Open(newConfig(disk))
	require.NoError(t, err)
	_, err = Read(store, readRows)
	require.ErrorIs(t, err, ErrCorrupt)
	<-store.Failed()
	_ = store.Close() // It may repeat the error.

	require.NoError(t, disk.Remove(path))
	_, err = Open(newConfig(disk))
	require.ErrorIs(t, err, ErrCorrupt)
}

func copyPages(t testing.TB, checkpoint *Checkpoint, target *Store, pageBytes int) (totalBytes int64) {
	pages := make(chan []byte, 4)
	var group errgroup.Group
	group.Go(func() error {
		defer close(pages)
		for key := []byte{}; key != nil; {
			page, nextKey, err := checkpoint.ReadPage(key, pageBytes)
			if err != nil {
				return err
			}
			pages <- page
			key, totalBytes = nextKey, totalBytes+int64(len(page))
		}
		return nil
	})
	require.NoError(t, target.LoadPages(pages))
	require.NoError(t, group.Wait())
	return totalBytes
}

func TestCheckpointIsCopiedDurably(t *testing.T) {
	for _, transactionCount := range []int{0, 60} {
		source := createStore(t, newConfig(vfs.NewMemory(1)))
		expected := fillStore(t, source, transactionCount)[transactionCount]
		checkpoint, err := source.NewCheckpoint()
		require.NoError(t, err)
		require.NoError(t, runTransaction(t, source, maps.Clone(expected), 99))
		disk := vfs.NewMemory(2)
		config := newConfig(disk)
		config.MemtableBytes = 4 << 10 // For several tables.
		copyPages(t, checkpoint, createStore(t, config), 1000)
		require.NoError(t, checkpoint.Close())

		crashed := disk.Clone()
		crashed.Crash(vfs.DropUnsynced)
		reopened, err := Open(newConfig(crashed))
		require.NoError(t, err)
		requireRows(t, reopened, expected)
		require.NoError(t, reopened.Close())
	}
}

func FuzzPage(f *testing.F) {
	f.Add([]byte("\x01a\x02bc\x01b\x00"))
	f.Fuzz(func(t *testing.T, rows []byte) {
		page, decodedBytes := appendChecksum(rows), 0
		err := decodePage(page, func(key, value []byte) error {
			decodedBytes += 2 + len(key) + len(value)
			return nil
		})
		if err != nil {
			require.ErrorIs(t, err, ErrInvalidPage)
		}
		require.LessOrEqual(t, decodedBytes, len(rows))
		page[len(page)-1] ^= 1
		require.ErrorIs(t, decodePage(page, nil), ErrInvalidPage)
	})
}

// BenchmarkCheckpoint copies a million rows with keys of 62 bytes and values of 66.
func BenchmarkCheckpoint(b *testing.B) {
	createOnDisk := func() *Store {
		return createStore(b, Config{FS: vfs.OS{}, Directory: b.TempDir(), Logger: slog.New(slog.DiscardHandler), CacheBytes: 1 << 20})
	}
	source, random := createOnDisk(), rand.NewChaCha8([32]byte{})
	for user := range 1000 {
		require.NoError(b, source.Update(b.Context(), nil, func(rows names.Store) error {
			for range 1000 {
				value := make([]byte, 66)
				_, _ = random.Read(value)
				rows.Set(fmt.Appendf(nil, "o0007users/%010d/pic/%032x.jpg", user, value[:16]), value)
			}
			return nil
		}))
	}
	checkpoint, err := source.NewCheckpoint()
	require.NoError(b, err)
	defer checkpoint.Close()
	for b.Loop() {
		b.SetBytes(copyPages(b, checkpoint, createOnDisk(), 1<<20))
	}
}

func TestScanOfTombstonesDoesNotBlockTransactions(t *testing.T) {
	const rowCount = 20_000
	config := newConfig(vfs.OS{})
	config.Directory, config.MemtableBytes = t.TempDir(), 0
	store := createStore(t, config)
	changeRows := func(change func(rows names.Store, key []byte)) {
		require.NoError(t, store.Update(t.Context(), nil, func(rows names.Store) error {
			for index := range rowCount {
				change(rows, fmt.Append(nil, "deleted/", index))
			}
			rows.Set([]byte("live"), []byte("1"))
			return nil
		}))
		require.NoError(t, store.Flush())
	}
	createRow := func(rows names.Store, key []byte) { rows.Set(key, []byte("1")) }
	changeRows(createRow)
	changeRows(names.Store.Delete)
	rows, err := Read(store, func(reader names.Reader) (map[string]string, error) {
		iterator, err := reader.NewIterator(nil, nil)
		require.NoError(t, err)
		require.True(t, iterator.SeekGE([]byte("deleted/")))
		changeRows(createRow)
		require.Equal(t, "live", string(iterator.Key()))
		require.NoError(t, iterator.Close())
		return readRows(reader)
	})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"live": "1"}, rows)
}
