package fencing

import (
	"fmt"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/capture"
	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/backup/restore"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metaserver"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// The delete of earlierID precedes the last backup that has the volume, and the delete of laterID follows it.
func TestRestoreOmitsADeletedFileOfALostVolume(t *testing.T) {
	var (
		manifest                   *repository.Manifest
		liveID, earlierID, laterID string
	)
	config := capture.Config{Target: targettest.NewMemory(nil)}
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids := c.saveBatch(3)
		liveID, earlierID, laterID = ids[0], ids[1], ids[2]
		c.requireBackup(config)
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], earlierID, "")
		c.requireBackup(config)
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], laterID, "")
		c.replaceAllServers()
		c.acceptLoss(liveID)
		manifest = c.requireBackup(config)
	})
	require.NotNil(t, manifest)

	setFirstVolumeID := func(metadata *metaserver.Config) { metadata.FirstVolumeID = manifest.VolumeCeiling + 1 }
	simulateWith(t, 2, threeServers, options{editMetadataConfig: setFirstVolumeID}, func(c *cluster, servers []*server) {
		time.Sleep(time.Until(manifest.GetStartTime())) // Each simulation starts at the same time.
		opened, err := repository.Open(c.t.Context(), config.Target, config.Key)
		require.NoError(c.t, err)
		restoreConfig := restore.Config{
			Source:  restore.Source{Repository: opened, Manifest: manifest, SegmentConcurrency: 1, Counters: new(clusterclient.Counters)},
			Cluster: c.startClient(), Volumes: &protocol.VolumeIDRange{First: 1, Last: math.MaxUint32},
		}
		_, err = restore.Run(c.t.Context(), restoreConfig)
		require.ErrorIs(c.t, err, restore.ErrLostDeletes)
		require.NotContains(c.t, c.listStatuses(laterID, servers...), http.StatusOK)
		require.Zero(c.t, c.describeCluster().RestoreId)

		excluded, err := fileid.ParseAny(laterID)
		require.NoError(c.t, err)
		restoreConfig.AcceptsLostDeletes, restoreConfig.ExcludedIDs = true, []fileid.ID{excluded}
		for range 2 {
			isFinished, err := restore.Run(c.t.Context(), restoreConfig)
			require.NoError(c.t, err)
			require.True(c.t, isFinished)
			restoreConfig.AcceptsLostDeletes = false // A repetition after the end restores no file.
		}
		c.waitForOnlyStatus(http.StatusOK, liveID)
		c.waitForOnlyStatus(http.StatusNotFound, earlierID)
		c.waitForOnlyStatus(http.StatusNotFound, laterID)
	})
}

func (c *cluster) describeCluster() *protocol.ClusterDescription {
	description, err := protocol.DescribeCluster.Call(c.t.Context(), c.admin, new(protocol.DescribeClusterRequest))
	require.NoError(c.t, err)
	return description
}

func TestRebuildKeepsTheCeilingOnVolumeIDs(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		c.saveFiles(1)
		ceiling := c.requireBackup(capture.Config{Target: targettest.NewMemory(nil)}).VolumeCeiling
		for _, restartsServers := range []bool{false, true} {
			if restartsServers {
				time.Sleep(10 * time.Second) // The disks sync their positions.
				servers, disks := c.powerOffAll()
				c.wipeMetadataNodes(0, 1, 2)
				c.restartAll(servers, disks)
			}
			c.rebuildFromRunningServers()
			time.Sleep(5 * time.Second)
			c.declareLoss()

			_, err := protocol.ConfigureImports.Call(c.t.Context(), c.admin, &protocol.ConfigureImportsRequest{EndReserved: new(ceiling + 1)})
			require.ErrorContains(c.t, err, "above the ceiling")
			c.sealAllVolumes()
			require.LessOrEqual(c.t, c.parseVolume(c.saveFiles(1)[0]), ceiling)
		}
	})
}

func TestBackupRaisesACeilingThatARebuildHasPassed(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		id := c.saveFiles(1)[0]
		_, err := protocol.RecordBackup.Call(c.t.Context(), c.admin, &protocol.BackupRecord{VolumeCeiling: 1000})
		require.NoError(c.t, err)
		c.rebuildFromRunningServers()
		time.Sleep(10 * time.Second)
		c.waitForOnlyStatus(http.StatusOK, id)
		require.Empty(c.t, c.tryAssign(c.metadataAddresses[0]))
		require.Contains(c.t, c.getStatus().CreationError, `"smalti backup" raises it`)

		config := capture.Config{Target: targettest.NewMemory(nil), Location: "first", IsNewTarget: true}
		manifest, err := c.runBackup(config)
		require.ErrorContains(c.t, err, "--raise-ceiling", "the rebuild has forgotten the other targets")
		require.EqualValues(c.t, 1000, c.describeCluster().Backup.VolumeCeiling)

		config.ConfirmedCeiling = manifest.VolumeCeiling
		manifest, err = c.runBackup(config)
		require.NotNil(c.t, manifest, err)
		require.LessOrEqual(c.t, c.parseVolume(c.saveFiles(1)[0]), manifest.VolumeCeiling)
		require.Empty(c.t, c.getStatus().CreationError)
	})
}

// skipToVolumeID makes id the next volume id. It works once in a cluster.
func (c *cluster) skipToVolumeID(id uint32) {
	_, err := protocol.ConfigureImports.Call(c.t.Context(), c.admin, &protocol.ConfigureImportsRequest{EndReserved: &id})
	require.NoError(c.t, err)
}

func TestBackupToTheOnlyTargetRaisesTheCeiling(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		config := capture.Config{Target: targettest.NewMemory(nil), Location: "first"}
		ceiling := c.requireBackup(config).VolumeCeiling
		c.skipToVolumeID(ceiling)
		c.requireBackup(config)
		require.Greater(c.t, c.describeCluster().Backup.VolumeCeiling, ceiling)
	})
}

func TestBackupKeepsTheCeilingOfAnotherTarget(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		config := capture.Config{Target: targettest.NewMemory(nil), Location: "first"}
		c.requireBackup(config)
		ceiling := c.requireBackup(capture.Config{Target: targettest.NewMemory(nil), Location: "second"}).VolumeCeiling
		c.skipToVolumeID(ceiling)
		var manifest *repository.Manifest
		for _, config.ConfirmedCeiling = range []uint32{0, ceiling} { // The latter is the flag of an earlier raise.
			var err error
			manifest, err = c.runBackup(config)
			require.NotNil(c.t, manifest, err)
			record := c.describeCluster().Backup
			require.Equal(c.t, ceiling, record.VolumeCeiling)
			require.Equal(c.t, manifest.GetStartTime().Unix(), record.StartTimeUnix)
			require.ErrorContains(c.t, err, fmt.Sprint("--raise-ceiling ", manifest.VolumeCeiling))
		}

		// The manifest's ceiling bounds the flag, and later backups need none.
		for _, config.ConfirmedCeiling = range []uint32{math.MaxUint32, 0} {
			c.requireBackup(config)
			require.Equal(c.t, manifest.VolumeCeiling, c.describeCluster().Backup.VolumeCeiling)
		}
	})
}

func TestBackupKeepsTheCeilingOfAnotherTargetAtTheSameLocation(t *testing.T) {
	for name, isCopy := range map[string]bool{"new target": false, "copy": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
				first := targettest.NewMemory(nil)
				ceiling := c.requireBackup(capture.Config{Target: first, Location: "mount"}).VolumeCeiling
				config := capture.Config{Target: targettest.NewMemory(nil), Location: "mount", IsNewTarget: true}
				if isCopy {
					config.Target = targettest.NewMemory(first.CopyObjects())
					c.requireBackup(capture.Config{Target: first, Location: "mount"})
				}
				c.requireBackup(config)
				c.skipToVolumeID(ceiling)
				manifest, err := c.runBackup(config)
				require.ErrorContains(c.t, err, "--raise-ceiling")
				require.Equal(c.t, ceiling, c.describeCluster().Backup.VolumeCeiling)

				config.ConfirmedCeiling = manifest.VolumeCeiling
				c.requireBackup(config)
				require.Equal(c.t, manifest.VolumeCeiling, c.describeCluster().Backup.VolumeCeiling)
			})
		})
	}
}

func TestBackupOfRelease040RaisesNoCeiling(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		for _, record := range []*protocol.BackupRecord{{VolumeCeiling: 1000}, {VolumeCeiling: 1000, StartTimeUnix: 1}} {
			_, err := protocol.RecordBackup.Call(c.t.Context(), c.admin, record)
			require.NoError(c.t, err)
		}
		_, err := protocol.RecordBackup.Call(c.t.Context(), c.admin, &protocol.BackupRecord{VolumeCeiling: 2000, StartTimeUnix: 2})
		require.ErrorContains(c.t, err, "upgrade this host")
		record := c.describeCluster().Backup
		require.EqualValues(c.t, 1000, record.VolumeCeiling)
		require.EqualValues(c.t, 2, record.StartTimeUnix)
	})
}

func TestRebuildKeepsTheCeilingAsSoonAsTheFirstBackupHasReturned(t *testing.T) {
	for _, clusterVersion := range []version.Cluster{version.Cluster4, version.Cluster5} {
		t.Run(fmt.Sprint(clusterVersion), func(t *testing.T) {
			simulateBootstrap(t, 1, threeServers, newVersionBootstrap(t, clusterVersion), func(c *cluster, _ []*server) {
				c.saveFiles(1)
				ceiling := c.requireBackup(capture.Config{Target: targettest.NewMemory(nil)}).VolumeCeiling
				c.recoverAfterPowerLoss()
				time.Sleep(5 * time.Second)
				require.Equal(c.t, ceiling, c.describeCluster().Backup.GetVolumeCeiling())
			})
		})
	}
}

func TestFirstBackupCompletesOnlyOnceServersHaveSyncedTheCeiling(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		disks := c.powerOff(servers[2])
		for _, endpoint := range c.metadataEndpoints {
			c.network.blockCalls(endpoint, servers[0].endpoint)
			c.network.blockCalls(endpoint, servers[1].endpoint)
		}
		config := capture.Config{Target: targettest.NewMemory(nil)}
		manifest, err := c.runBackup(config)
		require.ErrorContains(c.t, err, "a rebuild may forget the ceiling")
		require.EqualValues(c.t, 1, manifest.Generation, "the backup is saved")
		require.Zero(c.t, c.describeCluster().Backup.StartTimeUnix)

		c.startReady(servers[2].address, disks...)
		c.requireBackup(config)
	})
}

func TestFirstBackupCompletesWithoutOneServer(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		c.powerOff(servers[2])
		c.requireBackup(capture.Config{Target: targettest.NewMemory(nil)})
	})
}

func TestFirstBackupOfAClusterWithoutFilesNeedsAVolumeServer(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		servers, disks := c.powerOffAll()
		time.Sleep(10 * time.Second)
		config := capture.Config{Target: targettest.NewMemory(nil)}
		manifest, err := c.runBackup(config)
		require.ErrorContains(c.t, err, "a rebuild may forget the ceiling")
		require.EqualValues(c.t, 1, manifest.Generation, "the backup is saved")

		for index, s := range servers {
			c.startReady(s.address, disks[index]...)
		}
		c.requireBackup(config)
		c.recoverAfterPowerLoss()
		time.Sleep(5 * time.Second)
		require.Equal(c.t, manifest.VolumeCeiling, c.describeCluster().Backup.GetVolumeCeiling())
	})
}

const sharedVolumeIDsTitle = "A restored cluster can use volume ids of its source"

// Metadata nodes of release 0.4.0 also leave disks without the ceiling.
func TestRebuildFromDisksThatPrecedeTheFirstBackupKeepsTheCeiling(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		c.saveFiles(1)
		copies := c.copyServerDisks()
		ceiling := c.requireBackup(capture.Config{Target: targettest.NewMemory(nil)}).VolumeCeiling
		servers, _ := c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(servers, copies)
		c.recoverMetadata()
		time.Sleep(5 * time.Second)
		record := c.describeCluster().Backup
		knownbug.ExpectFailure(c.t, sharedVolumeIDsTitle, `actual +: 0x0\b`, func(t require.TestingT) {
			require.Equal(t, ceiling, record.GetVolumeCeiling())
		})
	})
}

func TestBackupKeepsTheCeilingOfACopyThatHasHadNoRun(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		objects := targettest.NewMemory(nil)
		config := capture.Config{Target: objects, Location: "first"}
		c.requireBackup(config)
		copied, err := repository.Open(c.t.Context(), targettest.NewMemory(objects.CopyObjects()), config.Key)
		require.NoError(c.t, err)
		copiedManifest, err := copied.ReadLastManifest(c.t.Context())
		require.NoError(c.t, err)
		c.skipToVolumeID(copiedManifest.VolumeCeiling)
		manifest, err := c.runBackup(config)
		require.NotNil(c.t, manifest, err)
		record := c.describeCluster().Backup
		knownbug.ExpectFailure(c.t, sharedVolumeIDsTitle, `actual +: 0x1ffffff\b`, func(t require.TestingT) {
			require.Equal(t, copiedManifest.VolumeCeiling, record.VolumeCeiling)
		})
	})
}
