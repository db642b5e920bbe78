package fencing

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/capture"
	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/backup/restore"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
)

// undeleteFiles saves the files that selection selects from the last backup, each of which must have content. It returns their old ids.
func (c *cluster) undeleteFiles(backup capture.Config, selection restore.UndeleteConfig, content string) (oldIDs []string) {
	ctx := c.t.Context()
	opened, err := repository.Open(ctx, backup.Target, backup.Key)
	require.NoError(c.t, err)
	manifest, err := opened.ReadLastManifest(ctx)
	require.NoError(c.t, err)
	var mutex sync.Mutex
	var newIDs []string
	selection.Source = restore.Source{Repository: opened, Manifest: manifest, SegmentConcurrency: 1, Counters: new(clusterclient.Counters)}
	selection.Cluster, selection.OnFile = c.startClient(), func(oldID, newID string) error {
		mutex.Lock()
		defer mutex.Unlock()
		oldIDs, newIDs = append(oldIDs, oldID), append(newIDs, newID)
		return nil
	}
	require.NoError(c.t, restore.Undelete(ctx, selection))
	for _, id := range newIDs {
		file, err := selection.Cluster.Get(ctx, id)
		require.NoError(c.t, err)
		saved, err := io.ReadAll(file)
		require.NoError(c.t, err)
		require.NoError(c.t, file.Close())
		require.Equal(c.t, content, string(saved))
	}
	return oldIDs
}

// A pass that copies a missing file again must keep the old file's id known, and its garbage delete must count for no id.
func TestDeletedSinceSavesExactlyTheDeletedImportedFilesAfterALostStripeAndAPass(t *testing.T) {
	simulateWith(t, 1, slices.Repeat([]int{1}, spareServerCount), options{editMetadataConfig: enableEncoding}, func(c *cluster, _ []*server) {
		const deletedBeforeLoss, deletedAfterPass, lastKey = 1, 2, 8
		content, shards := strings.Repeat("x", 50_000), c.encodeImportVolume().listShards()
		backup := capture.Config{Target: targettest.NewMemory(nil), Retention: 24 * time.Hour}
		c.requireBackup(backup)
		c.sendToAny(http.StatusAccepted, http.MethodDelete, formatImportedID(deletedBeforeLoss), "")
		for _, index := range []int{0, 1, 4} { // They have the keys from 1 to 4.
			c.powerOff(shards[index].server)
			c.start(shards[index].address, newDisk())
		}
		time.Sleep(repairTime)
		c.declareLoss()
		time.Sleep(repairTime)
		var ids []fileid.ID
		c.runImportSession(func(session *importclient.Session) {
			for key := uint64(1); key <= lastKey; key++ {
				if session.NeedsCopy(key) {
					require.NoError(c.t, saveImportedFile(c.t.Context(), session, key, content))
				}
				id, err := fileid.ParseAny(formatImportedID(key))
				require.NoError(c.t, err)
				ids = append(ids, id)
			}
		})
		c.sendToAny(http.StatusAccepted, http.MethodDelete, formatImportedID(deletedAfterPass), "")

		expected := []string{formatImportedID(deletedBeforeLoss), formatImportedID(deletedAfterPass)}
		for _, hasLaterBackup := range []bool{false, true} {
			if hasLaterBackup {
				c.requireBackup(backup)
			}
			for _, selection := range []restore.UndeleteConfig{{Collections: []string{""}}, {IDs: ids}} {
				require.ElementsMatch(c.t, expected, c.undeleteFiles(backup, selection, content), "hasLaterBackup: %t", hasLaterBackup)
			}
		}
	})
}
