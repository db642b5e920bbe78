package fencing

import (
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// failCatalogWrites makes every write to the catalogs of servers fail with ENOSPC.
func failCatalogWrites(servers []*server) {
	for _, s := range servers {
		s.mounts[0].Load().SetHook(func(operation vfs.Operation, name string) error {
			if operation == vfs.OperationWrite && strings.HasPrefix(filepath.Base(name), "volumes") {
				return syscall.ENOSPC
			}
			return nil
		})
	}
}

// saveBatch is saveFiles for files of one volume.
func (c *cluster) saveBatch(fileCount int) []string {
	ids := c.assignBatch(fileCount)
	for _, id := range ids {
		c.sendToAny(http.StatusCreated, http.MethodPut, id, id)
	}
	return ids
}

// requireDeletesAfterRebuild deletes deleteCount of the 250 files of a sealed volume, while two catalogs have no space and
// the third server is off. After freeSpace, it rebuilds the metadata from all three servers.
func requireDeletesAfterRebuild(t *testing.T, deleteCount int, freeSpace func(c *cluster, s *server, id string)) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids := c.saveBatch(250)[:deleteCount]
		c.sealAndCompact(ids[0])
		failCatalogWrites(servers[:2])
		outdatedDisks := c.powerOff(servers[2])
		for _, id := range ids {
			c.expect(http.StatusAccepted, http.MethodDelete, servers[0], id, "")
		}
		freeSpace(c, servers[0], ids[0])
		for _, s := range servers[:2] { // A file system commits the removals by itself.
			require.NoError(c.t, s.mounts[0].Load().SyncDir("/data"))
		}
		fullServers, disks := c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(append(fullServers, servers[2]), append(disks, outdatedDisks))
		c.recoverMetadata()
		for _, id := range ids {
			c.expectEverywhere(http.StatusNotFound, id, "")
		}
	})
}

func TestCompactionWithFullCatalogsUndoesNoDelete(t *testing.T) {
	requireDeletesAfterRebuild(t, 249, func(c *cluster, _ *server, id string) { c.sealAndCompact(id) })
}

func TestDropWithFullCatalogsUndoesNoDelete(t *testing.T) {
	requireDeletesAfterRebuild(t, 250, func(c *cluster, s *server, id string) {
		time.Sleep(30 * time.Second)
		require.Contains(c.t, c.expect(http.StatusNotFound, http.MethodGet, s, id, ""), "was dropped")
	})
}

func TestMoveFreesADiskWithAFullCatalog(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids := c.saveBatch(5)
		c.sealAndCompact(ids[0])
		failCatalogWrites(servers[:1])
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], ids[0], "")
		volumeID, _, _ := strings.Cut(ids[0], ",")
		hasReplica := func() bool {
			names, err := servers[0].mounts[0].Load().ReadDir("/data")
			require.NoError(c.t, err)
			return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, volumeID+"-") })
		}
		require.True(c.t, hasReplica())
		c.moveReplica(ids[0], servers[0], c.startReady(c.newAddress(), newDisk()))
		require.False(c.t, hasReplica())
	})
}

func TestEmptiedVolumeIsFreedOnDisksThatRefuseOverwrites(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id, padding := c.assign(), strings.Repeat(".", 2*vfs.PageSize)
		c.sendToAny(http.StatusCreated, http.MethodPut, id, padding+"deleted content"+padding)
		c.sealAndCompact(id)
		for _, s := range servers {
			s.mounts[0].Load().SetHook(func(operation vfs.Operation, _ string) error {
				if operation == vfs.OperationWrite {
					return syscall.ENOSPC
				}
				return nil
			})
		}
		require.Equal(c.t, 3, c.countCopies("deleted content"))
		c.expect(http.StatusServiceUnavailable, http.MethodDelete, servers[0], id, "")
		c.waitUntil("the file's space is free", func() bool { return c.countCopies("deleted content") == 0 })
	})
}
