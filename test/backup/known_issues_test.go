package backup

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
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

func TestTruncatedIDOfAFileThatWasNeverImportedIsRefused(t *testing.T) {
	t.Parallel()
	s, objects := startSite(t, cluster.Options{}, reservingFlag), targettest.NewMemory(nil)
	source, restored := s.backUpTo(objects), startSite(t, cluster.Options{}, restoreFlag)
	truncated := &savedFile{FileInfo: client.FileInfo{ID: "7,abcd123456"}} // The whole id is 7,abcd12345678.
	err := restored.restoreFrom(source, false, truncated)
	const title = "`restore --exclude` accepts a truncated id of a file that was never imported"
	knownbug.ExpectFailure(t, title, "An error is expected but got nil", func(t require.TestingT) { require.Error(t, err) })
}

func TestMapThatIsDamagedDuringARestoreIsNotReferenced(t *testing.T) {
	t.Parallel()
	s, objects := startSite(t, cluster.Options{}, reservingFlag), targettest.NewMemory(nil)
	s.importNeedles(true, listNeedles(2)...)
	source := s.backUpTo(objects)
	volume, err := source.Repository.ReadVolume(t.Context(), source.Manifest.FindVolume(s.lookUpImport().Parts[0].Volume))
	require.NoError(t, err)
	require.Len(t, volume.Segments, 1)
	restored := startSite(t, cluster.Options{}, restoreFlag)
	var isDamaged atomic.Bool
	objects.CheckOperation = func(operation, name string) error {
		if operation != "get" || !strings.HasPrefix(name, volume.Segments[0].Name) {
			return nil
		}
		// The damage starts once the restore has created the import volume.
		imported, err := protocol.LookupImport.CallAny(t.Context(), restored.store.MetadataNodes(), &protocol.LookupImportRequest{Source: importedVolume})
		if err == nil && len(imported.Parts) > 0 {
			isDamaged.Store(true)
			return syscall.EIO
		}
		return err
	}
	require.NoError(t, restored.restoreFrom(source, true))
	require.True(t, isDamaged.Load())
	imported := restored.lookUpImport()
	knownbug.ExpectFailure(t, "A map that is damaged during a restore leaves its volume at 503", "names the skipped map", func(t require.TestingT) {
		require.True(t, imported.State.GetMapFile() == 0 || imported.Settings.IsSuspended, "the import names the skipped map, and is not suspended")
	})
}
