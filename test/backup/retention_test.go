package backup

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/backup/target"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const exitRefused = 6

func TestMassDeleteSuspendsErasureUntilItIsConfirmed(t *testing.T) {
	t.Parallel()
	s, directory := startSite(t, cluster.Options{}), t.TempDir()
	files := saveFiles(t, s.store, 300, 10)
	countStoredFiles := func() int64 { return s.runForSummary("backup", "verify", directory).TransferredFileCount }
	s.runCommand(0, "backup", directory)
	s.deleteFiles(files[:60]...)
	for range 2 {
		require.EqualValues(t, 240, s.runForSummary("backup", directory).FileCount)
	}
	require.EqualValues(t, 300, countStoredFiles(), "within the retention")

	s.deleteFiles(files[60:120]...)
	s.requireFailure(exitRefused, "120 of the 300 files", "backup", directory, "--confirm-erasure")
	added := saveFiles(t, s.store, 1, 10)
	s.requireFailure(exitRefused, "120 of the 300 files", "backup", directory, "--retention=0")
	require.EqualValues(t, 301, countStoredFiles())

	s.deleteFiles(added...)
	s.runCommand(0, "backup", directory, "--retention=0", "--confirm-erasure")
	require.EqualValues(t, 181, countStoredFiles(), "no backup erases what it has found deleted itself")
	s.runCommand(0, "backup", directory, "--retention=0")
	require.EqualValues(t, 180, countStoredFiles())
}

func TestDivergedHistoryErasesNothingUntilItIsConfirmed(t *testing.T) {
	t.Parallel()
	s, directory := startSite(t, cluster.Options{}), t.TempDir()
	saveFiles(t, s.store, 5, 10)
	cluster.Stop(s.Nodes()...)
	for _, node := range s.Nodes() {
		node.BackUpDisk()
	}
	cluster.Restart(s.Nodes()...)
	lost := saveFiles(t, newSite(t, s.Cluster).store, 3, 10)
	s.runCommand(0, "backup", directory)
	cluster.Kill(s.Nodes()...)
	for _, node := range s.Nodes() {
		node.RollBackDisk()
	}
	cluster.Restart(s.Nodes()...)

	// The cluster gives the ids of the lost volumes to new ones, unless a server was slow to start.
	added := saveFiles(t, newSite(t, s.Cluster).store, 20, 10)
	refusal, err := s.newCommand("backup", directory, "--retention=0").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(refusal), "diverged")
	requireStored := func(files []*savedFile, expected bool) {
		source := requireVerified(t, target.Directory(directory))
		for _, file := range files {
			require.Equal(t, expected, isStored(t, source, file), file.ID)
		}
	}
	requireStored(lost, true)
	output, _ := s.runCommand(0, "restore", directory, "--deleted-since=1h", "--collection=default")
	s.requireFiles(mapFiles(t, output, lost))

	_, volumes, _ := strings.Cut(string(refusal), "the volumes ")
	volumes, _, _ = strings.Cut(cmp.Or(volumes, "0"), " ")
	s.requireFailure(exitRefused, "a diverged history", "backup", directory, "--retention=0", "--repair", volumes)
	requireStored(added, true)
	for range 2 {
		s.runCommand(0, "backup", directory, "--retention=0", "--confirm-erasure")
	}
	requireStored(lost, false)

	startSite(t, cluster.Options{}).requireFailure(1, "another cluster", "backup", directory)
}

// mapFiles requires that output maps exactly the ids of files, and returns those files with their new ids.
func mapFiles(t *testing.T, output string, files []*savedFile) (mapped []*savedFile) {
	t.Helper()
	require.Equal(t, len(files), strings.Count(output, "\n"), output)
	for _, file := range files {
		_, rest, isFound := strings.Cut(output, file.ID+"\t")
		require.True(t, isFound, "%s is not in\n%s", file.ID, output)
		saved := &savedFile{FileInfo: file.FileInfo, seed: file.seed}
		saved.ID, _, _ = strings.Cut(rest, "\n")
		mapped = append(mapped, saved)
	}
	return mapped
}

func TestDeletedFilesReturnUnderNewIDs(t *testing.T) {
	t.Parallel()
	s, directory := startSite(t, cluster.Options{}, "--first-volume-id=100"), t.TempDir()
	s.RunCommand("admin", "collection", "create", "stories", "--private", "--ttl=2h", "--cache-max-age=24h")
	expired := saveFiles(t, s.store.WithTTL(time.Second), 1, 10)
	files, imported, stories := saveFiles(t, s.store, 5, 1000), s.importFiles(7, 1, 3), saveFiles(t, s.store.WithCollection("stories").WithTTL(time.Hour), 1, 10)
	s.runCommand(0, "backup", directory)
	s.deleteFiles(files[0])
	s.runCommand(0, "backup", directory)
	since := time.Now().Add(time.Millisecond).Format(time.RFC3339Nano)
	s.deleteFiles(files[1], imported[0], stories[0])
	s.runCommand(0, "backup", directory)
	s.deleteFiles(files[2], imported[1])
	cluster.WaitUntil(t, waitTimeout, "a file expires", func() bool {
		return checkFile(t.Context(), s.store, &savedFile{FileInfo: expired[0].FileInfo, isDeleted: true}) == nil
	})

	s.requireFailure(2, "with its zone", "restore", directory, "--deleted-since=2027-01-09 12:00", "--collection=default")
	s.requireFailure(1, "no collection", "restore", directory, "--deleted-since", since, "--collection=typo")
	output, _ := s.runCommand(0, "restore", directory, "--deleted-since", since, "--collection=default")
	s.requireFiles(mapFiles(t, output, []*savedFile{files[1], files[2], imported[0], imported[1]}))

	output, errorOutput := s.runCommand(3, "restore", directory, "--deleted-since=1h", "--ids", writeLines(t, files[0].ID, files[3].ID, imported[1].ID, stories[0].ID))
	require.Contains(t, errorOutput, "Not saved: "+files[3].ID)
	saved := mapFiles(t, output, []*savedFile{stories[0], files[0], imported[1]})
	s.requireFiles(slices.Concat(saved, files, imported, stories))
	_, err := s.store.Get(t.Context(), saved[0].ID)
	require.ErrorIs(t, err, client.ErrUnauthorized)
	info, err := s.store.StatAsOwner(t.Context(), saved[0].ID)
	require.NoError(t, err)
	require.Regexp(t, `max-age=3[56]\d\d$`, info.CacheControl, "the file keeps its expiry")
}

func TestDeletedObjectsReturnByName(t *testing.T) {
	t.Parallel()
	s, directory, objects := startSite(t, cluster.Options{HasIndex: true}), t.TempDir(), savedObjects{}
	bucket := s.connectToS3(s)
	for _, name := range []string{"/photos", "/removed"} {
		bucket.requireStatus(http.StatusOK, http.MethodPut, name, nil)
	}
	for index, path := range []string{"/photos/a/empty", "/photos/a/early", "/photos/a/replaced", "/photos/other", "/removed/a/1"} {
		bucket.putObject(objects, path, int64(index))
	}
	bucket.putMultipartObject(objects, "/photos/a/multipart")
	s.runCommand(0, "backup", directory)
	bucket.deleteObject(objects, "/photos/a/early")
	s.runCommand(0, "backup", directory)
	since := time.Now().Add(time.Millisecond).Format(time.RFC3339Nano)
	bucket.putObject(objects, "/photos/a/replaced", 50)
	bucket.deleteObject(objects, "/photos/other")
	deleted := []string{"/photos/a/empty", "/photos/a/multipart", "/removed/a/1"}
	for _, path := range deleted {
		bucket.deleteObject(savedObjects{}, path)
	}
	bucket.requireStatus(http.StatusNoContent, http.MethodDelete, "/removed", nil)
	s.runCommand(0, "backup", directory)

	arguments := []string{"restore", directory, "--deleted-since", since, "--bucket=photos,removed", "--prefix=a/"}
	output, _ := s.runCommand(0, arguments...)
	require.ElementsMatch(t, deleted, strings.Fields(strings.ReplaceAll(output, "s3:/", "")))
	bucket.requireObjects(objects)
	output, _ = s.runCommand(0, arguments...)
	require.Empty(t, output)
	s.runCommand(0, "admin", "index", "audit")
	s.requireFailure(1, fmt.Sprintf("%q", "typo"), "restore", directory, "--deleted-since=1h", "--bucket=typo")
}
