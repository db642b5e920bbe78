package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestRetiredReplicasKeepAFileWhoseCommitWasLost(t *testing.T) {
	const content = "content whose commit is lost"
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		id := c.sealWithoutCommit(content)
		for _, source := range c.listServers() {
			c.moveReplica(id, source, c.startReady(c.newAddress(), newDisk()))
			c.startReady(source.address, c.powerOff(source)...)
			time.Sleep(erasureTime)
			require.Equal(c.t, 3, c.countCopies(content))
			require.Equal(c.t, []int{http.StatusServiceUnavailable}, c.listStatuses(id, c.listServersByReplicaID(id)...))
		}
		listed, err := protocol.ListUncommittedFiles.Call(c.t.Context(), c.admin, new(protocol.ListFilesRequest))
		require.NoError(c.t, err)
		require.Len(c.t, listed.Volumes, 1)
		c.wipeMetadataNodes(0, 1, 2)
		c.recoverMetadata()
		time.Sleep(repairTime)
		for _, s := range c.listServersByReplicaID(id) {
			require.Equal(c.t, content, c.expect(http.StatusOK, http.MethodGet, s, id, ""))
		}
	})
}

func TestSavedContentThatARecoveryDidNotSeeIsKeptUntilItsDelete(t *testing.T) {
	for name, isReplaced := range map[string]bool{"the holder is absent": false, "the holder has a new disk": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				id, disks := c.outvoteSavedContent(servers)
				holderDisks := c.powerOff(servers[1])
				c.wipeMetadataNodes(0, 1, 2)
				c.start(servers[0].address, disks[0]...)
				c.start(servers[2].address, disks[2]...)
				c.recoverMetadata()
				if isReplaced {
					c.startReady(servers[1].address, newDisk())
					time.Sleep(62 * time.Second) // The writable volumes drain.
				}
				time.Sleep(repairTime)
				c.expectEverywhere(http.StatusServiceUnavailable, id, "")
				require.Equal(c.t, []string{id}, c.recoverWith(c.newAddress(), holderDisks).UndecidedIds)
				_, err := protocol.Pause.Call(c.t.Context(), c.admin, &protocol.PauseRequest{Compaction: new(bool)})
				require.NoError(c.t, err)
				c.sealAndCompact(id)
				time.Sleep(erasureTime)
				require.Equal(c.t, 1, c.countCopies("saved"))

				c.expectUnavailableUntilDeleted(id)
				require.True(c.t, pollUntil(2*time.Minute, func() bool {
					// The volume is dropped only if it has no other file.
					_, err := protocol.Compact.Call(c.t.Context(), c.admin, new(protocol.CompactRequest))
					require.NoError(c.t, err)
					time.Sleep(5 * time.Second)
					return c.countCopies("saved") == 0
				}), "the deleted content is erased")
			})
		})
	}
}
