package fencing

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/backup/capture"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func (c *cluster) requireBackupWithOutage(config capture.Config) *repository.Manifest {
	c.t.Helper()
	manifest, err := c.runBackup(config)
	require.ErrorContains(c.t, err, "were unavailable")
	require.Equal(c.t, rpc.Unavailable, rpc.CodeOf(err))
	require.NotNil(c.t, manifest)
	return manifest
}

func countLiveFiles(manifest *repository.Manifest) (fileCount int) {
	for _, summary := range manifest.Volumes {
		fileCount += int(summary.LiveCount)
	}
	return fileCount
}

func TestUnavailableVolumeCostsABackupOnlyItsNewFiles(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		config, ids := capture.Config{Target: targettest.NewMemory(nil)}, c.saveFiles(3)
		c.requireBackup(config)
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], ids[0], "")
		c.requireBackup(config)
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], ids[1], "")
		c.saveFiles(1)
		stopped, disks := c.replaceAllServers()
		c.saveFiles(2)

		manifest := c.requireBackupWithOutage(config)
		require.Equal(c.t, 1+2, countLiveFiles(manifest), "the file from before the outage, and those on the new servers")
		require.Zero(c.t, manifest.OutdatedSinceMs)
		require.Less(c.t, manifest.FindVolume(c.parseVolume(ids[0])).OldestDeletionMs, manifest.StartTimeMs)
		require.NotZero(c.t, manifest.FindVolume(c.parseVolume(ids[0])).OldestDeletionMs, "nothing is erased")
		c.restartAll(stopped, disks)
		require.Equal(c.t, 1+1+2, countLiveFiles(c.requireBackup(config)))
	})
}

func TestUnavailableFileCostsABackupNoOtherFileOfItsVolume(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids := c.assignBatch(5)
		for _, id := range ids {
			c.sendToAny(http.StatusCreated, http.MethodPut, id, "the content of <"+id+">")
		}
		c.sealImmediately(ids[0])
		time.Sleep(5 * time.Second)
		for _, s := range servers {
			c.flipByte(s.mounts.ListDisks()[0], "the content of <"+ids[1]+">", 0)
		}
		require.Equal(c.t, 4, countLiveFiles(c.requireBackupWithOutage(capture.Config{Target: targettest.NewMemory(nil)})))
	})
}

func TestBackupReportsThatAnUnconfirmedVolumeLacksDeletes(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		config, ids := capture.Config{Target: targettest.NewMemory(nil)}, c.saveFiles(2)
		complete := c.requireBackup(config)
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], ids[0], "")
		c.startReady(c.newAddress(), newDisk())
		c.setRepairPaused(true)
		c.powerOff(servers[1])
		c.powerOff(servers[2])
		c.restartMetadata()
		for range 2 {
			manifest := c.requireBackupWithOutage(config)
			require.Equal(c.t, 2, countLiveFiles(manifest))
			require.Equal(c.t, complete.GetStartTime(), manifest.GetDeletesTime())
		}
	})
}

func TestBackupKeepsACutoverWhoseNewMapIsUnavailable(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		c.startMigration()
		config, importer := capture.Config{Target: targettest.NewMemory(nil)}, importclient.New(c.startClient())
		importFile := func(key uint64) {
			session, err := importer.Open(c.t.Context(), sourceWithPart, importclient.Options{Owner: "test"})
			require.NoError(c.t, err)
			content := io.NewSectionReader(strings.NewReader("old"), 0, 3)
			_, err = session.Save(c.t.Context(), key, 1, importclient.Stamp{}, content, importclient.Attributes{}, nil)
			require.NoError(c.t, err)
			require.NoError(c.t, session.Commit(c.t.Context(), importclient.CommitOptions{Switch: true}))
			require.NoError(c.t, session.Close())
		}
		importFile(2)
		c.requireBackup(config)
		importFile(3)
		c.replaceAllServers()
		availableVolume := c.parseVolume(c.saveFiles(1)[0])
		_, err := c.runBackup(config)
		require.Error(c.t, err)

		backups, err := repository.Open(c.t.Context(), config.Target, config.Key)
		require.NoError(c.t, err)
		manifest, err := backups.ReadLastManifest(c.t.Context())
		require.NoError(c.t, err)
		state, err := backups.ReadImportState(c.t.Context(), repository.GroupImportVolumes(manifest.Volumes)[sourceWithPart])
		require.NoError(c.t, err)
		_, hasMap, err := backups.ReadMap(c.t.Context(), manifest, state)
		require.NoError(c.t, err)
		require.True(c.t, hasMap)
		const title = "An unavailable import volume can keep a backup from completing"
		knownbug.ExpectFailure(c.t, title, "lacks the available file", func(t require.TestingT) {
			require.NotZero(t, manifest.FindVolume(availableVolume).GetLiveCount(), "the last manifest lacks the available file")
		})
	})
}

func TestBackupCompletesBesideAnUnavailableVolume(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		config := capture.Config{Target: targettest.NewMemory(nil)}
		c.requireBackup(config)
		c.saveFiles(1)
		c.replaceAllServers()
		time.Sleep(5 * time.Second)
		availableVolume := c.parseVolume(c.saveFiles(1)[0])
		_, err := c.runBackup(config)
		require.Error(c.t, err)

		backups, err := repository.Open(c.t.Context(), config.Target, config.Key)
		require.NoError(c.t, err)
		manifest, err := backups.ReadLastManifest(c.t.Context())
		require.NoError(c.t, err)
		require.NotZero(c.t, manifest.FindVolume(availableVolume).GetLiveCount(), "the last manifest lacks the available file")
	})
}

func TestBackupCommitsNoFirstCutoverWithUnavailableFiles(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		c.startMigration()
		config := capture.Config{Target: targettest.NewMemory(nil)}
		c.requireBackup(config)
		session, err := importclient.New(c.startClient()).Open(c.t.Context(), sourceWithPart, importclient.Options{Owner: "test"})
		require.NoError(c.t, err)
		c.saveInPass(session, 2, "the imported content")
		require.NoError(c.t, session.Commit(c.t.Context(), importclient.CommitOptions{Switch: true}))
		require.NoError(c.t, session.Close())
		c.replaceAllServers()
		manifest, err := c.runBackup(config)
		require.ErrorContains(c.t, err, "the backup is not complete")
		require.Nil(c.t, manifest)
	})
}

// saveWithCorruptFile saves fileCount files of at least sizeBytes in one volume, and corrupts the second in all replicas.
func (c *cluster) saveWithCorruptFile(servers []*server, fileCount, sizeBytes int) {
	ids := c.assignBatch(fileCount)
	for _, id := range ids {
		c.sendToAny(http.StatusCreated, http.MethodPut, id, "the content of <"+id+">"+strings.Repeat("x", sizeBytes))
	}
	c.sealImmediately(ids[0])
	time.Sleep(5 * time.Second)
	for _, s := range servers {
		c.flipByte(s.mounts.ListDisks()[0], "the content of <"+ids[1]+">", 0)
	}
}

func TestShortOutageAfterAnUnavailableFileCostsABackupNoOtherFile(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		const fileCount, sizeBytes = 30, 100 << 10
		c.saveWithCorruptFile(servers, fileCount, sizeBytes)
		manifests := make(chan *repository.Manifest, 1)
		go func() {
			manifest, _ := c.runBackup(capture.Config{Target: targettest.NewMemory(nil), MaxBytesPerSecond: sizeBytes / 2})
			manifests <- manifest
		}()
		time.Sleep(2 * client.DefaultRetryTimeout)
		require.Empty(c.t, manifests)
		stopped, disks := c.powerOffAll()
		time.Sleep(client.DefaultRetryTimeout / 2)
		c.restartAll(stopped, disks)
		require.Equal(c.t, fileCount-1, countLiveFiles(<-manifests))
	})
}
