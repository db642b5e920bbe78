package fencing

import (
	"context"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/capture"
	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/backup/restore"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// unconditionalStore ignores If-None-Match.
type unconditionalStore struct{ *targettest.Memory }

func (s unconditionalStore) Create(ctx context.Context, name string, content []byte) error {
	return s.Put(ctx, name, content)
}

func (c *cluster) verifyBackup(config capture.Config) (err error) {
	source := restore.Source{SegmentConcurrency: 1, Counters: new(clusterclient.Counters)}
	source.Repository, err = repository.Open(c.t.Context(), config.Target, config.Key)
	require.NoError(c.t, err)
	if source.Manifest, err = source.Repository.ReadLastManifest(c.t.Context()); err != nil {
		return err
	}
	return restore.Verify(c.t.Context(), source, &protocol.VolumeIDRange{First: 1, Last: math.MaxUint32})
}

func TestSimultaneousCommitsToAnUnconditionalStoreKeepTheBackup(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		objects := targettest.NewMemory(nil)
		config := capture.Config{Target: unconditionalStore{objects}}
		c.saveFiles(1)
		c.requireBackup(config)
		c.saveFiles(1)
		var overtakingErr error
		objects.CheckOperation = func(operation, name string) error {
			if operation == "put" && strings.HasPrefix(name, "manifests/") {
				objects.CheckOperation = nil
				c.saveFiles(1)
				_, overtakingErr = c.runBackup(config)
			}
			return nil
		}
		_, err := c.runBackup(config)
		require.NoError(c.t, c.verifyBackup(config))
		require.ErrorIs(c.t, err, repository.ErrContested)
		require.ErrorIs(c.t, overtakingErr, repository.ErrContested)

		manifest := c.requireBackup(config)
		require.Equal(c.t, 3, countLiveFiles(manifest))
		require.NoError(c.t, c.verifyBackup(config))
		recordCount := 0
		for name := range objects.CopyObjects() {
			require.NotContains(c.t, name, "runs/")
			if strings.HasPrefix(name, "data/") && !strings.Contains(name, ".") {
				recordCount++
			}
		}
		require.Len(c.t, manifest.Volumes, recordCount, "the next backup deletes the unused objects")
	})
}
