package fencing

import (
	"errors"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func TestRecoveryChoosesTheContentWithACommitMark(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id, disks := c.outvoteSavedContent(servers)
		time.Sleep(time.Second)
		disks[1] = c.powerOff(servers[1])
		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(servers, disks)
		require.Empty(c.t, c.recoverMetadata().UndecidedIds)
		c.expectEverywhere(http.StatusOK, id, "saved")
	})
}

func TestRecoveryWaitsForTheAbsentHolderOfACommitMark(t *testing.T) {
	for name, hasSecondCopy := range map[string]bool{"one failed copy": false, "two failed copies": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				earlierID, earlierDisks := c.saveFiles(1)[0], servers[0].copyDisks()
				id, disks := c.outvoteSavedContent(servers)
				if !hasSecondCopy {
					disks[0] = earlierDisks
				}
				time.Sleep(time.Second)
				holderDisks := c.powerOff(servers[1])
				c.wipeMetadataNodes(0, 1, 2)
				c.start(servers[0].address, disks[0]...)
				c.start(servers[2].address, disks[2]...)
				require.Equal(c.t, []string{id}, c.recoverMetadata().UndecidedIds)
				time.Sleep(repairTime)
				c.expectEverywhere(http.StatusOK, earlierID, earlierID)
				c.expectEverywhere(http.StatusServiceUnavailable, id, "")
				c.recoverWith(servers[1].address, holderDisks)
				time.Sleep(repairTime)
				c.expectEverywhere(http.StatusOK, id, "saved")
			})
		})
	}
}

func TestFileWhoseMarksWereLostIsServedOnceTheAbsentDiskReturnsOrIsWaived(t *testing.T) {
	for name, isReplaced := range map[string]bool{"returns": false, "is replaced": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				c.saveFiles(1)
				id := c.assign()
				c.network.cut(servers[2].endpoint, servers[0].endpoint, servers[1].endpoint)
				c.expect(http.StatusCreated, http.MethodPut, servers[0], id, "saved")
				servers, disks := c.powerOffAll()
				c.wipeMetadataNodes(0, 1, 2)
				c.restartAll(servers[1:], disks[1:])
				require.Equal(c.t, []string{id}, c.recoverMetadata().UndecidedIds)
				if isReplaced {
					c.startReady(servers[0].address, newDisk())
					time.Sleep(repairTime)
					c.expect(http.StatusServiceUnavailable, http.MethodGet, servers[1], id, "")
					c.acceptLoss(id)
				} else {
					c.recoverWith(servers[0].address, disks[0])
				}
				time.Sleep(2 * repairTime)
				c.expectEverywhere(http.StatusOK, id, "saved")
				// A volume that the rebuilt metadata has created is writable, so its move waits for its ids to expire.
				for _, move := range c.getStatus().Moves {
					require.True(c.t, isReplaced, "a volume is moving although the disk has returned")
					require.Greater(c.t, move.Volume, uint32(1<<16), "a volume from before the rebuild is still moving")
				}
				require.True(c.t, pollUntil(30*time.Second, func() bool { return len(c.getStatus().Moves) == 0 }), "all moves have ended")
			})
		})
	}
}

func TestOnlyCopyIsServedFromAnOutdatedDisk(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		streamedID, streamedContent := c.assign(), strings.Repeat("s", 9<<20)
		c.expect(http.StatusCreated, http.MethodPut, servers[0], streamedID, streamedContent)
		ids, backup := c.saveFiles(10), servers[0].copyDisks()
		c.startReady(servers[0].address, c.powerOff(servers[0])...)
		c.powerOffAll()
		restored := c.startReady(servers[0].address, backup...)
		require.Equal(c.t, ids, c.listServedFiles(restored, ids))
		require.Len(c.t, c.expect(http.StatusOK, http.MethodGet, restored, streamedID, ""), len(streamedContent))
	})
}

// restoreFailedUploadOfTwoHolders leaves both holders of "saved" on copies of their disks that have "failed" under its id.
func (c *cluster) restoreFailedUploadOfTwoHolders(servers []*server) string {
	c.saveFiles(1)
	id := c.assign()
	c.powerOff(servers[2])
	older := [][]disk{servers[0].copyDisks(), servers[1].copyDisks()}
	c.network.cut(servers[0].endpoint, c.metadataEndpoints...)
	c.expect(http.StatusServiceUnavailable, http.MethodPut, servers[0], id, "failed")
	holders, newer := c.powerOffAll()
	c.restartAll(holders, older)
	c.waitUntilReady(c.listServers()...)
	c.sendToAny(http.StatusCreated, http.MethodPut, id, "saved")
	c.powerOffAll()
	c.restartAll(holders, newer)
	time.Sleep(repairTime)
	return id
}

func TestTwoRestoredHoldersDoNotServeTheirFailedUpload(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.restoreFailedUploadOfTwoHolders(servers)
		c.expectEverywhere(http.StatusServiceUnavailable, id, "")
	})
}

// repairAfterFailedUpload returns a running holder of "saved", and an earlier copy of its disk that has "wrong" under the same id.
func (c *cluster) repairAfterFailedUpload(servers []*server) (holder *server, id string, backup disk) {
	c.saveFiles(1)
	id, older := c.assign(), servers[0].copyDisks()
	c.network.cut(servers[0].endpoint, servers[1].endpoint, servers[2].endpoint)
	c.expect(http.StatusServiceUnavailable, http.MethodPut, servers[0], id, "wrong")
	backup = c.powerOff(servers[0])[0]
	c.expect(http.StatusCreated, http.MethodPut, servers[1], id, "saved")
	holder = c.startReady(servers[0].address, older...)
	time.Sleep(repairTime)
	require.Equal(c.t, 1.0, holder.countFetchedFiles())
	return holder, id, backup
}

// overwriteFiles copies files in place, so that a process which has them open sees the change.
func (c *cluster) overwriteFiles(target, source disk, names ...string) {
	for _, name := range names {
		content, err := vfs.ReadFile(source, "/data/"+name)
		require.NoError(c.t, err)
		file, err := target.OpenFile("/data/"+name, os.O_CREATE)
		require.NoError(c.t, err)
		_, err = file.WriteAt(content, 0)
		require.NoError(c.t, errors.Join(err, file.Truncate(int64(len(content))), file.Sync(), file.Close()))
	}
}

func TestDirectoryFromTwoBackupsDoesNotServeAFailedUpload(t *testing.T) {
	for _, laterFiles := range []string{"lineage.json", "volumes", "lineage.json volumes"} {
		t.Run(laterFiles, func(t *testing.T) {
			for _, isSealed := range []bool{false, true} {
				simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
					holder, id, backup := c.repairAfterFailedUpload(servers)
					c.overwriteFiles(backup, c.powerOff(holder)[0], strings.Fields(laterFiles)...)
					c.startReady(holder.address, backup)
					if isSealed {
						c.sealAndCompact(id)
					}
					c.expectEverywhere(http.StatusOK, id, "saved")
				})
			}
		})
	}
}

func TestVerifiedReplicaIsNotTrustedWithOlderDataFiles(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		holder, id, backup := c.repairAfterFailedUpload(servers)
		c.sealAndCompact(id)
		c.overwriteFiles(backup, c.powerOff(holder)[0], "lineage.json", "volumes")
		content := c.expect(http.StatusOK, http.MethodGet, c.startReady(holder.address, backup), id, "")
		require.Equal(c.t, "saved", content)
	})
}

func TestRollbackUnderARunningProcessDoesNotServeAFailedUpload(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		holder, id, backup := c.repairAfterFailedUpload(servers)
		names, err := backup.ReadDir("/data")
		require.NoError(c.t, err)
		c.overwriteFiles(holder.mounts[0].Load(), backup, names...)
		c.expectEverywhere(http.StatusOK, id, "saved")
	})
}

func TestRollbackOfAVerifiedReplicaUnderARunningProcessIsDetected(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		holder, id, backup := c.repairAfterFailedUpload(servers)
		c.sealAndCompact(id)
		names, err := backup.ReadDir("/data")
		require.NoError(c.t, err)
		c.overwriteFiles(holder.mounts[0].Load(), backup, names...)
		_, content := c.send(http.MethodGet, holder.address, id, "")
		require.NotEqual(c.t, "wrong", content, "before the server reads its lineage again")
		time.Sleep(2 * repairTime)
		c.expectEverywhere(http.StatusOK, id, "saved")
	})
}
