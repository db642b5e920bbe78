package backup

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestMassDeleteOfEmptyObjectsSuspendsErasure(t *testing.T) {
	t.Parallel()
	const objectCount = 110
	s, bucket := startSiteWithObject(t)
	config := s.newBackupConfig(targettest.NewMemory(nil))
	config.Retention, config.MassDeletePercent = time.Hour, 20
	for index := range objectCount {
		bucket.requireStatus(http.StatusOK, http.MethodPut, fmt.Sprint("/photos/empty", index), nil)
	}
	requireBackup(t, config)
	for index := range objectCount {
		bucket.requireStatus(http.StatusNoContent, http.MethodDelete, fmt.Sprint("/photos/empty", index), nil)
	}
	// A backup counts an object once the index has deleted its file, so the last delete is that of an object with content.
	bucket.requireStatus(http.StatusNoContent, http.MethodDelete, "/photos/first", nil)
	cluster.WaitUntil(t, waitTimeout, "a backup counts the deleted object with content", func() bool {
		return slices.ContainsFunc(requireBackup(t, config).RecentDeletes, func(count *repository.DeleteCount) bool {
			return count.Collection != protocol.IndexCollection
		})
	})
	refusal := requireBackup(t, config).ErasureRefusal
	knownbug.ExpectFailure(t, "A backup does not count deleted empty S3 objects", "Should NOT be empty", func(t require.TestingT) {
		require.NotEmpty(t, refusal)
	})
}
