package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/capture"
	"github.com/mosaic-lens/smalti/internal/backup/indexcopy"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/backup/restore"
	"github.com/mosaic-lens/smalti/internal/backup/target"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// hookedTarget calls beforePut for one of several users of a target.
type hookedTarget struct {
	target.Target
	beforePut func(name string)
}

func (h *hookedTarget) Put(ctx context.Context, name string, content []byte) error {
	h.beforePut(name)
	return h.Target.Put(ctx, name, content)
}

func listPointNames(t *testing.T, source restore.Source, point *repository.IndexPoint) (objectNames []string) {
	t.Helper()
	snapshot, err := indexcopy.OpenSnapshot(t.Context(), source.Repository, source.Manifest.Index, point)
	require.NoError(t, err)
	defer snapshot.Close()
	require.NoError(t, snapshot.VisitObjects(func(string) bool { return true }, "", func(object *names.StoredObject) error {
		objectNames = append(objectNames, object.Name)
		return nil
	}))
	return objectNames
}

// startSiteWithObject saves the object "first" in the bucket "photos".
func startSiteWithObject(t *testing.T) (*site, *bucketClient) {
	s := startSite(t, cluster.Options{HasIndex: true})
	bucket := s.connectToS3(s)
	bucket.requireStatus(http.StatusOK, http.MethodPut, "/photos", nil)
	bucket.putObject(savedObjects{}, "/photos/first", 10)
	return s, bucket
}

func TestNameStaysWhileTheIndexKeepsTheFilesOfItsObject(t *testing.T) {
	t.Parallel()
	s, bucket := startSiteWithObject(t)
	objects := targettest.NewMemory(nil)
	bucket.putMultipartObject(savedObjects{}, "/photos/multipart")
	requireBackup(t, s.newBackupConfig(objects))
	bucket.deleteObject(savedObjects{}, "/photos/multipart") // Its parts stay for hours.
	for range 3 {
		requireBackup(t, s.newBackupConfig(objects))
	}
	source := requireVerified(t, objects)
	require.Contains(t, listPointNames(t, source, source.Manifest.Index.Points[0]), "multipart")
}

func TestEarlierStatesOfTheIndexAreErasedAfterTheRetention(t *testing.T) {
	t.Parallel()
	s, bucket := startSiteWithObject(t)
	config := s.newBackupConfig(targettest.NewMemory(nil))
	first := indexcopy.GetCurrentPoint(requireBackup(t, config).Index)
	bucket.deleteObject(savedObjects{}, "/photos/first")
	cluster.WaitUntil(t, waitTimeout, "the first state is erased", func() bool {
		return requireBackup(t, config).Index.Points[0].Sequence != first.Sequence
	})
	requireVerified(t, config.Target)
}

func TestBackupAfterARollbackKeepsBothHistoriesOfTheIndexApart(t *testing.T) {
	t.Parallel()
	s, bucket := startSiteWithObject(t)
	objects := targettest.NewMemory(nil)
	requireBackup(t, s.newBackupConfig(objects))
	cluster.Stop(s.Nodes()...)
	for _, node := range s.Nodes() {
		node.BackUpDisk()
	}
	cluster.Restart(s.Nodes()...)
	// Empty objects need no volume, whose id the cluster would reuse.
	for index := range 200 {
		bucket.putObject(savedObjects{}, fmt.Sprint("/photos/undone-", index), 0)
	}
	requireBackup(t, newSite(t, s.Cluster).newBackupConfig(objects))
	// A gateway that keeps running has seen the lost commands, and would halt the nodes.
	cluster.Kill(append(s.Nodes(), s.Gateways...)...)
	for _, node := range s.Nodes() {
		node.RollBackDisk()
	}
	cluster.Restart(s.Nodes()...)
	cluster.Restart(s.Gateways...)
	bucket.putObject(savedObjects{}, "/photos/later", 0)
	config := newSite(t, s.Cluster).newBackupConfig(objects)
	for _, summary := range requireVerified(t, objects).Manifest.Volumes {
		config.RepairedVolumes = append(config.RepairedVolumes, summary.Volume)
	}
	require.Contains(t, requireBackup(t, config).ErasureRefusal, "diverged")

	source := requireVerified(t, objects)
	points := source.Manifest.Index.Points
	require.Equal(t, []string{"first", "later"}, listPointNames(t, source, points[len(points)-1]))
	require.Len(t, listPointNames(t, source, points[len(points)-2]), 201)
}

func TestVolumesAreCopiedAlthoughTheIndexFails(t *testing.T) {
	t.Parallel()
	s, _ := startSiteWithObject(t)
	saveFiles(t, s.store, 5, 10)
	objects, errIndex := targettest.NewMemory(nil), errors.New("a file of the index is refused")
	objects.CheckOperation = func(operation, name string) error {
		if operation == "put" && strings.HasPrefix(name, "data/0000000001/0000000000/") {
			return errIndex
		}
		return nil
	}
	failing := s.newBackupConfig(objects)
	_, err := capture.Run(t.Context(), failing)
	require.ErrorIs(t, err, errIndex)
	require.EqualValues(t, 6, failing.Counters.FileCount.Load())
	_, err = openSource(t.Context(), objects)
	require.ErrorIs(t, err, repository.ErrNoBackup)
}

// Without volume servers, the archive can neither advance nor be read.
func TestIndexIsSavedWithoutItsArchive(t *testing.T) {
	t.Parallel()
	s := startSite(t, cluster.Options{HasIndex: true})
	bucket := s.connectToS3(s)
	requireBackup(t, s.newBackupConfig(targettest.NewMemory(nil))) // A cluster's first backup needs volume servers for its ceiling.
	bucket.requireStatus(http.StatusOK, http.MethodPut, "/photos", nil)
	// The metadata of these empty objects takes two pages.
	var expected []string
	for index := range 700 {
		expected = append(expected, fmt.Sprintf("%03d", index))
		bucket.requireStatus(http.StatusOK, http.MethodPut, "/photos/"+expected[index], nil, "X-Amz-Meta-Text", strings.Repeat("a", 1900))
	}
	cluster.Kill(s.VolumeServers...)
	objects := targettest.NewMemory(nil)
	require.Greater(t, len(requireBackup(t, s.newBackupConfig(objects)).Index.Files), 1)
	source := requireVerified(t, objects)
	require.Equal(t, expected, listPointNames(t, source, indexcopy.GetCurrentPoint(source.Manifest.Index)))
}
