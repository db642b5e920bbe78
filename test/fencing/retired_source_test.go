package fencing

import (
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestSourceThatMissedItsReplacementSuppliesTheLastIntactCopy(t *testing.T) {
	for name, test := range map[string]struct {
		corruptOffset                            int
		isOpen, isPartitioned, isRebuilt, isFull bool
	}{
		"corrupt headers":              {corruptOffset: headerByteOffset},
		"corrupt content":              {},
		"full disk":                    {isFull: true},
		"partition":                    {corruptOffset: headerByteOffset, isPartitioned: true},
		"rebuild":                      {isRebuilt: true},
		"open volume, corrupt headers": {corruptOffset: headerByteOffset, isOpen: true},
		"open volume, corrupt content": {isOpen: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				source, id := servers[0], c.saveContent(servers[0])
				if !test.isOpen {
					c.sealImmediately(id)
				}
				time.Sleep(repairTime)
				target := c.startReady(c.newAddress(), newDisk())
				device := source.mounts[0].Load()
				if test.isPartitioned {
					c.network.cut(source.endpoint, c.metadataEndpoints...)
				} else {
					device = c.powerOff(source)[0]
				}
				c.sealImmediately(id)
				c.moveReplica(id, source, target)
				if test.isRebuilt {
					c.loseMetadataAndHeaders(false)
					c.start(source.address, device)
					c.recoverMetadata()
					running := c.listServers()
					device = running[slices.IndexFunc(running, func(s *server) bool { return s.address == source.address })].mounts[0].Load()
				} else {
					for _, member := range []*server{servers[1], servers[2], target} {
						c.flipByte(member.mounts[0].Load(), savedContent, test.corruptOffset)
					}
					if c.network.restoreLinks(); !test.isPartitioned {
						if test.isFull {
							device.SetHook(func(operation vfs.Operation, name string) error {
								if operation == vfs.OperationWrite && strings.Contains(name, "displaced") {
									return syscall.ENOSPC
								}
								return nil
							})
						}
						c.startReady(source.address, device)
					}
				}
				c.waitUntilStoreIsErased(device, savedContent)
				require.True(c.t, pollUntil(90*time.Second, func() bool {
					time.Sleep(5 * time.Second)
					_, reply := c.send(http.MethodGet, target.address, id, "")
					return reply == savedContent
				}))
			})
		})
	}
}

func TestRecoveryCommitsAMissedFileOfAReplicaThatWasReplacedSince(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveContent(servers[0])
		c.sealImmediately(id)
		time.Sleep(repairTime)
		intact := c.powerOff(servers[2])
		c.loseMetadataAndHeaders(true)
		c.recoverMetadata()
		c.moveReplica(id, servers[2], c.startReady(c.newAddress(), newDisk()))
		c.start(servers[2].address, intact...)
		time.Sleep(5 * time.Second)
		require.EqualValues(c.t, 1, c.recoverAfterPowerLoss().LiveFileCount)
		c.waitUntilCopiesAreRepaired(id)
	})
}

func TestMissedFileOfAnAbsentRetiredSourceOutlastsTheOtherFiles(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids := c.assignBatch(2)
		deletedID, missedID := ids[0], ids[1]
		c.expect(http.StatusCreated, http.MethodPut, servers[0], deletedID, deletedID)
		c.expect(http.StatusCreated, http.MethodPut, servers[0], missedID, savedContent)
		c.sealImmediately(missedID)
		time.Sleep(repairTime)
		intact := c.powerOff(servers[2])
		c.moveReplica(missedID, servers[2], c.startReady(c.newAddress(), newDisk()))
		c.loseMetadataAndHeaders(true)
		require.EqualValues(c.t, 1, c.recoverMetadata().LiveFileCount)
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], deletedID, "")
		_, err := protocol.Pause.Call(c.t.Context(), c.admin, &protocol.PauseRequest{Compaction: new(bool)}) // A recovery pauses the drops.
		require.NoError(c.t, err)
		require.False(c.t, c.isDroppedWithin(30*time.Second, servers[0], deletedID))

		c.start(servers[2].address, intact...)
		time.Sleep(5 * time.Second)
		require.EqualValues(c.t, 1, c.recoverAfterPowerLoss().LiveFileCount)
		c.waitUntilCopiesAreRepaired(missedID)
		c.expect(http.StatusNotFound, http.MethodGet, servers[0], deletedID, "")
	})
}
