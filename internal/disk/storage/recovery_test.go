package storage

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func TestRecoveryFromDamagedFiles(t *testing.T) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	files := map[uint32][]byte{}
	for key := range uint32(40) {
		files[key] = mustStore(t, r, key, int(key)*100)
		if key == 20 {
			files[100] = mustStore(t, r, 100, chunkRecordSize+10)
			require.NoError(t, r.Delete([]uint32{3}))
			require.NoError(t, r.checkpoint())
		}
	}
	require.NoError(t, r.Delete([]uint32{4}))
	delete(files, 3)
	delete(files, 4)
	expectedStats := getLogStats(r)

	edit := func(path string, change func([]byte) []byte) func(*testing.T, *vfs.Memory) {
		return func(t *testing.T, crashed *vfs.Memory) { editFile(t, crashed, path, change) }
	}
	for name, damage := range map[string]func(*testing.T, *vfs.Memory){
		"partial record appended": edit(testSegmentPath, func(log []byte) []byte { return append(log, log[:fixedHeaderSize+20]...) }),
		"log appended to itself":  edit(testSegmentPath, func(log []byte) []byte { return append(log, log[:5000]...) }),
		"zeros appended":          edit(testSegmentPath, func(log []byte) []byte { return append(log, make([]byte, 200_000)...) }),
		"index cut in a block":    edit(testIndexPath, func(index []byte) []byte { return index[:sectorSize+5] }),
		"index block corrupted":   edit(testIndexPath, func(index []byte) []byte { index[sectorSize+9] ^= 1; return index }),
		"directory corrupted":     edit(testIndexPath, func(index []byte) []byte { index[len(index)-sectorSize+4] ^= 1; return index }),
		"index cut in checkpoint": edit(testIndexPath, func(index []byte) []byte { return index[:20] }),
		"checkpoint corrupted":    edit(testIndexPath, func(index []byte) []byte { index[9] ^= 1; return index }),
		"index removed":           func(t *testing.T, crashed *vfs.Memory) { require.NoError(t, crashed.Remove(testIndexPath)) },
	} {
		t.Run(name, func(t *testing.T) {
			crashed := crashClone(memory, vfs.KeepUnsynced)
			damage(t, crashed)
			recovered := openReplica(t, crashed)
			requireFiles(t, recovered, files)
			requireReadError(t, recovered, 3, ErrDeleted)
			requireReadError(t, recovered, 4, ErrDeleted)
			require.Equal(t, expectedStats, getLogStats(recovered))
			added := mustStore(t, recovered, 50, 100)
			require.NoError(t, checkFile(openReplica(t, crashClone(crashed, vfs.DropUnsynced)), 50, added))
		})
	}

	t.Run("corrupt record in the middle of a rebuild", func(t *testing.T) {
		crashed := crashClone(memory, vfs.KeepUnsynced)
		flipByte(t, crashed, testSegmentPath, files[10][:32], -20)
		require.NoError(t, crashed.Remove(testIndexPath))
		recovered := openReplica(t, crashed)
		requireReadError(t, recovered, 10, ErrNotFound)
		others := maps.Clone(files)
		delete(others, 10)
		requireFiles(t, recovered, others)
	})

	t.Run("log cut below the checkpoint", func(t *testing.T) {
		crashed := crashClone(memory, vfs.KeepUnsynced)
		editFile(t, crashed, testSegmentPath, func(log []byte) []byte { return log[:bytes.Index(log, files[10])+1] })
		recovered := openReplica(t, crashed)
		require.NoError(t, checkFile(recovered, 9, files[9]))
		requireReadError(t, recovered, 10, ErrNotFound)
		require.Equal(t, 10, recovered.GetStats().FileCount)
	})
}

func TestRecoveryReadsOnlyTheTail(t *testing.T) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	fillReplica(t, r, 0, 100, 100_000)
	require.NoError(t, r.checkpoint())
	mustStore(t, r, 100, 1000)
	unfinished := r.NewWriter()
	defer unfinished.Close()
	_, err := unfinished.Write(make([]byte, ExtentSize))
	require.NoError(t, err)

	system := &countingFS{FS: crashClone(memory, vfs.KeepUnsynced)}
	stats := openReplica(t, system).GetStats()
	require.Less(t, system.readBytes.Load(), int64(64<<10))
	require.Equal(t, 101, stats.FileCount)
	require.Equal(t, r.GetStats().GarbageBytes+computeChunkSpace(ExtentSize), stats.GarbageBytes)
}

// crashModel is what has been acknowledged to the user of a replica.
type crashModel struct {
	mutex sync.Mutex
	// allowed lists the possible states of each key; nil stands for a tombstone.
	allowed map[uint32][][]byte
	// mayBeFree has the key whose first change is in progress.
	mayBeFree map[uint32]bool
	// hasIntactIndex is set while no crash may damage the index.
	hasIntactIndex bool
}

// change runs an action that gives keys a new state. A crash meanwhile may leave either state.
func (m *crashModel) change(t *testing.T, content []byte, keys []uint32, action func() error) {
	m.mutex.Lock()
	for _, key := range keys {
		m.mayBeFree[key] = m.allowed[key] == nil
		m.allowed[key] = append(m.allowed[key], content)
	}
	m.mutex.Unlock()
	require.NoError(t, action())
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, key := range keys {
		m.allowed[key], m.mayBeFree[key] = [][]byte{content}, false
	}
}

func (m *crashModel) check(r *ReplicaStore) error {
	fileCount := 0
	for key, allowed := range m.allowed {
		content, err := readFile(r, key)
		if err == nil {
			fileCount++
		}
		isAllowed := slices.ContainsFunc(allowed, func(expected []byte) bool {
			return expected == nil && errors.Is(err, ErrDeleted) || expected != nil && err == nil && bytes.Equal(content, expected)
		})
		if !isAllowed && (!m.mayBeFree[key] || !errors.Is(err, ErrNotFound)) {
			return errors.Join(fmt.Errorf("key %d is in no acknowledged state: read %d bytes", key, len(content)), err)
		}
	}
	if stats := r.GetStats(); stats.FileCount != fileCount {
		return fmt.Errorf("FileCount is %d, expected %d", stats.FileCount, fileCount)
	}
	return nil
}

// checkRecovery recovers a crashed file system, and checks it before and after a compaction.
func (m *crashModel) checkRecovery(t *testing.T, crashed *vfs.Memory) error {
	disk, err := OpenDisk(makeOptions(crashed))
	if err != nil {
		return err
	}
	defer disk.Close()
	r, err := disk.CreateReplica(testReplicaID)
	if err != nil {
		return err
	}
	// A rebuild from the log would hide a missing sync of the index.
	if _, _, err := r.ListKeys(); err != nil || m.hasIntactIndex && testutil.ToFloat64(disk.options.Metrics.rebuiltIndexes) > 0 {
		return errors.Join(errors.New("the index was damaged"), err)
	}
	if err := errors.Join(m.check(r), r.Compact(t.Context(), nil), m.check(r)); err != nil {
		return err
	}
	if names, _ := crashed.ReadDir(testDirectory); len(names) > 6 || r.GetStats().GarbageBytes > 0 {
		return fmt.Errorf("compaction left %v and %d bytes of garbage", names, r.GetStats().GarbageBytes)
	}
	return nil
}

// skippedSync selects the syncs of one step of the crash workload. The zero value selects none.
type skippedSync struct {
	step      string
	operation vfs.Operation
	suffix    string
}

// runCrashWorkload appends, replaces, deletes, checkpoints, restarts and compacts,
// and checks power losses before every sync, rename and removal, from the step
// of skipped on. Those syncs have no effect. It returns the first violation.
func runCrashWorkload(t *testing.T, seed uint64, skipped skippedSync) (violation error) {
	synctest.Test(t, func(t *testing.T) { violation = runCrashSteps(t, seed, skipped) }) // no timer starts a checkpoint
	return violation
}

func runCrashSteps(t *testing.T, seed uint64, skipped skippedSync) (violation error) {
	memory := vfs.NewMemory(seed)
	model := &crashModel{allowed: map[uint32][][]byte{}, mayBeFree: map[uint32]bool{}}
	var step string
	isChecking := skipped.step == ""
	checkCrashes := func() {
		model.mutex.Lock()
		defer model.mutex.Unlock()
		for _, mode := range []vfs.CrashMode{vfs.DropUnsynced, vfs.TearUnsynced, vfs.TearUnsynced} {
			if violation != nil || !isChecking {
				return
			}
			if err := model.checkRecovery(t, crashClone(memory, mode)); err != nil {
				violation = fmt.Errorf("seed %d, crash during %s: %w", seed, step, err)
			}
		}
	}
	hook := func(operation vfs.Operation, name string) error {
		if slices.Contains([]vfs.Operation{vfs.OperationSync, vfs.OperationSyncDir, vfs.OperationRename, vfs.OperationRemove}, operation) {
			checkCrashes()
		}
		if step == skipped.step && operation == skipped.operation && strings.HasSuffix(name, skipped.suffix) {
			return vfs.SkipOperation
		}
		return nil
	}
	r := openReplicaOfPreviousFormat(t, memory)
	memory.SetHook(hook)
	defer func() { memory.SetHook(nil) }()
	store := func(key uint32, mode Mode, size int) {
		content := makeContent(key+uint32(mode)<<16, size)
		model.change(t, content, []uint32{key}, func() error {
			_, err := storeFile(r, Upload{Key: key, Mode: mode}, content)
			return err
		})
	}
	storeInOneBatch := func(firstKey, fileCount uint32, content []byte) {
		var keys []uint32
		var appends []*request
		for key := firstKey; key < firstKey+fileCount; key++ {
			h := encodeHeader(&headerFields{kind: kindFile, key: key}, content)
			keys, appends = append(keys, key), append(appends, &request{header: h, payload: [][]byte{content}})
		}
		model.change(t, content, keys, func() error { return r.committer.commitAll(appends) })
	}
	remove := func(keys ...uint32) { model.change(t, nil, keys, func() error { return r.Delete(keys) }) }
	runStep := func(name string, action func()) {
		if step, isChecking = name, isChecking || name == skipped.step; violation == nil {
			action()
			r.disk.disposer.running.Wait() // Its calls run the hook, which reads step.
			checkCrashes()
		}
	}

	runStep("append", func() {
		for key := range uint32(4) {
			store(key*40, Claim, int(key)*3000)
		}
	})
	runStep("chunk record", func() {
		model.change(t, makeContent(10, chunkRecordSize+1), []uint32{10}, func() error {
			mustStoreChunkRecords(t, r, 10, chunkRecordSize+1)
			return nil
		})
	})
	runStep("direct append", func() {
		storeInOneBatch(11, minBacklogRecordCount, makeContent(11, minBacklogBytes/minBacklogRecordCount))
		require.Zero(t, r.tail%vfs.PageSize)
	})
	runStep("first compaction", func() {
		remove(10, 11, 12, 13)
		require.NoError(t, r.Compact(t.Context(), nil))
	})
	runStep("extent", func() { store(5, Claim, maxUnchunkedLength+1) })
	runStep("first checkpoint", func() { require.NoError(t, errors.Join(r.checkpoint(), r.index.sync(), memory.SyncDir(testDirectory))) })
	model.hasIntactIndex = true
	runStep("replace and delete", func() {
		store(40, Replace, 2000)
		store(41, Claim, 2000)
		remove(80, 81)
	})
	runStep("checkpoint", func() { require.NoError(t, r.checkpoint()) })
	runStep("block split", func() {
		storeInOneBatch(200, sectorSize/valueSize, []byte("small"))
		require.NoError(t, r.checkpoint())
		require.Greater(t, len(r.index.blocks), 1)
	})
	runStep("index repair", func() {
		model.hasIntactIndex = false
		memory.SetHook(nil)
		editFile(t, memory, testIndexPath, func(index []byte) []byte { index[getSectorOffset(r.index.blocks[0].sector)] ^= 1; return index })
		memory.SetHook(hook)
		store(41, Replace, 1000)
		require.NoError(t, r.checkpoint())
		model.hasIntactIndex = true
	})
	runStep("index rewrite", func() {
		store(42, Claim, 1000)
		r.filesMutex.Lock()
		defer r.filesMutex.Unlock()
		require.NoError(t, r.runCheckpoint(r.rewriteIndex))
	})
	runStep("restart", func() {
		// The process dies between a write and its sync. Its successor confirms that copy.
		var killed *vfs.Memory
		memory.SetHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationSync && killed == nil {
				killed = crashClone(memory, vfs.KeepUnsynced)
			}
			return nil
		})
		mustStore(t, r, 6, 3000)
		memory = killed
		memory.SetHook(hook)
		model.change(t, makeContent(6, 3000), []uint32{6}, func() error {
			r = openReplica(t, memory)
			_, err := storeFile(r, Upload{Key: 6, Mode: Confirm}, makeContent(6, 3000))
			return err
		})
	})
	runStep("journal", func() {
		openJournal(t, r.disk)
		store(8, Claim, 3000)
		store(8, Replace, 1000)
		store(9, Claim, 6000)
	})
	runStep("journal removal", func() { require.NoError(t, r.disk.journal.close()) })
	runStep("compaction", func() { require.NoError(t, r.Compact(t.Context(), nil)) })
	runStep("append after compaction", func() { store(7, Claim, 100) })
	runStep("compaction of a full disk", func() {
		remove(5)
		r.disk.space.capacityBytes = r.GetStats().SizeBytes + 1
		require.NoError(t, r.Compact(t.Context(), nil))
	})
	return violation
}

func TestPowerLossAtEverySyncPoint(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		require.NoError(t, runCrashWorkload(t, seed, skippedSync{}))
	}
}

// Each case disables one kind of sync. If the workload still passed, it would
// not show that the code has that sync.
func TestPowerLossWorkloadNeedsEverySync(t *testing.T) {
	t.Parallel()
	for _, sync := range []skippedSync{
		{"append", vfs.OperationSync, segmentSuffix},
		{"append", vfs.OperationSyncDir, testDirectory},
		{"chunk record", vfs.OperationSync, chunksSuffix},
		{"direct append", vfs.OperationSync, segmentSuffix},
		{"extent", vfs.OperationSync, chunksSuffix},
		{"extent", vfs.OperationSync, segmentSuffix},
		{"extent", vfs.OperationSyncDir, testDirectory},
		{"checkpoint", vfs.OperationSync, indexSuffix},
		{"block split", vfs.OperationSync, indexSuffix},
		{"index repair", vfs.OperationSyncDir, testDirectory},
		{"index rewrite", vfs.OperationSync, vfs.TemporarySuffix},
		{"restart", vfs.OperationSync, segmentSuffix},
		{"journal", vfs.OperationSync, journalFileName},
		{"journal", vfs.OperationSyncDir, testDirectory},
		{"journal removal", vfs.OperationSync, segmentSuffix},
		{"compaction", vfs.OperationSync, segmentSuffix},
		{"compaction", vfs.OperationSync, chunksSuffix},
		{"compaction", vfs.OperationSyncDir, testDirectory},
	} {
		t.Run(fmt.Sprint(sync), func(t *testing.T) {
			for seed := range uint64(100) {
				if violation := runCrashWorkload(t, seed, sync); violation != nil {
					t.Log(violation)
					return
				}
			}
			t.Fatal("no crash revealed the missing sync")
		})
	}
}

func FuzzRecovery(f *testing.F) {
	memory := vfs.NewMemory(1)
	r := openReplica(f, memory)
	files := map[uint32][]byte{}
	for key := range uint32(6) {
		files[key] = mustStore(f, r, key, int(key)*50)
		if key == 3 {
			require.NoError(f, r.checkpoint())
		}
	}
	f.Add(false, uint16(60), []byte{0xff, 0xff})
	f.Add(true, uint16(64), make([]byte, 16))
	f.Fuzz(func(t *testing.T, inIndex bool, offset uint16, patch []byte) {
		damaged := crashClone(memory, vfs.KeepUnsynced)
		editFile(t, damaged, map[bool]string{false: testSegmentPath, true: testIndexPath}[inIndex], func(content []byte) []byte {
			start := int(offset) % len(content)
			return append(append(content[:start:start], patch...), content[min(start+len(patch), len(content)):]...)
		})
		recovered := openReplica(t, damaged)
		for range 2 {
			for key, expected := range files {
				if content, err := readFile(recovered, key); err == nil {
					require.Equal(t, string(expected), string(content))
				}
			}
			require.NoError(t, recovered.Compact(t.Context(), nil))
		}
	})
}

// A checkpoint syncs its entries, but not the totals that it writes after them.
func TestDiscardedFileIsGarbageAfterAPowerLoss(t *testing.T) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	mustStore(t, r, 1, 10_000)
	require.NoError(t, r.checkpoint())
	require.NoError(t, memory.SyncDir(testDirectory))
	require.NoError(t, r.Discard([]uint32{1}))
	require.NoError(t, r.checkpoint())

	recovered := openReplica(t, crashClone(memory, vfs.DropUnsynced))
	requireReadError(t, recovered, 1, ErrNotFound)
	require.Equal(t, r.GetStats(), recovered.GetStats())
}
