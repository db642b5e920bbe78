package fencing

import (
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
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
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
		isFinished, err := restore.Run(c.t.Context(), restore.Config{
			Source:  restore.Source{Repository: opened, Manifest: manifest, SegmentConcurrency: 1, Counters: new(clusterclient.Counters)},
			Cluster: c.startClient(), Volumes: &protocol.VolumeIDRange{First: 1, Last: math.MaxUint32},
		})
		require.NoError(c.t, err)
		require.True(c.t, isFinished)
		c.waitForOnlyStatus(http.StatusOK, liveID)
		c.waitForOnlyStatus(http.StatusNotFound, earlierID)
		statuses := c.listStatuses(laterID, servers...)
		const title = "A restore serves deleted files of a volume that the cluster has lost"
		knownbug.ExpectFailure(c.t, title, `should not contain 200`, func(t require.TestingT) {
			require.NotContains(t, statuses, http.StatusOK)
		})
	})
}

func TestRebuildKeepsTheCeilingOnVolumeIDs(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		c.saveFiles(1)
		ceiling := c.requireBackup(capture.Config{Target: targettest.NewMemory(nil)}).VolumeCeiling
		reserveAboveCeiling := func() error {
			_, err := protocol.ConfigureImports.Call(c.t.Context(), c.admin, &protocol.ConfigureImportsRequest{EndReserved: new(ceiling + 1)})
			return err
		}
		require.ErrorContains(c.t, reserveAboveCeiling(), "above the ceiling")
		time.Sleep(10 * time.Second) // The disks store the cluster's settings.
		c.rebuildFromRunningServers()
		time.Sleep(5 * time.Second)
		c.declareLoss()

		if err := reserveAboveCeiling(); err != nil {
			require.ErrorContains(c.t, err, "above the ceiling")
		}
		c.sealAllVolumes()
		volume := c.parseVolume(c.saveFiles(1)[0])
		knownbug.ExpectFailure(c.t, "A rebuild forgets the backup's ceiling on volume ids", `is not less than or equal to`, func(t require.TestingT) {
			require.LessOrEqual(t, volume, ceiling)
		})
	})
}
