package storage

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func TestDeleteIsRetriedAfterARefusedIndexRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMemory(1)
		r := openReplica(t, memory)
		mustStore(t, r, 1, 100)
		mustStore(t, r, 2, 100)
		require.NoError(t, r.checkpoint())
		memory.SetHook(func(operation vfs.Operation, name string) error {
			if operation == vfs.OperationRead && name == testIndexPath {
				return syscall.ENOMEM
			}
			return nil
		})
		r.StartDelete([]uint32{1})
		assert.ErrorIs(t, r.Delete([]uint32{2}), ErrOverloaded)
		time.Sleep(time.Minute)
		memory.SetHook(nil)
		time.Sleep(time.Minute)

		recovered := openReplica(t, memory.Clone())
		requireReadError(t, recovered, 1, ErrDeleted)
		requireReadError(t, recovered, 2, ErrDeleted)
	})
}
