package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestDeleteThatAFastClockHasDatedIsErased(t *testing.T) {
	t.Parallel()
	s, objects := startSite(t, cluster.Options{}), targettest.NewMemory(nil)
	files, config := saveFiles(t, s.store, 1, 10), s.newBackupConfig(objects)
	requireBackup(t, config)
	s.deleteFiles(files...)
	manifest := requireBackup(t, config)

	backups, err := repository.Open(t.Context(), objects, config.Key)
	require.NoError(t, err)
	manifest.Generation++
	for index, summary := range manifest.Volumes {
		if summary.OldestDeletionMs == 0 {
			continue
		}
		record, err := backups.ReadVolume(t.Context(), summary)
		require.NoError(t, err)
		record.Deletions[0].TimeMs += (365 * 24 * time.Hour).Milliseconds()
		manifest.Volumes[index], err = backups.WriteVolume(t.Context(), manifest.Generation, record)
		require.NoError(t, err)
		manifest.Volumes[index].Digest = summary.Digest
	}
	require.NoError(t, backups.Commit(t.Context(), manifest))
	require.EqualValues(t, 1, requireVerified(t, objects).Counters.FileCount.Load())

	for range 2 {
		requireBackup(t, config)
		time.Sleep(time.Millisecond)
	}
	require.Zero(t, requireVerified(t, objects).Counters.FileCount.Load())
}
