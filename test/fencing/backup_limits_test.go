package fencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/capture"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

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
		knownbug.ExpectFailure(c.t, "One unavailable volume keeps a backup from completing", "lacks the available file", func(t require.TestingT) {
			require.NotZero(t, manifest.FindVolume(availableVolume).GetLiveCount(), "the last manifest lacks the available file")
		})
	})
}
