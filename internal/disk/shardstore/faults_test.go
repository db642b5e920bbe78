package shardstore

import (
	"bytes"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
)

// maxErrno is Linux's highest.
const maxErrno = 133

// injectFault writes, repairs, reads and removes a shard while the call numbered faultIndex fails. It returns false if there were fewer calls.
func injectFault(t *testing.T, faultIndex int, errno syscall.Errno) bool {
	system, callCount := vfs.NewMemory(1), 0
	store := openStore(t, system, "/")
	description := fmt.Sprintf("errno %d at call %d", errno, faultIndex)
	system.SetHook(func(vfs.Operation, string) error {
		if callCount++; callCount-1 == faultIndex {
			return errno
		}
		return nil
	})
	survivesPowerLoss := func() bool {
		crashed := system.Clone()
		crashed.Crash(vfs.DropUnsynced)
		return hasIntactShard(t, openStore(t, crashed, "/"))
	}

	isCommitted := false
	for range 2 {
		isCommitted = writeShard(store, newBlocks()) == nil || isCommitted
		require.True(t, survivesPowerLoss() || !isCommitted, "%s: a committed shard is lost", description)
	}
	require.True(t, isCommitted, "%s: one fault fails both writes", description)
	if ids, err := store.ListShards(); err == nil {
		require.Equal(t, []shard.ID{testID}, ids, description)
	}
	if descriptor, _, err := store.ReadDescriptor(testID); err == nil {
		require.Equal(t, "descriptor", string(descriptor), description)
	} else {
		require.NotErrorIs(t, err, ErrCorrupt, description)
	}
	if blocks := make([]byte, testBlockCount*shard.BlockSize); store.ReadBlocks(testID, 0, blocks) == nil {
		require.True(t, bytes.Equal(newBlocks(), blocks), "%s: the blocks differ", description)
	}
	// ENOENT reports that the file is already removed.
	if store.RemoveShard(testID) == nil && errno != syscall.ENOENT {
		require.False(t, survivesPowerLoss(), "%s: a removed shard returns", description)
	}
	return callCount > faultIndex
}

// By default each call gets one errno of each class. SMALTI_TEST_FULL_SIZE tests all of them.
func TestEveryCallSurvivesEveryErrno(t *testing.T) {
	errnos := []syscall.Errno{syscall.ENOSPC, syscall.EMFILE, syscall.ENOENT, syscall.EEXIST}
	if os.Getenv("SMALTI_TEST_FULL_SIZE") != "" {
		errnos = nil
		for errno := range syscall.Errno(maxErrno) {
			errnos = append(errnos, errno+1)
		}
	}
	callIndex := 0
	for ; injectFault(t, callIndex, syscall.EIO); callIndex++ {
		for _, errno := range errnos {
			injectFault(t, callIndex, errno)
		}
	}
	require.Greater(t, callIndex, 20, "the hook misses calls")
}
