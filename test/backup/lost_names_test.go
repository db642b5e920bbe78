package backup

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/indexcopy"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// deleteObjectFiles deletes one file of each of objectNames in the backup, as "admin index delete-unreadable" does.
func (s *site) deleteObjectFiles(objects *targettest.Memory, objectNames ...string) {
	ctx, source := s.t.Context(), s.backUpTo(objects)
	snapshot, err := indexcopy.OpenSnapshot(ctx, source.Repository, source.Manifest.Index, indexcopy.GetCurrentPoint(source.Manifest.Index))
	require.NoError(s.t, err)
	defer snapshot.Close()
	lastFiles := map[string]fileid.ID{}
	require.NoError(s.t, snapshot.VisitFiles(ctx, func(object *names.StoredObject, id fileid.ID) { lastFiles[object.Name] = id }))
	for _, name := range objectNames {
		require.NoError(s.t, s.store.WithCollection(protocol.ObjectCollection).Delete(ctx, lastFiles[name].String()))
	}
}

func TestDeletedSinceReplacesObjectsWhoseFilesAreLost(t *testing.T) {
	t.Parallel()
	s, bucket := startSiteWithObject(t)
	objects, saved := targettest.NewMemory(nil), savedObjects{}
	bucket.putObject(saved, "/photos/single", 100)
	bucket.putObject(saved, "/photos/overwritten", 100)
	bucket.putMultipartObject(saved, "/photos/multipart")
	s.deleteObjectFiles(objects, "single", "multipart", "overwritten")
	source := s.backUpTo(objects)
	bucket.putObject(saved, "/photos/overwritten", 200)
	bucket.requireStatus(http.StatusOK, http.MethodPut, "/photos/single?tagging=",
		[]byte("<Tagging><TagSet><Tag><Key>added</Key><Value>later</Value></Tag></TagSet></Tagging>"))

	require.NoError(t, s.undeleteBucket(source, "photos"))
	require.EqualValues(t, 2, source.Counters.FileCount.Load())
	bucket.requireObjects(saved)
	require.Equal(t, "later", bucket.requireStatus(http.StatusOK, http.MethodGet, "/photos/single?tagging=", nil).GetElement("Value"))
}

func TestRestoreHasTheObjectsOfAReplacedIndexAndOfItsSuccessor(t *testing.T) {
	t.Parallel()
	s, bucket := startSiteWithObject(t)
	objects, saved := targettest.NewMemory(nil), savedObjects{}
	bucket.requireStatus(http.StatusOK, http.MethodPut, "/videos", nil)
	bucket.putMultipartObject(saved, "/videos/multipart")
	for _, name := range []string{"kept", "overwritten", "orphan"} {
		bucket.putObject(saved, "/photos/"+name, 100)
	}
	s.deleteObjectFiles(objects, "orphan")
	saved["/photos/orphan"] = nil

	cluster.Kill(s.IndexNodes...)
	for _, node := range s.IndexNodes {
		node.WipeDisk()
		s.RunCommand(slices.Concat([]string{"bootstrap"}, node.Command[2:], []string{"--start-empty", "--accept-loss"})...)
	}
	cluster.Launch(s.IndexNodes...)
	cluster.WaitUntilReady(s.IndexNodes...)
	cluster.Kill(s.Gateways...)
	cluster.Restart(s.Gateways...)
	s.RunCommand("admin", "access-key", "create", "--id", s.S3AccessKey, "--secret-file", writeLines(t, s.S3SecretKey))
	for _, path := range []string{"/other", "/photos"} {
		bucket.requireStatus(http.StatusOK, http.MethodPut, path, nil)
		bucket.putObject(saved, path+"/overwritten", 200)
	}
	s.backUpTo(objects)

	restored := startSite(t, cluster.Options{HasIndex: true}, restoreFlag)
	require.NoError(t, restored.restoreWithLostDeletes(s.backUpTo(objects)))
	restored.connectToS3(restored).requireObjects(saved)
	restored.RunCommand("admin", "index", "audit")
}

func TestRepeatedRestoreFinishesALoadThatTheIndexHasLost(t *testing.T) {
	t.Parallel()
	s, bucket := startSiteWithObject(t)
	objects, saved := targettest.NewMemory(nil), savedObjects{}
	bucket.putObject(saved, "/photos/cat", 100)
	source, restored := s.backUpTo(objects), startSite(t, cluster.Options{HasIndex: true}, restoreFlag)
	// The result equals that of a finished restore whose index is restored from a point within the load.
	failReads(objects, "data/0000000001/0000000000/")
	require.Error(t, restored.restoreFrom(source, false))
	_, err := clusterclient.Call(t.Context(), restored.store, protocol.ChangeRestore, &protocol.ChangeRestoreRequest{
		Action: protocol.ChangeRestoreRequest_FINISH, RestoreId: source.Manifest.RunId,
		ImportSettings: source.Manifest.Cluster.ImportSettings, NextVolume: source.Manifest.Cluster.NextVolume,
	})
	require.NoError(t, err)
	require.Error(t, restored.restoreFrom(source, false), "the names are still unreadable")
	require.Contains(t, string(restored.RunCommand("status")), "has not loaded all names")

	objects.CheckOperation = nil
	require.NoError(t, restored.restoreFrom(source, false))
	restored.connectToS3(restored).requireObjects(saved)
	require.NotContains(t, string(restored.RunCommand("status")), "has not loaded all names")
}
