package fencing

import (
	"math"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/backup/capture"
	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// runBackup uses a retention of 0.
func (c *cluster) runBackup(config capture.Config) (*repository.Manifest, error) {
	source := c.network.listen(c.newAddress())
	defer source.Close()
	store, err := client.New(client.Config{Addresses: c.metadataAddresses, LocalAddress: source.Endpoint, SpoolLimit: -1})
	require.NoError(c.t, err)
	defer store.Close()
	config.Cluster, config.Volumes, config.Counters = store, &protocol.VolumeIDRange{First: 1, Last: math.MaxUint32}, new(clusterclient.Counters)
	config.MassDeletePercent, config.SegmentConcurrency, config.PeerTimeout = 20, 1, time.Minute
	time.Sleep(time.Second)
	return capture.Run(c.t.Context(), config)
}

func (c *cluster) requireBackup(config capture.Config) *repository.Manifest {
	c.t.Helper()
	manifest, err := c.runBackup(config)
	require.NoError(c.t, err)
	return manifest
}

func TestBackupReportsUnknownVolumesAndConfirmsNoLossOfTheirFiles(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		existing := capture.Config{Target: targettest.NewMemory(nil), ConfirmsErasure: true}
		unknownVolume := c.parseVolume(c.saveFiles(1)[0])
		c.requireBackup(existing)
		c.replaceAllServers()
		c.rebuildFromRunningServers()
		time.Sleep(5 * time.Second)
		addedVolume := c.parseVolume(c.saveFiles(1)[0])

		manifest, err := c.runBackup(capture.Config{Target: targettest.NewMemory(nil)})
		require.ErrorContains(c.t, err, "may lack saved files")
		require.Equal(c.t, rpc.Unavailable, rpc.CodeOf(err))
		require.EqualValues(c.t, 1, manifest.FindVolume(addedVolume).GetLiveCount(), "the backup has all other files")
		for range 3 {
			manifest, err = c.runBackup(existing)
			require.ErrorContains(c.t, err, "may lack saved files")
			require.EqualValues(c.t, 1, manifest.FindVolume(unknownVolume).GetLiveCount())
		}
		description, err := protocol.DescribeCluster.Call(c.t.Context(), c.admin, new(protocol.DescribeClusterRequest))
		require.NoError(c.t, err)
		require.Zero(c.t, description.Backup.GetStartTimeUnix(), "no backup is complete")

		c.declareLoss()
		_, err = protocol.AcceptLoss.Call(c.t.Context(), c.admin, &protocol.AcceptLossRequest{Volumes: description.IncompleteVolumes, IsConfirmed: true})
		require.NoError(c.t, err)
		require.Contains(c.t, c.requireBackup(existing).ErasureRefusal, "neither saved nor deleted 1 files")
		require.Empty(c.t, c.requireBackup(existing).ErasureRefusal)
	})
}

func TestBackupReportsAVolumeThatMayLackFiles(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		c.powerOff(servers[2])
		c.rebuildFromRunningServers()
		time.Sleep(5 * time.Second)
		c.declareLoss()
		_, err := c.runBackup(capture.Config{Target: targettest.NewMemory(nil)})
		require.ErrorContains(c.t, err, "absent disks may have further files")
	})
}

func TestBackupWithALateOmissionConfirmsNothing(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids, objects := c.saveFiles(100), targettest.NewMemory(nil)
		c.requireBackup(capture.Config{Target: objects})
		for _, id := range ids {
			c.expect(http.StatusAccepted, http.MethodDelete, servers[0], id, "")
		}
		require.Contains(c.t, c.requireBackup(capture.Config{Target: objects}).ErasureRefusal, "a mass delete")

		var hasStarted atomic.Bool
		objects.CheckOperation = func(operation, name string) error {
			if operation == "put" && strings.Contains(name, "/run-") && !hasStarted.Swap(true) {
				c.powerOff(servers[2])
				c.rebuildFromRunningServers()
				time.Sleep(5 * time.Second)
			}
			return nil
		}
		manifest, err := c.runBackup(capture.Config{Target: objects, ConfirmsErasure: true})
		require.ErrorContains(c.t, err, "may lack saved files")
		require.Contains(c.t, manifest.ErasureRefusal, "a mass delete")
	})
}

func TestBackupKeepsTheFilesOfAWaivedVolume(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		id := c.saveFiles(1)[0]
		plain := capture.Config{Target: targettest.NewMemory(nil)}
		confirming := capture.Config{Target: plain.Target, ConfirmsErasure: true}
		c.requireBackup(plain)
		c.replaceAllServers()
		c.declareLoss()
		require.NotEmpty(c.t, c.requireBackup(plain).ErasureRefusal)
		require.Empty(c.t, c.requireBackup(confirming).ErasureRefusal)

		require.NoError(c.t, c.tryAcceptLoss(id))
		for range 3 {
			manifest := c.requireBackup(plain)
			require.Contains(c.t, manifest.ErasureRefusal, "neither saved nor deleted 1 files")
			require.EqualValues(c.t, 1, manifest.FindVolume(c.parseVolume(id)).GetLiveCount())
		}
		require.Empty(c.t, c.requireBackup(confirming).ErasureRefusal)
		require.Nil(c.t, c.requireBackup(plain).FindVolume(c.parseVolume(id)))
	})
}

func TestBackupErasesAVolumeWhoseFilesWereDeleted(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id, config := c.saveFiles(1)[0], capture.Config{Target: targettest.NewMemory(nil)}
		c.requireBackup(config)
		c.deleteLastFile(servers[0], id)
		require.Empty(c.t, c.requireBackup(config).ErasureRefusal)
		require.Nil(c.t, c.requireBackup(config).FindVolume(c.parseVolume(id)))
	})
}

// deleteLastFile returns once the volume of id is dropped.
func (c *cluster) deleteLastFile(target *server, id string) {
	c.sealImmediately(id)
	c.expect(http.StatusAccepted, http.MethodDelete, target, id, "")
	c.waitUntil("the volume is dropped", func() bool {
		time.Sleep(5 * time.Second)
		export, err := protocol.ExportVolume.Call(c.t.Context(), c.admin, &protocol.ExportVolumeRequest{Volume: c.parseVolume(id)})
		return err == nil && export.IsDropped
	})
}

// The backup sees the same drop if the rebuild comes first and loses the file.
func TestDropAcrossADivergenceProvesNoDelete(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id, config := c.saveFiles(1)[0], capture.Config{Target: targettest.NewMemory(nil)}
		first := c.requireBackup(config)
		c.deleteLastFile(servers[0], id)
		c.rebuildFromRunningServers()
		time.Sleep(5 * time.Second)
		for range 2 {
			manifest, err := c.runBackup(config)
			require.NotNil(c.t, manifest, err)
			require.Contains(c.t, manifest.ErasureRefusal, "neither saved nor deleted 1 files")
			require.Equal(c.t, first.GetStartTime(), manifest.GetDeletesTime())
			require.EqualValues(c.t, 1, manifest.FindVolume(c.parseVolume(id)).GetMissingCount())
			require.True(c.t, manifest.MayLackDeletes(), "a restore refuses the backup")
		}
	})
}

func TestDropAcrossADeclarationDeletesOnlyTheFilesOfAnUnwaivedVolume(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		waivedID, config := c.saveFiles(1)[0], capture.Config{Target: targettest.NewMemory(nil)}
		c.sealAllVolumes()
		deletedID := c.saveFiles(1)[0]
		c.requireBackup(config)
		c.deleteLastFile(servers[0], deletedID)
		c.replaceAllServers()
		c.declareLoss()
		require.NoError(c.t, c.tryAcceptLoss(waivedID))
		for range 2 {
			manifest := c.requireBackup(config)
			require.Contains(c.t, manifest.ErasureRefusal, "neither saved nor deleted 1 files")
			require.EqualValues(c.t, 1, manifest.FindVolume(c.parseVolume(waivedID)).GetLiveCount())
			summary := manifest.FindVolume(c.parseVolume(deletedID))
			require.Zero(c.t, summary.GetLiveCount())
			require.NotZero(c.t, summary.GetOldestDeletionMs(), "the backup retains the deleted file")
		}
	})
}

func TestDropAfterAnIncompleteBackupIsADeleteIfThatHasReadEveryVolume(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id, config := c.saveFiles(1)[0], capture.Config{Target: targettest.NewMemory(nil)}
		c.requireBackup(config)
		c.declareLoss()
		c.requireBackup(config)
		disks := c.powerOff(servers[2])
		c.restartMetadata()
		time.Sleep(10 * time.Second)
		manifest, err := c.runBackup(config)
		require.ErrorContains(c.t, err, "may lack saved files")
		require.Contains(c.t, manifest.ErasureRefusal, "a loss was declared")
		c.startReady(servers[2].address, disks...)
		c.deleteLastFile(servers[0], id)
		manifest = c.requireBackup(config)
		require.Zero(c.t, manifest.FindVolume(c.parseVolume(id)).GetLiveCount())
		require.False(c.t, manifest.MayLackDeletes())
	})
}

func TestDropProvesNoDeleteIfNoBackupHasReadTheVolumeSinceARebuild(t *testing.T) {
	for name, rebuild := range map[string]func(*cluster, *targettest.Memory){
		"unavailable": func(c *cluster, objects *targettest.Memory) {
			c.rebuildFromRunningServers()
			time.Sleep(5 * time.Second)
			servers, disks := c.powerOffAll()
			c.restartMetadata()
			c.restartAll(servers[:1], disks)
			for range 2 {
				manifest, err := c.runBackup(capture.Config{Target: objects})
				require.NotNil(c.t, manifest, err)
				require.Contains(c.t, manifest.Omission, "were unavailable")
			}
			c.restartAll(servers[1:], disks[1:])
		},
		"during the run": func(c *cluster, objects *targettest.Memory) {
			var hasStarted atomic.Bool
			objects.CheckOperation = func(operation, name string) error {
				if operation == "put" && strings.Contains(name, "/run-") && !hasStarted.Swap(true) {
					c.rebuildFromRunningServers()
					time.Sleep(5 * time.Second)
				}
				return nil
			}
			manifest, err := c.runBackup(capture.Config{Target: objects})
			require.NotNil(c.t, manifest, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
				id, objects := c.saveFiles(1)[0], targettest.NewMemory(nil)
				c.requireBackup(capture.Config{Target: objects})
				rebuild(c, objects)
				time.Sleep(10 * time.Second)
				c.declareLoss()
				c.setCompactionPaused(false)
				c.deleteLastFile(c.listServers()[0], id)
				require.EqualValues(c.t, 1, c.requireBackup(capture.Config{Target: objects}).FindVolume(c.parseVolume(id)).GetMissingCount())
			})
		})
	}
}

func TestDropProvesNoDeleteIfTheHistoryDivergesDuringTheBackup(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id, objects := c.saveFiles(1)[0], targettest.NewMemory(nil)
		c.requireBackup(capture.Config{Target: objects})
		c.deleteLastFile(servers[0], id)
		var hasStarted atomic.Bool
		objects.CheckOperation = func(operation, name string) error {
			if operation == "put" && strings.Contains(name, "/run-") && !hasStarted.Swap(true) {
				c.rebuildFromRunningServers()
				time.Sleep(5 * time.Second)
			}
			return nil
		}
		manifest, err := c.runBackup(capture.Config{Target: objects})
		require.NotNil(c.t, manifest, err)
		require.EqualValues(c.t, 1, manifest.FindVolume(c.parseVolume(id)).GetLiveCount())
	})
}

func TestBackupKeepsTheFilesOfAVolumeThatIsWaivedAfterARebuild(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		id, config := c.saveFiles(1)[0], capture.Config{Target: targettest.NewMemory(nil)}
		first := c.requireBackup(config)
		c.rebuildFromRunningServers()
		time.Sleep(5 * time.Second)
		c.replaceAllServers()
		c.declareLoss()
		require.NoError(c.t, c.tryAcceptLoss(id))
		manifest := c.requireBackup(config)
		require.EqualValues(c.t, 1, manifest.FindVolume(c.parseVolume(id)).GetLiveCount())
		require.Equal(c.t, first.GetStartTime(), manifest.GetDeletesTime(), "the tombstones of the volume are lost")
	})
}
