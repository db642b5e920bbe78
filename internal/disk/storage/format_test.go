package storage

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func openReplicaOfPreviousFormat(t *testing.T, memory *vfs.Memory) *ReplicaStore {
	disk, err := OpenDisk(makeOptions(memory))
	require.NoError(t, err)
	require.NoError(t, disk.Close())
	require.NoError(t, writeIdentity(memory, disk.identity.withFormatVersion(previousFormatVersion), identityCopyPath, identityPath))
	return openReplica(t, memory)
}

// checkUpgradeAfterPowerLoss returns an error if release 0.1.0 would open a disk that has a file of the current format.
func checkUpgradeAfterPowerLoss(t *testing.T, skipped skippedSync) error {
	memory := vfs.NewMemory(1)
	r := openReplicaOfPreviousFormat(t, memory)
	memory.SetHook(func(operation vfs.Operation, name string) error {
		if operation == skipped.operation && strings.HasSuffix(name, skipped.suffix) {
			return vfs.SkipOperation
		}
		return nil
	})
	mustStore(t, r, 2, 100)
	crashed := crashClone(memory, vfs.DropUnsynced)
	for _, path := range []string{identityPath, identityCopyPath} {
		if id, err := readIdentity(crashed, path); id.FormatVersion != currentFormatVersion {
			return errors.Join(fmt.Errorf("%s has format version %d", path, id.FormatVersion), err)
		}
	}
	return nil
}

func TestUpgradeIsDurableAndNeedsEverySync(t *testing.T) {
	require.NoError(t, checkUpgradeAfterPowerLoss(t, skippedSync{}))
	for _, skipped := range []skippedSync{
		{operation: vfs.OperationSync, suffix: identityFileName + vfs.TemporarySuffix},
		{operation: vfs.OperationSync, suffix: identityCopyName + vfs.TemporarySuffix},
		{operation: vfs.OperationSyncDir},
	} {
		require.Error(t, checkUpgradeAfterPowerLoss(t, skipped), skipped)
	}
}

func TestUnknownRecordKindIsRefused(t *testing.T) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	mustStore(t, r, 1, 100)
	h, payload := encodeTombstones([]uint32{1})
	h[8] = 99
	require.NoError(t, r.committer.commitAll([]*request{{operation: operationCopy, header: h, payload: payload}}))
	crashed := crashClone(memory, vfs.DropUnsynced)
	_, err := OpenDisk(makeOptions(crashed))
	require.ErrorIs(t, err, ErrNewerFormat)
	require.ErrorContains(t, err, "unknown kind 99")
	require.Equal(t, getUsedBytes(memory), getUsedBytes(crashed), "the record was cut off")
}

func TestDeleteReadsNoRecord(t *testing.T) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	sizes := []int{0, 100, maxUnchunkedLength + 1, ExtentSize - 1, ExtentSize, ExtentSize + 1, ExtentSize + extentBlockSize + 5}
	for key, size := range sizes {
		mustStore(t, r, uint32(key), size)
	}
	require.NoError(t, r.checkpoint())
	memory.SetHook(func(operation vfs.Operation, name string) error {
		assert.False(t, operation == vfs.OperationRead && name != testIndexPath, "%s was read", name)
		return nil
	})
	defer memory.SetHook(nil)
	for key, size := range sizes {
		for _, expectedErr := range []error{nil, ErrDeleted} {
			actual, err := r.GetSize(uint32(key))
			require.ErrorIs(t, err, expectedErr)
			require.EqualValues(t, size, actual)
			require.NoError(t, r.Delete([]uint32{uint32(key)}))
		}
	}
}
