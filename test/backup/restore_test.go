package backup

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/backup/capture"
	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/indexcopy"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/backup/restore"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func (s *site) backUpTo(objects *targettest.Memory) restore.Source {
	config := s.newBackupConfig(objects)
	config.Retention = time.Hour
	_, err := capture.Run(s.t.Context(), config)
	require.NoError(s.t, err)
	source, err := openSource(s.t.Context(), objects)
	require.NoError(s.t, err)
	return source
}

func (s *site) restoreFrom(source restore.Source, skipsDamage bool, excluded ...*savedFile) error {
	return s.runRestore(restore.Config{Source: source, SkipsDamage: skipsDamage}, excluded)
}

// restoreWithLostDeletes requires that the restore refuses source, and repeats it with AcceptsLostDeletes.
func (s *site) restoreWithLostDeletes(source restore.Source, excluded ...*savedFile) error {
	require.ErrorIs(s.t, s.restoreFrom(source, false, excluded...), restore.ErrLostDeletes)
	return s.runRestore(restore.Config{Source: source, AcceptsLostDeletes: true}, excluded)
}

func (s *site) runRestore(config restore.Config, excluded []*savedFile) error {
	config.Cluster, config.Volumes, config.OnSkip = s.store, allVolumes, func(uint32, error) {}
	for _, file := range excluded {
		id, err := fileid.ParseAny(file.ID)
		require.NoError(s.t, err)
		config.ExcludedIDs, file.isDeleted = append(config.ExcludedIDs, id), true
	}
	isFinished, err := restore.Run(s.t.Context(), config)
	require.Equal(s.t, err == nil, isFinished, "%v", err)
	return err
}

func (s *site) undeleteBucket(source restore.Source, bucket string) error {
	return restore.Undelete(s.t.Context(), restore.UndeleteConfig{
		Source: source, Cluster: s.store, Buckets: []string{bucket}, OnObject: func(string, string) error { return nil },
	})
}

// failReads makes the objects whose names start with prefix unreadable, as a bad sector does.
func failReads(objects *targettest.Memory, prefix string) {
	objects.CheckOperation = func(operation, name string) error {
		if operation == "get" && strings.HasPrefix(name, prefix) {
			return syscall.EIO
		}
		return nil
	}
}

func getVolume(t *testing.T, file *savedFile) uint32 {
	id, err := fileid.ParseAny(file.ID)
	require.NoError(t, err)
	return id.Volume
}

func TestDamagedIndexCostsOnlyTheNamesOfItsBackup(t *testing.T) {
	t.Parallel()
	s, objects, saved := startSite(t, cluster.Options{HasIndex: true}), targettest.NewMemory(nil), savedObjects{}
	files, s3 := saveFiles(t, s.store, 5, 1000), s.connectToS3(s)
	s3.requireStatus(http.StatusOK, http.MethodPut, "/photos", nil)
	s3.putObject(saved, "/photos/kept", 1000)
	s.backUpTo(objects)
	s3.putObject(savedObjects{}, "/photos/later", 1000)
	source := s.backUpTo(objects)
	failReads(objects, "data/0000000002/0000000000/")

	restored := startSite(t, cluster.Options{HasIndex: true}, restoreFlag)
	require.ErrorIs(t, restored.restoreFrom(source, false), repository.ErrDamaged)
	restored.requireFiles(files)
	restored.connectToS3(restored).requireStatus(http.StatusServiceUnavailable, http.MethodGet, "/photos/kept", nil)
	require.NoError(t, restored.restoreFrom(source, true))
	saved["/photos/later"] = nil
	restored.connectToS3(restored).requireObjects(saved)
}

func TestEarlierIndexRestoresNoOutdatedBucketSettings(t *testing.T) {
	t.Parallel()
	s, objects, saved := startSite(t, cluster.Options{HasIndex: true}), targettest.NewMemory(nil), savedObjects{}
	s3 := s.connectToS3(s)
	s3.requireStatus(http.StatusOK, http.MethodPut, "/photos", nil)
	s3.putObject(saved, "/photos/cat.jpg", 1000)
	const rule = "<Rule><Status>Enabled</Status><Filter><Prefix>tmp/</Prefix></Filter><Expiration><Days>1</Days></Expiration></Rule>"
	s3.requireStatus(http.StatusOK, http.MethodPut, "/photos?lifecycle=", []byte("<LifecycleConfiguration>"+rule+"</LifecycleConfiguration>"))
	s.RunCommand("admin", "bucket", "set", "photos", "--public")
	s.backUpTo(objects)
	s3.requireStatus(http.StatusNoContent, http.MethodDelete, "/photos?lifecycle=", nil)
	source := s.backUpTo(objects)
	failReads(objects, "data/0000000002/0000000000/")

	restored := startSite(t, cluster.Options{HasIndex: true}, restoreFlag)
	require.NoError(t, restored.restoreFrom(source, true))
	s3 = restored.connectToS3(restored)
	s3.requireObjects(saved)
	response, err := http.Get(s3.Endpoint + "/photos/cat.jpg")
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusForbidden, response.StatusCode)
	s3.requireStatus(http.StatusNotFound, http.MethodGet, "/photos?lifecycle=", nil)
}

func TestOnlyNamedAccessKeysAreRestored(t *testing.T) {
	t.Parallel()
	s, directory := startSite(t, cluster.Options{HasIndex: true}), t.TempDir()
	s.connectToS3(s).requireStatus(http.StatusOK, http.MethodPut, "/photos", nil)
	s.runCommand(0, "backup", directory)
	restored := startSite(t, cluster.Options{HasIndex: true}, restoreFlag)
	_, report := restored.runCommand(0, "restore", directory, "--accept-loss")
	restored.connectToS3(s).requireStatus(http.StatusForbidden, http.MethodGet, "/photos", nil)
	require.Contains(t, report, s.S3AccessKey)

	restored.requireFailure(2, `no access key "typo"`, "restore", directory, "--accept-loss", "--access-keys=typo")
	restored.runCommand(0, "restore", directory, "--accept-loss", "--access-keys", s.S3AccessKey)
	require.Eventually(t, func() bool {
		response, err := restored.connectToS3(s).SendRequest(t.Context(), http.MethodGet, "/photos", nil)
		return err == nil && response.Status == http.StatusOK
	}, waitTimeout, 10*time.Millisecond)
}

func TestRestoreRevivesNoRevokedReadKeyOrPublicAccess(t *testing.T) {
	t.Parallel()
	s, directory := startSite(t, cluster.Options{HasIndex: true}), t.TempDir()
	s.RunCommand("admin", "collection", "create", "stories", "--private")
	readKey, files := s.RunCommand("admin", "collection", "key", "stories"), saveFiles(t, s.store.WithCollection("stories"), 1, 100)
	s.connectToS3(s).requireStatus(http.StatusOK, http.MethodPut, "/photos", nil)
	s.connectToS3(s).requireStatus(http.StatusOK, http.MethodPut, "/photos/cat.jpg", []byte("cat"))
	s.RunCommand("admin", "bucket", "set", "photos", "--public")
	s.runCommand(0, "backup", directory)

	restored, arguments := startSite(t, cluster.Options{HasIndex: true}, restoreFlag), []string{"restore", directory, "--accept-loss"}
	readAnonymously := func() int {
		status, _ := cluster.SendRequest(http.MethodGet, restored.connectToS3(restored).Endpoint+"/photos/cat.jpg", nil, "")
		return status
	}
	_, report := restored.runCommand(0, arguments...)
	assert.NotEqual(t, readKey, restored.RunCommand("admin", "collection", "key", "stories"))
	require.Equal(t, http.StatusForbidden, readAnonymously())
	require.Contains(t, report, "the read key of the collection stories")
	require.Contains(t, report, "the public access to the bucket photos")
	restored.requireFiles(files)

	restored.requireFailure(2, `no private collection "typo"`, append(arguments, "--read-keys=typo")...)
	restored.requireFailure(2, `no bucket "typo"`, append(arguments, "--public-buckets=typo")...)
	arguments = append(arguments, "--read-keys=stories", "--public-buckets=photos")
	// The flags apply after the end of a restore, and in its first run.
	for _, restored = range []*site{restored, startSite(t, cluster.Options{HasIndex: true}, restoreFlag)} {
		restored.runCommand(0, arguments...)
		require.Equal(t, readKey, restored.RunCommand("admin", "collection", "key", "stories"))
		cluster.WaitUntil(t, waitTimeout, "the bucket is public", func() bool { return readAnonymously() == http.StatusOK })
	}
}

func TestExcludedIDOfAnUnreadableVolumeCostsOnlyThatVolume(t *testing.T) {
	t.Parallel()
	s, objects := startSite(t, cluster.Options{}), targettest.NewMemory(nil)
	s.RunCommand("admin", "collection", "create", "avatars")
	files, avatar := saveFiles(t, s.store, 5, 1000), saveFiles(t, s.store.WithCollection("avatars"), 1, 1000)[0]
	source := s.backUpTo(objects)
	failReads(objects, source.Manifest.FindVolume(getVolume(t, avatar)).Record.Name)
	require.ErrorContains(t, restore.Verify(t.Context(), source, allVolumes), fmt.Sprintf("the volumes %d are damaged", getVolume(t, avatar)))

	restored := startSite(t, cluster.Options{}, restoreFlag)
	require.ErrorIs(t, restored.restoreFrom(source, false, avatar), repository.ErrDamaged)
	restored.requireFiles(files)
	require.NoError(t, restored.restoreFrom(source, true, avatar))
	restored.requireFiles(append(files, avatar))
}

func TestTemporaryReadErrorIsNeverGivenUp(t *testing.T) {
	t.Parallel()
	s, objects, saved := startSite(t, cluster.Options{HasIndex: true}), targettest.NewMemory(nil), savedObjects{}
	s.RunCommand("admin", "collection", "create", "avatars")
	files, avatar := saveFiles(t, s.store, 5, 1000), saveFiles(t, s.store.WithCollection("avatars"), 1, 1000)[0]
	s.connectToS3(s).requireStatus(http.StatusOK, http.MethodPut, "/photos", nil)
	s.connectToS3(s).putObject(saved, "/photos/cat.jpg", 1000)
	source, volume := s.backUpTo(objects), getVolume(t, avatar)
	objects.CheckOperation = func(operation, name string) error {
		if operation == "get" && (strings.Contains(name, "/0000000000/") || name == source.Manifest.FindVolume(volume).Record.Name) {
			return syscall.EACCES
		}
		return nil
	}
	repair := s.newBackupConfig(objects)
	repair.RepairedVolumes = []uint32{volume}
	_, err := capture.Run(t.Context(), repair)
	require.ErrorContains(t, err, syscall.EACCES.Error())

	restored := startSite(t, cluster.Options{HasIndex: true}, restoreFlag)
	require.ErrorContains(t, restored.restoreFrom(source, true), fmt.Sprintf("the volumes 0,%d are incomplete", volume))
	restored.requireFiles(files)
	objects.CheckOperation = nil
	require.NoError(t, restored.restoreFrom(source, false))
	restored.requireFiles(append(files, avatar))
	restored.connectToS3(restored).requireObjects(saved)
}

func TestLateExclusionFailsIfItsVolumeIsDamaged(t *testing.T) {
	t.Parallel()
	s, objects := startSite(t, cluster.Options{}), targettest.NewMemory(nil)
	s.RunCommand("admin", "collection", "create", "avatars")
	files, avatar := saveFiles(t, s.store, 1, 1000), saveFiles(t, s.store.WithCollection("avatars"), 1, 1000)[0]
	source, restored := s.backUpTo(objects), startSite(t, cluster.Options{}, restoreFlag)
	require.NoError(t, restored.restoreFrom(source, false))
	failReads(objects, source.Manifest.FindVolume(getVolume(t, avatar)).Record.Name)
	for _, skipsDamage := range []bool{false, true} {
		require.ErrorContains(t, restored.restoreFrom(source, skipsDamage, avatar, files[0]), "may still serve excluded files")
	}
	restored.requireFiles(files)
}

func TestFailingTargetIsNoDamage(t *testing.T) {
	t.Parallel()
	s, objects := startSite(t, cluster.Options{}), targettest.NewMemory(nil)
	saveFiles(t, s.store, 1, 1000)
	source := s.backUpTo(objects)
	failReads(objects, "")
	err := restore.Verify(t.Context(), source, allVolumes)
	require.ErrorIs(t, err, syscall.EIO)
	require.NotErrorIs(t, err, repository.ErrDamaged)
}

func TestRestoreLoadsEveryListOfALargeBucketConfiguration(t *testing.T) {
	t.Parallel()
	s, objects := startSite(t, cluster.Options{HasIndex: true}), targettest.NewMemory(nil)
	var lifecycleRules, origins strings.Builder
	for index := range 900 {
		fmt.Fprintf(&lifecycleRules, "<Rule><ID>%080d</ID><Status>Enabled</Status><Filter><Prefix>%090d/</Prefix></Filter><Expiration><Days>30</Days></Expiration></Rule>", index, index)
		fmt.Fprintf(&origins, "<AllowedOrigin>https://%060d.%060d.example</AllowedOrigin>", index, index)
	}
	s3 := s.connectToS3(s)
	s3.requireStatus(http.StatusOK, http.MethodPut, "/photos", nil)
	s3.requireStatus(http.StatusOK, http.MethodPut, "/photos?lifecycle=", []byte("<LifecycleConfiguration>"+lifecycleRules.String()+"</LifecycleConfiguration>"))
	s3.requireStatus(http.StatusOK, http.MethodPut, "/photos?cors=", []byte("<CORSConfiguration><CORSRule><AllowedMethod>GET</AllowedMethod>"+origins.String()+"</CORSRule></CORSConfiguration>"))

	restored := startSite(t, cluster.Options{HasIndex: true}, restoreFlag)
	require.NoError(t, restored.restoreFrom(s.backUpTo(objects), false))
	for _, target := range []string{"/photos?lifecycle=", "/photos?cors="} {
		expected := s3.requireStatus(http.StatusOK, http.MethodGet, target, nil).Body
		require.True(t, slices.Equal(expected, restored.connectToS3(restored).requireStatus(http.StatusOK, http.MethodGet, target, nil).Body), target)
	}
}

func TestPendingNamesAndIDsGet503DuringARestore(t *testing.T) {
	t.Parallel()
	s, objects := startSite(t, cluster.Options{HasIndex: true}), targettest.NewMemory(nil)
	file := saveFiles(t, s.store, 1, 1000)[0]
	s.connectToS3(s).requireStatus(http.StatusOK, http.MethodPut, "/photos", nil)
	source, restored := s.backUpTo(objects), startSite(t, cluster.Options{HasIndex: true}, restoreFlag)
	var bucketStatus, uploadStatus atomic.Int64
	objects.CheckOperation = func(_, name string) error {
		if strings.Contains(name, "/0000000000/") && bucketStatus.Load() == 0 {
			response, err := restored.connectToS3(restored).SendRequest(t.Context(), http.MethodGet, "/photos/cat.jpg", nil)
			if err != nil {
				return err
			}
			bucketStatus.Store(int64(response.Status))
		} else if strings.HasSuffix(name, ".0") {
			status, _ := cluster.SendRequest(http.MethodPut, restored.VolumeServers[0].URL("/"+file.ID), nil, "other content")
			uploadStatus.Store(int64(status))
		}
		return nil
	}
	require.NoError(t, restored.restoreFrom(source, false))
	require.EqualValues(t, http.StatusServiceUnavailable, bucketStatus.Load())
	require.EqualValues(t, http.StatusServiceUnavailable, uploadStatus.Load())
	restored.requireFiles([]*savedFile{file})
}

// A replica refuses an upload that stalls for 30 s, which a chunk can take on a slow link.
func TestPrefetchedFileNeedsNoTarget(t *testing.T) {
	t.Parallel()
	s, objects := startSite(t, cluster.Options{VolumeSize: "64MiB"}), targettest.NewMemory(nil)
	saved := saveFiles(t, s.store, 1, repository.ChunkSize+1000)[0]
	source, restored := s.backUpTo(objects), startSite(t, cluster.Options{}, restoreFlag)
	var isUploadStarted atomic.Bool
	objects.CheckOperation = func(_, name string) error {
		if strings.HasSuffix(name, ".1") {
			time.Sleep(time.Second)
			isUploadStarted.Store(slices.ContainsFunc(restored.VolumeServers, func(server *cluster.Node) bool {
				return server.HasContent(string(generateContent(saved.seed, 100)))
			}))
		}
		return nil
	}
	require.NoError(t, restored.restoreFrom(source, false))
	require.False(t, isUploadStarted.Load())
	restored.requireFiles([]*savedFile{saved})
}

func TestExcludedIDsStayDeletedThroughALaterImport(t *testing.T) {
	t.Parallel()
	s, objects := startSite(t, cluster.Options{}, "--first-volume-id=1000"), targettest.NewMemory(nil)
	source, restored := s.backUpTo(objects), startSite(t, cluster.Options{}, restoreFlag)
	excluded := fileid.Needle{Volume: 7, Key: 1, Cookie: 5}
	require.NoError(t, restored.restoreFrom(source, false, &savedFile{FileInfo: client.FileInfo{ID: excluded.String()}}))
	restored.importNeedles(true, fileid.Needle{Volume: 7, Key: 2, Cookie: 6}, excluded)
	_, err := restored.store.Stat(t.Context(), excluded.String())
	require.ErrorIs(t, err, client.ErrNotFound)
}

func (s *site) importNeedles(switches bool, needles ...fileid.Needle) {
	ctx := s.t.Context()
	session, err := importclient.New(s.store).Open(ctx, needles[0].Volume, importclient.Options{Owner: "test"})
	require.NoError(s.t, err)
	for _, needle := range needles {
		content := io.NewSectionReader(strings.NewReader("old"), 0, 3)
		_, err := session.Save(ctx, needle.Key, needle.Cookie, importclient.Stamp{}, content, importclient.Attributes{}, func(client.FileInfo) error { return nil })
		if !errors.Is(err, importclient.ErrDeleted) {
			require.NoError(s.t, err)
		}
	}
	require.NoError(s.t, errors.Join(session.Commit(ctx, importclient.CommitOptions{Switch: switches}), session.Close()))
}

func TestDeletedSinceSkipsRecordedDeletes(t *testing.T) {
	t.Parallel()
	s, objects := startSite(t, cluster.Options{}, "--first-volume-id=1000"), targettest.NewMemory(nil)
	recorded, later := fileid.Needle{Volume: 7, Key: 1, Cookie: 5}, fileid.Needle{Volume: 7, Key: 2, Cookie: 6}
	s.importNeedles(false, recorded, later)
	require.NoError(t, s.store.Delete(t.Context(), recorded.String()))
	source := s.backUpTo(objects)
	// The pass of the cutover turns the record into a tombstone.
	s.importNeedles(true, fileid.Needle{Volume: 7, Key: 3, Cookie: 7})
	require.NoError(t, s.store.Delete(t.Context(), later.String()))
	var savedIDs []string
	require.NoError(t, restore.Undelete(t.Context(), restore.UndeleteConfig{
		Source: source, Cluster: s.store, Collections: []string{""}, Since: time.Now(),
		OnFile: func(oldID, _ string) error {
			savedIDs = append(savedIDs, oldID)
			return nil
		},
	}))
	require.Equal(t, []string{later.String()}, savedIDs)
}

func TestDeletedSinceSavesNoOverwrittenVersion(t *testing.T) {
	t.Parallel()
	s, objects, saved := startSite(t, cluster.Options{HasIndex: true}), targettest.NewMemory(nil), savedObjects{}
	s3 := s.connectToS3(s)
	s3.requireStatus(http.StatusOK, http.MethodPut, "/photos", nil)
	s3.putObject(saved, "/photos/cat.jpg", 1000)
	s.backUpTo(objects)
	s3.putObject(saved, "/photos/cat.jpg", 2000)
	source := s.backUpTo(objects)
	s3.deleteObject(savedObjects{}, "/photos/cat.jpg")
	objects.CheckOperation = func(_, name string) error {
		if strings.HasPrefix(name, "data/0000000002/") && strings.HasSuffix(name, ".0") {
			return syscall.EIO
		}
		return nil
	}
	require.ErrorIs(t, s.undeleteBucket(source, "photos"), repository.ErrDamaged)
	s3.requireStatus(http.StatusNotFound, http.MethodGet, "/photos/cat.jpg", nil)
	objects.CheckOperation = nil
	require.NoError(t, s.undeleteBucket(source, "photos"))
	s3.requireObjects(saved)
}

func TestDeletedSinceAppliesTheCurrentLifecycleRules(t *testing.T) {
	t.Parallel()
	s, objects := startSite(t, cluster.Options{HasIndex: true}), targettest.NewMemory(nil)
	s3 := s.connectToS3(s)
	s3.requireStatus(http.StatusOK, http.MethodPut, "/photos", nil)
	s3.putObject(savedObjects{}, "/photos/kept", 1000)
	s3.putObject(savedObjects{}, "/photos/expired", 1000)
	source := s.backUpTo(objects)
	s3.requireStatus(http.StatusOK, http.MethodPut, "/photos?lifecycle=", []byte("<LifecycleConfiguration><Rule><Status>Enabled</Status>"+
		"<Filter><Prefix>expired</Prefix></Filter><Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>"))
	s3.deleteObject(savedObjects{}, "/photos/kept")
	s3.deleteObject(savedObjects{}, "/photos/expired")
	var savedNames []string
	require.NoError(t, restore.Undelete(t.Context(), restore.UndeleteConfig{
		Source: source, Cluster: s.store, Buckets: []string{"photos"},
		OnObject: func(_, name string) error {
			savedNames = append(savedNames, name)
			return nil
		},
	}))
	require.Equal(t, []string{"kept"}, savedNames)
}

func TestDeletedSinceKeepsTheExpiryAfterTheCollectionsTTLWasLowered(t *testing.T) {
	t.Parallel()
	s, objects := startSite(t, cluster.Options{}), targettest.NewMemory(nil)
	s.RunCommand("admin", "collection", "create", "clips")
	clips := s.store.WithCollection("clips")
	permanent, expiring := saveFiles(t, clips, 1, 10)[0], saveFiles(t, clips.WithTTL(time.Hour), 1, 10)[0]
	s.RunCommand("admin", "collection", "set", "clips", "--ttl", "1m")
	source := s.backUpTo(objects)
	s.deleteFiles(permanent, expiring)
	var newIDs sync.Map
	require.NoError(t, restore.Undelete(t.Context(), restore.UndeleteConfig{
		Source: source, Cluster: s.store, Collections: []string{"clips"},
		OnFile: func(oldID, newID string) error {
			newIDs.Store(oldID, newID)
			return nil
		},
	}))
	for file, expected := range map[*savedFile]time.Duration{permanent: 0, expiring: time.Hour} {
		newID, _ := newIDs.Load(file.ID)
		volume := getVolume(t, &savedFile{FileInfo: client.FileInfo{ID: newID.(string)}})
		export, err := clusterclient.Call(t.Context(), s.store, protocol.ExportVolume, &protocol.ExportVolumeRequest{Volume: volume})
		require.NoError(t, err)
		require.InDelta(t, expected.Seconds(), export.Description.Class.GetTtlSeconds(), expected.Seconds()/10)
	}
}

func TestRestoreFollowsAResumableUpload(t *testing.T) {
	t.Parallel()
	s, objects, saved := startSite(t, cluster.Options{HasIndex: true}), targettest.NewMemory(nil), savedObjects{}
	s.connectToS3(s).requireStatus(http.StatusOK, http.MethodPut, "/photos", nil)
	s.connectToS3(s).putObject(saved, "/photos/cat.jpg", 1000)
	restored := startSite(t, cluster.Options{HasIndex: true}, restoreFlag)
	index, err := indexcopy.Connect(t.Context(), restored.store)
	require.NoError(t, err)
	defer index.Close()
	cluster.WaitUntil(t, waitTimeout, "the index has raised its version", func() bool {
		state, err := index.ReadState(t.Context())
		return err == nil && state.ClusterVersion > schema.BaseVersion
	})
	header := http.Header{"Tus-Resumable": {"1.0.0"}, "Upload-Length": {"5"}, "Content-Type": {"application/offset+octet-stream"}}
	status, body := cluster.SendRequest(http.MethodPost, restored.Gateways[0].URL("/files/"), header, "photo")
	require.Equal(t, http.StatusCreated, status, body)
	require.NoError(t, restored.restoreFrom(s.backUpTo(objects), false))
	restored.connectToS3(restored).requireObjects(saved)
}
