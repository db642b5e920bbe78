package backup

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/indexcopy"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// replaceIndex bootstraps the index nodes on empty disks with flags, and restarts them and the gateways.
func (s *site) replaceIndex(flags ...string) {
	cluster.Kill(s.IndexNodes...)
	for _, node := range s.IndexNodes {
		node.WipeDisk()
		s.RunCommand(slices.Concat([]string{"bootstrap"}, node.Command[2:], flags, []string{"--accept-loss"})...)
	}
	cluster.Launch(s.IndexNodes...)
	cluster.WaitUntilReady(s.IndexNodes...)
	cluster.Kill(s.Gateways...)
	cluster.Restart(s.Gateways...)
}

func TestRestoreHasTheObjectsOfAReplacedIndexWhoseSuccessorWasRestored(t *testing.T) {
	t.Parallel()
	s, bucket := startSiteWithObject(t)
	directory, saved := t.TempDir(), savedObjects{}
	s.runCommand(0, "backup", directory)
	replacedHistoryID := indexcopy.GetCurrentPoint(s.backUpTo(targettest.NewMemory(nil)).Manifest.Index).HistoryId

	s.replaceIndex("--start-empty")
	s.RunCommand("admin", "access-key", "create", "--id", s.S3AccessKey, "--secret-file", writeLines(t, s.S3SecretKey))
	bucket.requireStatus(http.StatusOK, http.MethodPut, "/other", nil)
	bucket.putObject(saved, "/other/second", 100)
	// A backup waits until the archive has all earlier operations. This one has a separate target.
	successor := indexcopy.GetCurrentPoint(s.backUpTo(targettest.NewMemory(nil)).Manifest.Index)
	require.NotEqual(t, replacedHistoryID, successor.HistoryId)
	point := archive.Point{HistoryID: successor.HistoryId, Sequence: successor.Sequence}
	for _, node := range s.IndexNodes {
		node.Command = append(node.Command, "--restore-point", point.String())
	}
	s.replaceIndex()
	bucket.putObject(saved, "/other/third", 100)

	restored := startSite(t, cluster.Options{HasIndex: true}, restoreFlag)
	s.requireFailure(6, "replaced by an empty one", "backup", directory)
	restored.requireFailure(2, "pass --accept-loss and --accept-lost-deletes", "restore", directory)
	restored.requireFailure(2, "pass --accept-lost-deletes", "restore", directory, "--accept-loss")
	restored.runCommand(0, "restore", directory, "--accept-loss", "--accept-lost-deletes")
	restoredBucket := restored.connectToS3(restored)
	restoredBucket.requireObjects(saved)
	restoredBucket.requireStatus(http.StatusOK, http.MethodGet, "/photos/first", nil)
}
