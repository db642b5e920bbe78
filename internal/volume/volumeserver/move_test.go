package volumeserver

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

// chunkedSize is the shortest content that storage writes to a chunk file.
const chunkedSize = storage.MaxAppendSize + 1

// powerLossModes are applied at each crash point. Each tear draws a new seed from the disk.
var powerLossModes = []vfs.CrashMode{vfs.DropUnsynced, vfs.TearUnsynced, vfs.TearUnsynced, vfs.TearUnsynced}

// syncSelector matches the syncs of one step, on the paths that end in suffix.
type syncSelector struct {
	step      string
	operation vfs.Operation
	suffix    string
}

// moveFixture is a move of testVolume from the server a to a fourth server. The
// model hides the committed keys from background repair, so that only the test
// starts copies, one at a time, and the order of the syncs is deterministic.
type moveFixture struct {
	*testCluster
	destination *testServer
	replicaID   storage.ReplicaID // Of the destination.
	contents    map[uint32][]byte
	// The files that each step copies.
	smallIDs               []fileid.ID
	largeID, interruptedID fileid.ID

	mutex     sync.Mutex
	violation error // The first one.
}

func startMove(t *testing.T) *moveFixture {
	f := &moveFixture{testCluster: startCluster(t), contents: map[uint32][]byte{}}
	f.smallIDs = []fileid.ID{f.saveFile(smallSize), f.saveFile(0), f.saveFile(5 * smallSize)}
	f.largeID, f.interruptedID = f.saveFile(chunkedSize), f.saveFile(smallSize)
	f.destination = f.addServer()
	f.metadata.update(func() {
		f.metadata.setState(sealing)
		f.metadata.addReplica(f.destination.address)
	})
	f.destination.synchronize()
	f.replicaID = f.destination.getStore().ID()
	return f
}

// saveFile stores and commits a file without an upload, whose timeouts a busy machine can exceed.
func (f *moveFixture) saveFile(size int) fileid.ID {
	id := f.assign()
	key, content := id.Key(), makeContent(byte(id.Key()), size)
	f.contents[key] = content
	for _, server := range f.replicas {
		store := server.getStore()
		writer := store.NewWriter()
		_, writeErr := writer.Write(content)
		_, commitErr := writer.Commit(storage.Upload{Key: key})
		require.NoError(f.t, errors.Join(writeErr, commitErr, writer.Close()))
		f.metadata.update(func() { f.metadata.held[[2]uint32{store.ID().Replica, key}] = true })
	}
	f.metadata.update(func() { f.metadata.committed[key] = true })
	return id
}

func cloneAfterCrash(disk *vfs.Memory, mode vfs.CrashMode) *vfs.Memory {
	clone := disk.Clone()
	clone.Crash(mode)
	return clone
}

func isSync(operation vfs.Operation) bool {
	return operation == vfs.OperationSync || operation == vfs.OperationSyncDir
}

// listHeldKeys returns the keys that the destination has reported as held.
func (f *moveFixture) listHeldKeys() (keys []uint32) {
	f.metadata.update(func() {
		for key := range f.contents {
			if f.metadata.held[[2]uint32{f.replicaID.Replica, key}] {
				keys = append(keys, key)
			}
		}
	})
	return keys
}

func readStoredFile(store *storage.ReplicaStore, key uint32) ([]byte, error) {
	reader, err := store.Open(key)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	content := make([]byte, reader.Info().Size)
	_, err = reader.ReadAt(content, 0)
	return content, err
}

// checkRecovery requires the saved content for each of heldKeys. Any other key may also be absent.
func (f *moveFixture) checkRecovery(crashed *vfs.Memory, heldKeys []uint32) error {
	disk, err := storage.OpenDisk(storage.Options{FS: crashed, Directory: "/disk", ClusterID: "test", Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	defer disk.Close()
	store, err := disk.CreateReplica(f.replicaID)
	if err != nil {
		return err
	}
	for key := range uint32(len(f.contents)) {
		content, err := readStoredFile(store, key)
		if errors.Is(err, storage.ErrNotFound) && !slices.Contains(heldKeys, key) {
			continue
		}
		if err != nil {
			return fmt.Errorf("read key %d: %w", key, err)
		}
		if !bytes.Equal(content, f.contents[key]) {
			return fmt.Errorf("the %d bytes of key %d differ from the saved %d", len(content), key, len(f.contents[key]))
		}
	}
	return nil
}

func (f *moveFixture) checkPowerLosses(step string, disk *vfs.Memory) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	heldKeys := f.listHeldKeys() // Before the clones, which must contain all of them.
	for _, mode := range powerLossModes {
		if f.violation != nil {
			return
		}
		if err := f.checkRecovery(cloneAfterCrash(disk, mode), heldKeys); err != nil {
			f.violation = fmt.Errorf("power loss during step %q: %w", step, err)
		}
	}
}

// copyFiles fills the destination, and checks power losses before each of its
// syncs and after each report. The syncs that skipped matches have no effect.
// It returns the first violation.
func (f *moveFixture) copyFiles(skipped syncSelector) error {
	destination := f.destination
	runStep := func(step string, disk *vfs.Memory, action func()) {
		disk.SetHook(func(operation vfs.Operation, name string) error {
			if isSync(operation) {
				f.checkPowerLosses(step, disk)
			}
			if step == skipped.step && operation == skipped.operation && strings.HasSuffix(name, skipped.suffix) {
				return vfs.SkipOperation
			}
			return nil
		})
		action()
		disk.SetHook(nil)
		f.checkPowerLosses(step, disk)
	}
	copyFile := func(id fileid.ID) {
		require.NoError(f.t, destination.newMaintainedReplica(destination.manager.Get(testVolume)).Repair(f.t.Context(), []uint32{id.Key()}, nil))
		require.Contains(f.t, f.listHeldKeys(), id.Key())
	}

	for _, id := range f.smallIDs {
		runStep("small copy", destination.disk, func() { copyFile(id) })
	}
	runStep("large copy", destination.disk, func() { copyFile(f.largeID) })

	// The process dies between a write and its sync. Its successor reports that copy without fetching it.
	var killed *vfs.Memory
	destination.disk.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationSync && killed == nil {
			killed = cloneAfterCrash(destination.disk, vfs.KeepUnsynced)
		}
		return nil
	})
	destination.plant(f.interruptedID, f.contents[f.interruptedID.Key()])
	destination.disk.SetHook(nil)
	if killed == nil {
		return errors.Join(f.violation, errors.New("an append returned without a sync"))
	}
	runStep("restart", killed, func() {
		destination.restartOn(killed)
		f.waitUntil("the replica, whose syncs the checks delay", func() bool { return destination.manager.Get(testVolume) != nil })
		require.True(f.t, destination.hasCopy(f.interruptedID, f.contents[f.interruptedID.Key()]))
		copyFile(f.interruptedID)
	})
	runStep("shutdown", destination.disk, destination.stop)
	return f.violation
}

func TestHeldKeysOfAMoveSurvivePowerLossAtEverySyncPoint(t *testing.T) {
	require.NoError(t, startMove(t).copyFiles(syncSelector{}))
}

// Each case disables one kind of sync. If the move still passed, it would not
// show that the code has that sync.
func TestMoveNeedsEverySync(t *testing.T) {
	t.Parallel()
	for _, skipped := range []syncSelector{
		{"small copy", vfs.OperationSync, ".data"},
		{"small copy", vfs.OperationSyncDir, "/disk"},
		{"large copy", vfs.OperationSync, ".chunks"},
		{"large copy", vfs.OperationSync, ".data"},
		{"large copy", vfs.OperationSyncDir, "/disk"},
		{"restart", vfs.OperationSync, ".data"},
	} {
		t.Run(fmt.Sprint(skipped), func(t *testing.T) {
			require.ErrorContains(t, startMove(t).copyFiles(skipped), fmt.Sprintf("step %q: read key", skipped.step))
		})
	}
}

// A power loss can restore any subset of the source's files. The server must start on it, and erase it again.
func TestSourceOfAMoveIsErasedAfterPowerLossAtEverySyncPoint(t *testing.T) {
	f := startMove(t)
	require.NoError(t, f.copyFiles(syncSelector{}))
	source := f.a
	source.restartOn(source.disk) // The shutdown writes the index.
	prefix := source.getStore().ID().String() + "."
	countReplicaFiles := func(disk *vfs.Memory) int {
		names, err := disk.ReadDir("/disk")
		require.NoError(t, err)
		return len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) }))
	}
	waitUntilErased := func() {
		f.waitUntil("an erased source", func() bool {
			return len(source.disks.ListDisks()[0].ListReplicas()) == 0 && countReplicaFiles(source.disk) == 0
		})
	}
	initialFileCount := countReplicaFiles(source.disk)

	var mutex sync.Mutex // The disk's workers sync concurrently.
	var crashedDisks []*vfs.Memory
	disk := source.disk
	recordCrashes := func() []*vfs.Memory {
		mutex.Lock()
		defer mutex.Unlock()
		for _, mode := range append([]vfs.CrashMode{vfs.KeepUnsynced}, powerLossModes...) {
			crashedDisks = append(crashedDisks, cloneAfterCrash(disk, mode))
		}
		return crashedDisks
	}
	source.disk.SetHook(func(operation vfs.Operation, _ string) error {
		if isSync(operation) || operation == vfs.OperationRemove {
			recordCrashes()
		}
		return nil
	})
	f.metadata.update(func() {
		f.metadata.showsCommitted = true
		f.metadata.removeReplica(source.address)
	})
	waitUntilErased()
	source.disk.SetHook(nil)

	fileCounts := map[int]bool{}
	for _, crashed := range recordCrashes() {
		fileCounts[countReplicaFiles(crashed)] = true
		source.restartOn(crashed)
		require.Nil(t, source.manager.Get(testVolume))
		waitUntilErased()
	}
	require.Len(t, fileCounts, initialFileCount+1, "the crashes must leave every count of files from 0 to %d", initialFileCount)
}
