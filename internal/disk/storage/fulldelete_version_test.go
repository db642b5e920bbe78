package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestTinyFileIsDeletedOnAFullDiskAtClusterVersion2(t *testing.T) {
	const fileCount, oneByteKey = 200, 200
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMemory(1)
		r := openReplica(t, memory)
		require.Equal(t, version.Cluster2, r.disk.options.ClusterVersion.Get())
		storeFiles(t, r, fileCount, 100)
		mustStore(t, r, oneByteKey, 1)
		time.Sleep(3 * journalPeriod) // The journal is removed.
		memory.SetCapacity(0)
		require.NoError(t, r.PersistDelete(0))
		knownbug.ExpectFailure(t, "A delete can get 503 on two completely full disks", func(t require.TestingT) {
			require.NoError(t, r.PersistDelete(oneByteKey))
		})
	})
}
