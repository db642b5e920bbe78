package backup

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/capture"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func requireBackup(t *testing.T, config capture.Config) *repository.Manifest {
	t.Helper()
	manifest, err := capture.Run(t.Context(), config)
	require.NoError(t, err)
	return manifest
}

func TestConfirmationCoversOnlyReportedDeletes(t *testing.T) {
	t.Parallel()
	s, directory, files := startSite(t, cluster.Options{}), t.TempDir(), map[string][]*savedFile{}
	for _, name := range []string{"thumbnails", "originals", "videos"} {
		s.RunCommand("admin", "collection", "create", name)
		files[name] = saveFiles(t, s.store.WithCollection(name), 100, 10)
	}
	s.runCommand(0, "backup", directory)
	s.deleteFiles(files["thumbnails"]...)
	s.requireFailure(exitRefused, `"thumbnails"`, "backup", directory)
	s.deleteFiles(files["originals"]...)
	s.deleteFiles(files["videos"][:60]...)
	_, report := s.runCommand(exitRefused, "backup", directory, "--retention=0")
	require.Regexp(t, `"thumbnails".*"originals"`, report)
	require.NotContains(t, report, "videos")

	s.deleteFiles(files["videos"][60:]...)
	_, report = s.runCommand(exitRefused, "backup", directory, "--retention=0", "--confirm-erasure")
	require.Contains(t, report, `100 of the 100 files of the collection "videos"`)
	require.NotContains(t, report, "originals")
	require.EqualValues(t, 300, s.runForSummary("backup", "verify", directory).TransferredFileCount, "a run that exits with 6 erases nothing")
	s.runCommand(0, "backup", directory, "--retention=0", "--confirm-erasure")
	require.Zero(t, s.runForSummary("backup", "verify", directory).TransferredFileCount)
}

func TestFailedRunErasesNothingThroughTheNextOne(t *testing.T) {
	t.Parallel()
	s, objects := startSite(t, cluster.Options{}), targettest.NewMemory(nil)
	files, config := saveFiles(t, s.store, 100, 10), s.newBackupConfig(objects)
	config.MassDeletePercent = 20
	requireBackup(t, config)
	s.deleteFiles(files...)
	require.NotEmpty(t, requireBackup(t, config).ErasureRefusal)
	added := saveFiles(t, s.store, 10, 10)

	errCommit := errors.New("the manifest is refused")
	objects.CheckOperation = func(operation, _ string) error {
		if operation == "create" {
			return errCommit
		}
		return nil
	}
	config.ConfirmsErasure = true
	_, err := capture.Run(t.Context(), config)
	require.ErrorIs(t, err, errCommit)

	resumed := s.newBackupConfig(targettest.NewMemory(objects.CopyObjects()))
	require.NotEmpty(t, requireBackup(t, resumed).ErasureRefusal)
	require.EqualValues(t, len(files)+len(added), requireVerified(t, resumed.Target).Counters.FileCount.Load())
	require.Zero(t, resumed.Counters.FileCount.Load(), "it keeps the copies of the failed run")
}

func requireNoData(t *testing.T, objects *targettest.Memory) {
	t.Helper()
	for name := range objects.CopyObjects() {
		assert.NotRegexp(t, `^runs/|^data/.*\.\d+$`, name)
	}
}

func TestObjectsOfAnOvertakenRunAreDeleted(t *testing.T) {
	t.Parallel()
	s, objects := startSite(t, cluster.Options{}), targettest.NewMemory(nil)
	files := saveFiles(t, s.store, 5, 10)
	var overtake sync.Once
	slow := &hookedTarget{Target: objects, beforePut: func(name string) {
		if strings.HasPrefix(name, "data/") {
			overtake.Do(func() {
				for range 2 {
					_, err := capture.Run(t.Context(), s.newBackupConfig(objects))
					assert.NoError(t, err)
				}
			})
		}
	}}
	_, err := capture.Run(t.Context(), s.newBackupConfig(slow))
	require.ErrorIs(t, err, repository.ErrSuperseded)
	s.deleteFiles(files...)
	for range 2 {
		requireBackup(t, s.newBackupConfig(objects))
	}
	requireNoData(t, objects)
}

func TestSegmentsOfADamagedRecordAreDeleted(t *testing.T) {
	t.Parallel()
	s, objects := startSite(t, cluster.Options{}), targettest.NewMemory(nil)
	files, config := saveFiles(t, s.store, 1, 10), s.newBackupConfig(objects)
	id, err := fileid.Parse(files[0].ID)
	require.NoError(t, err)
	require.NoError(t, objects.Put(t.Context(), requireBackup(t, config).FindVolume(id.Volume).Record.Name, []byte("damaged")))
	config.RepairedVolumes = []uint32{id.Volume}
	requireBackup(t, config)
	require.True(t, isStored(t, requireVerified(t, objects), files[0]))
	s.deleteFiles(files...)
	for range 2 {
		requireBackup(t, s.newBackupConfig(objects))
	}
	requireNoData(t, objects)
}

func TestEmptyMountPointIsRefused(t *testing.T) {
	t.Parallel()
	s, directory := startSite(t, cluster.Options{}), t.TempDir()
	saveFiles(t, s.store, 1, 10)
	s.runCommand(0, "backup", directory)
	require.NoError(t, os.RemoveAll(directory))
	s.requireFailure(1, "--new-target", "backup", directory+"/")
	require.NoDirExists(t, directory)
	s.runCommand(0, "backup", directory, "--new-target")
}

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
	deleteObjects := func(first, end int) {
		for index := first; index < end; index++ {
			bucket.requireStatus(http.StatusNoContent, http.MethodDelete, fmt.Sprint("/photos/empty", index), nil)
		}
	}
	deleteObjects(0, 60)
	require.Empty(t, requireBackup(t, config).ErasureRefusal)
	deleteObjects(60, objectCount)
	require.Contains(t, requireBackup(t, config).ErasureRefusal, "110 empty objects of the 111 S3 objects were deleted")
	config.ConfirmsErasure = true
	require.Empty(t, requireBackup(t, config).ErasureRefusal)
}
