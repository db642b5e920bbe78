package fencing

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/capture"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/backup/target"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
)

// hideData removes the objects below "data/" whose names have suffix, as a mount or an unmount does, and returns them.
func (c *cluster) hideData(objects *targettest.Memory, suffix string) map[string][]byte {
	hidden := map[string][]byte{}
	for name, content := range objects.CopyObjects() {
		if strings.HasPrefix(name, "data/") && strings.HasSuffix(name, suffix) {
			hidden[name] = content
			require.NoError(c.t, objects.Delete(c.t.Context(), name))
		}
	}
	return hidden
}

func (c *cluster) requireIntactBackup(objects target.Target, id string) {
	c.t.Helper()
	summary := c.requireBackup(capture.Config{Target: objects}).FindVolume(c.parseVolume(id))
	opened, err := repository.Open(c.t.Context(), objects, [repository.KeySize]byte{})
	require.NoError(c.t, err)
	_, err = opened.ReadLastManifest(c.t.Context())
	require.NoError(c.t, err)
	volume, err := opened.ReadVolume(c.t.Context(), summary)
	require.NoError(c.t, err)
	require.NotEmpty(c.t, volume.Segments)
	for _, segment := range volume.Segments {
		require.NoError(c.t, opened.VerifySegment(c.t.Context(), segment))
	}
}

func TestBackupWritesNothingWithoutItsDataDirectory(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		objects := targettest.NewMemory(nil)
		c.sealImmediately(c.saveFiles(1)[0])
		c.requireBackup(capture.Config{Target: objects})
		id := c.saveFiles(1)[0]
		hidden := c.hideData(objects, "")
		_, err := c.runBackup(capture.Config{Target: objects})
		require.ErrorIs(c.t, err, target.ErrUnavailable)
		require.Empty(c.t, c.hideData(objects, ""))
		for name, content := range hidden {
			require.NoError(c.t, objects.Put(c.t.Context(), name, content))
		}
		c.requireIntactBackup(objects, id)
	})
}

func TestBackupRefusesAnOutdatedCopyOfItsDataDirectory(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		objects := targettest.NewMemory(nil)
		c.sealImmediately(c.saveFiles(1)[0])
		c.requireBackup(capture.Config{Target: objects})
		outdated := objects.CopyObjects()
		id := c.saveFiles(1)[0]
		c.sealImmediately(id)
		c.requireBackup(capture.Config{Target: objects})
		c.hideData(objects, "")
		outdated[repository.NewDataName(2, c.parseVolume(id))] = nil // A failed run has written it.
		for name, content := range outdated {
			if strings.HasPrefix(name, "data/") {
				require.NoError(c.t, objects.Put(c.t.Context(), name, content))
			}
		}
		_, err := c.runBackup(capture.Config{Target: objects})
		require.ErrorIs(c.t, err, repository.ErrDamaged)
		config := capture.Config{Target: objects}
		for volume := range c.parseVolume(id) + 64 {
			config.RepairedVolumes = append(config.RepairedVolumes, volume)
		}
		c.requireBackup(config)
		c.requireIntactBackup(objects, id)
	})
}

// removeGeneration deletes the data objects of generation.
func (c *cluster) removeGeneration(objects *targettest.Memory, generation uint64) {
	for name := range objects.CopyObjects() {
		if strings.HasPrefix(name, fmt.Sprintf("data/%010d/", generation)) {
			require.NoError(c.t, objects.Delete(c.t.Context(), name))
		}
	}
}

func TestBackupRefusesADataDirectoryWithoutAnEarlierGeneration(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		objects := targettest.NewMemory(nil)
		var ids []string
		for index := range 3 {
			ids = append(ids, c.saveFiles(1)[0])
			c.sealImmediately(ids[index])
			time.Sleep(time.Minute)
			c.requireBackup(capture.Config{Target: objects})
		}
		c.removeGeneration(objects, 2)
		_, err := c.runBackup(capture.Config{Target: objects})
		require.ErrorIs(c.t, err, repository.ErrDamaged)
		require.ErrorContains(c.t, err, "data/0000000002/ lacks")
		config := capture.Config{Target: objects}
		for volume := range c.parseVolume(ids[2]) + 64 {
			config.RepairedVolumes = append(config.RepairedVolumes, volume)
		}
		c.requireBackup(config)
		c.requireIntactBackup(objects, ids[1])
	})
}

func TestBackupRefusesADataDirectoryWithoutEarlierSegments(t *testing.T) {
	for _, remedy := range []string{"copy", "repair"} {
		t.Run(remedy, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
				config := capture.Config{Target: targettest.NewMemory(nil)}
				objects, id := config.Target.(*targettest.Memory), c.saveFiles(1)[0]
				c.sealImmediately(id)
				time.Sleep(time.Minute)
				c.requireBackup(config)
				hidden := c.hideData(objects, ".0")
				require.Len(c.t, hidden, 1)
				laterID := c.saveFiles(1)[0]
				manifest, err := c.runBackup(config)
				require.Nil(c.t, manifest)
				require.ErrorIs(c.t, err, repository.ErrDamaged)
				require.ErrorContains(c.t, err, fmt.Sprintf("the volumes %d lack", c.parseVolume(id)))

				for name, content := range hidden {
					require.NoError(c.t, objects.Put(c.t.Context(), name, content[:len(content)-1]))
					_, err = c.runBackup(config)
					require.ErrorContains(c.t, err, name+" is truncated")
					if remedy == "copy" {
						require.NoError(c.t, objects.Put(c.t.Context(), name, content))
					} else {
						config.RepairedVolumes = []uint32{c.parseVolume(id)}
					}
				}
				c.requireBackup(config)
				c.requireIntactBackup(objects, id)
				c.requireIntactBackup(objects, laterID)
			})
		})
	}
}

func TestRepairOfAnUnavailableVolumeSavesTheOtherFiles(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		objects, id := targettest.NewMemory(nil), c.saveFiles(1)[0]
		c.requireBackup(capture.Config{Target: objects})
		require.Len(c.t, c.hideData(objects, ".0"), 1)
		c.replaceAllServers()
		laterID := c.saveFiles(1)[0]
		manifest, err := c.runBackup(capture.Config{Target: objects, RepairedVolumes: []uint32{c.parseVolume(id)}})
		require.ErrorContains(c.t, err, "may lack saved files")
		require.EqualValues(c.t, 1, manifest.FindVolume(c.parseVolume(laterID)).GetLiveCount())
	})
}

func TestBackupAdoptsNoMissingObjectOfAFailedRun(t *testing.T) {
	for name, suffix := range map[string]string{"all objects": "", "chunks": ".0", "truncated chunks": ".0"} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
				id, objects := c.saveFiles(1)[0], targettest.NewMemory(nil)
				objects.CheckOperation = func(_, name string) error {
					if strings.Contains(name, "/commit-") {
						return target.ErrFull
					}
					return nil
				}
				_, err := c.runBackup(capture.Config{Target: objects})
				require.ErrorIs(c.t, err, target.ErrFull)
				objects.CheckOperation = nil
				hidden := c.hideData(objects, suffix)
				require.NotEmpty(c.t, hidden)
				if name == "truncated chunks" {
					for objectName, content := range hidden {
						require.NoError(c.t, objects.Put(c.t.Context(), objectName, content[:len(content)-1]))
					}
				}
				c.requireIntactBackup(objects, id)
			})
		})
	}
}

func TestBackupCommitsNoObjectThatHasVanishedDuringTheRun(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		id, objects := c.saveFiles(1)[0], targettest.NewMemory(nil)
		objects.CheckOperation = func(operation, name string) error {
			if operation == "put" && strings.Contains(name, "/progress-") {
				c.hideData(objects, ".0")
			}
			return nil
		}
		_, err := c.runBackup(capture.Config{Target: objects})
		require.ErrorIs(c.t, err, target.ErrUnavailable)
		objects.CheckOperation = nil
		c.requireIntactBackup(objects, id)
	})
}

func TestBackupDeletesNoFileOfAnotherProgram(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		id, objects := c.saveFiles(1)[0], targettest.NewMemory(nil)
		names := []string{"data/0/1", "data/00/17/photo.jpg", "data/0000000001/0000000001/notes.txt", "runs/1/result.csv", "runs/0000000001/result.csv"}
		for _, name := range names {
			require.NoError(c.t, objects.Put(c.t.Context(), name, nil))
		}
		c.requireIntactBackup(objects, id)
		names = append(names, "manifests/.index", "manifests/9999")
		require.NoError(c.t, objects.Put(c.t.Context(), "manifests/9999", nil))
		require.NoError(c.t, objects.Put(c.t.Context(), "manifests/.index", nil))
		c.requireIntactBackup(objects, id)
		for _, name := range names {
			require.Contains(c.t, objects.CopyObjects(), name)
		}
	})
}

func TestBackupRefusesADataDirectoryWithoutTheSegmentsOfTwoRuns(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		objects := targettest.NewMemory(nil)
		c.sealImmediately(c.saveFiles(1)[0])
		time.Sleep(time.Minute)
		c.requireBackup(capture.Config{Target: objects})
		c.sealImmediately(c.saveFiles(1)[0])
		c.requireBackup(capture.Config{Target: objects})
		require.NotEmpty(c.t, c.hideData(objects, ".0"))
		_, err := c.runBackup(capture.Config{Target: objects})
		require.ErrorIs(c.t, err, repository.ErrDamaged)
	})
}
