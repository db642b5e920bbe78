package shardstore

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"syscall"
	"testing"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
)

const testBlockCount = 3

var testID = shard.ID{Stripe: shard.StripeID{0xAB, 1}, Index: 12}

func newBlocks() []byte {
	blocks := bytes.Repeat([]byte{7}, testBlockCount*shard.BlockSize)
	for index := range testBlockCount {
		testID.SealParityBlock(int64(index), shard.GetBlock(blocks, index))
	}
	return blocks
}

func openStore(t testing.TB, system vfs.FS, directory string) *Store {
	t.Helper()
	store, err := Open(system, directory)
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func writeShard(store *Store, blocks []byte) error {
	writer, err := store.CreateShard(testID, testOrigin, testBlockCount)
	if err != nil {
		return err
	}
	defer writer.Close()
	// Commit must report the error of Write too.
	_, _ = writer.Write(blocks)
	return writer.Commit([]byte("descriptor"))
}

// hasIntactShard fails the test if the store lists a shard that is not intact.
func hasIntactShard(t *testing.T, store *Store) bool {
	t.Helper()
	ids, err := store.ListShards()
	if err == nil && len(ids) == 0 {
		return false
	}
	blocks, deviceBlocks := make([]byte, 2*shard.BlockSize), make([]byte, testBlockCount*shard.BlockSize)
	descriptor, blockCount, descriptorErr := store.ReadDescriptor(testID)
	err = errors.Join(err, descriptorErr, store.ReadBlocks(testID, 1, blocks), store.PrefetchBlocks(testID, 0, testBlockCount, true), store.ReadBlocks(testID, 0, deviceBlocks))
	if err != nil || !slices.Equal(ids, []shard.ID{testID}) || string(descriptor) != "descriptor" || blockCount != testBlockCount ||
		!bytes.Equal(blocks, newBlocks()[shard.BlockSize:]) || !bytes.Equal(deviceBlocks, newBlocks()) {
		t.Fatalf("shards %v, descriptor %q, %d blocks, error %v", ids, descriptor, blockCount, err)
	}
	return true
}

func TestLifecycleOnTheOperatingSystem(t *testing.T) {
	store := openStore(t, vfs.OS{}, t.TempDir())
	for range 2 {
		if err := writeShard(store, newBlocks()); err != nil || !hasIntactShard(t, store) {
			t.Fatalf("the shard is absent; error %v", err)
		}
	}
	for range 2 {
		if err := store.RemoveShard(testID); err != nil || hasIntactShard(t, store) {
			t.Fatalf("the shard remains; error %v", err)
		}
	}
}

func TestPowerLossAtEveryOperation(t *testing.T) {
	for _, isRepair := range []bool{false, true} {
		system := vfs.NewMemory(1)
		store := openStore(t, system, "/")
		if isRepair {
			_ = writeShard(store, newBlocks())
		}
		checkCrashes := func(isRequired bool) {
			for _, mode := range append(slices.Repeat([]vfs.CrashMode{vfs.TearUnsynced}, 20), vfs.DropUnsynced) {
				crashed := system.Clone()
				crashed.Crash(mode)
				recovered := openStore(t, crashed, "/")
				if !hasIntactShard(t, recovered) && isRequired {
					t.Fatal("a committed shard is lost")
				}
				if err := writeShard(recovered, newBlocks()); err != nil {
					t.Fatal(err)
				}
			}
		}
		system.SetHook(func(vfs.Operation, string) error { checkCrashes(isRepair); return nil })
		if err := writeShard(store, newBlocks()); err != nil {
			t.Fatal(err)
		}
		checkCrashes(true)
	}
}

func TestListedShardSurvivesAPowerLoss(t *testing.T) {
	system := vfs.NewMemory(1)
	system.SetHook(func(operation vfs.Operation, _ string) error {
		return map[vfs.Operation]error{vfs.OperationSyncDir: syscall.EIO}[operation]
	})
	if err := writeShard(openStore(t, system, "/"), newBlocks()); !errors.Is(err, syscall.EIO) {
		t.Fatalf("error %v", err)
	}
	system.SetHook(nil)
	wasListed := hasIntactShard(t, openStore(t, system, "/"))
	system.Crash(vfs.DropUnsynced)
	if !wasListed || !hasIntactShard(t, openStore(t, system, "/")) {
		t.Errorf("the shard is absent; it was listed: %t", wasListed)
	}
}

func TestInvalidShardsLeaveNoFile(t *testing.T) {
	blocks := newBlocks()
	for name, invalid := range map[string][]byte{
		"short": blocks[:shard.BlockSize], "partial block": blocks[:len(blocks)-1], "long": slices.Concat(blocks, blocks),
		"zeros": make([]byte, len(blocks)), "rotated": slices.Concat(blocks[shard.BlockSize:], blocks[:shard.BlockSize]),
	} {
		system := vfs.NewMemory(1)
		err := writeShard(openStore(t, system, "/"), invalid)
		if names, _ := system.ReadDir("/"); err == nil || len(names) != 0 {
			t.Errorf("%s: error %v, files %v", name, err, names)
		}
	}
}

func TestCreateShardRefusesAFullDiskAndASecondWriter(t *testing.T) {
	system := vfs.NewMemory(1)
	system.SetCapacity(5 * shard.BlockSize)
	store := openStore(t, system, "/")
	if _, err := store.CreateShard(testID, testOrigin, 6); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("full disk: error %v", err)
	}
	if _, err := store.CreateShard(testID, testOrigin, 1); err != nil {
		t.Fatal(err)
	}
	if _, err := store.CreateShard(testID, testOrigin, 1); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second writer: error %v", err)
	}
}

func FuzzShardFile(f *testing.F) {
	footer := encodeFooter(testID, 0, []byte("descriptor"))
	valid := append([]byte("descriptor"), footer[:]...)
	for _, content := range [][]byte{valid, nil, valid[1:], valid[:len(valid)-1], append([]byte("D"), valid[1:]...)} {
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		system := vfs.NewMemory(1)
		if err := vfs.WriteFileAtomic(system, "/"+formatName(testID, testOrigin), content); err != nil {
			t.Fatal(err)
		}
		store := openStore(t, system, "/")
		if _, _, err := store.ReadDescriptor(testID); errors.Is(err, ErrCorrupt) == bytes.Equal(content, valid) {
			t.Errorf("error %v", err)
		}
		if ids, err := store.ListShards(); len(ids) != 1 {
			t.Errorf("a damaged shard is no longer listed; error %v", err)
		}
	})
}

var testOrigin = Origin{Volume: 4, StripeNumber: 2, RecoveryCount: 1}

func TestNameIsParsedOnlyInItsExactForm(t *testing.T) {
	name := formatName(testID, testOrigin)
	if id, origin, isValid := parseName(name); id != testID || origin != testOrigin || !isValid {
		t.Fatalf("%s has the id %s and the origin %v", name, id, origin)
	}
	for _, other := range []string{"0" + name, name + vfs.TemporarySuffix, name[2:], testID.String() + shardSuffix, "4-2.1.data", shardSuffix} {
		if _, _, isValid := parseName(other); isValid {
			t.Errorf("%s is taken for a shard", other)
		}
	}
}
