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
	"github.com/mosaic-lens/smalti/test/knownbug"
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
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		objects := targettest.NewMemory(nil)
		id := c.saveFiles(1)[0]
		c.sealImmediately(id)
		time.Sleep(time.Minute)
		c.requireBackup(capture.Config{Target: objects})
		c.sealImmediately(c.saveFiles(1)[0])
		c.requireBackup(capture.Config{Target: objects})
		require.NotEmpty(c.t, c.hideData(objects, ".0"))
		_, err := c.runBackup(capture.Config{Target: objects})
		knownbug.ExpectFailure(c.t, "A backup does not notice missing file contents of earlier runs", "An error is expected", func(t require.TestingT) {
			require.Error(t, err)
		})
	})
}

func TestBackupAdoptsNoMissingObjectOfAFailedRun(t *testing.T) {
	for name, suffix := range map[string]string{"all objects": "", "chunks": ".0"} {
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
				require.NotEmpty(c.t, c.hideData(objects, suffix))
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
