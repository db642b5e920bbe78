package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/protocol"
)

// Of these reserved volumes, the first has a recorded delete of the key 1, and the second has no part.
const sourceWithPart, sourceWithoutPart = 998, 999

func (c *cluster) startMigration() {
	settings := &protocol.ConfigureImportsRequest{EndReserved: new(uint32(1000)), SetsOldMasters: true, OldMasters: []string{"http://old"}}
	_, err := protocol.ConfigureImports.Call(c.t.Context(), c.admin, settings)
	require.NoError(c.t, err)
	record := &protocol.ChangeImportRequest{Action: protocol.ChangeImportRequest_RECORD_DELETE, Source: sourceWithPart, NeedleKey: 1}
	_, err = protocol.ChangeImport.Call(c.t.Context(), c.admin, record)
	require.NoError(c.t, err)
}

func (c *cluster) lookUpFirstNeedle(source uint32) *protocol.LookupImportResponse {
	response, err := protocol.LookupImport.Call(c.t.Context(), c.admin, &protocol.LookupImportRequest{Source: source, NeedleKey: new(uint64(1))})
	require.NoError(c.t, err)
	return response
}

// rebuildFromRunningServers first waits until they have the newest position.
func (c *cluster) rebuildFromRunningServers() *protocol.RecoveryPlan {
	time.Sleep(time.Second)
	c.wipeMetadataNodes(0, 1, 2)
	return c.recoverMetadata()
}

func TestCompleteRebuildsKeepForwardingAfterDisksWereReplaced(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.startMigration()
		id := c.saveFiles(1)[0]
		c.sendToAny(http.StatusAccepted, http.MethodDelete, id, "")
		c.sealAndCompact(id)
		time.Sleep(5 * time.Second)
		for _, s := range servers {
			c.powerOff(s)
			c.startReady(s.address, newDisk())
			c.waitUntilRepaired()
		}
		// The first rebuild precedes the seals, so the volumes still list the previous disks.
		for _, absentDiskCount := range []uint32{3, 0} {
			if absentDiskCount == 0 {
				c.waitUntil("the moves end", func() bool { return c.getStatus().MoveCount == 0 })
			}
			plan := c.rebuildFromRunningServers()
			require.Positive(c.t, plan.UnknownVolumeCount)
			require.Equal(c.t, absentDiskCount, plan.AbsentDiskCount)
			require.False(c.t, plan.MayLackParts)
			require.True(c.t, c.lookUpFirstNeedle(sourceWithoutPart).IsForwarded())
			require.True(c.t, c.lookUpFirstNeedle(sourceWithPart).IsDeleted)
		}
	})
}

func TestRebuildNoticesAnAbsentPartWhoseServersNoDiskNames(t *testing.T) {
	for _, isLossDeclared := range []bool{false, true} {
		simulate(t, 1, threeServers, func(c *cluster, absent []*server) {
			c.startMigration()
			var absentDisks [][]disk
			for _, s := range absent {
				absentDisks = append(absentDisks, c.powerOff(s))
			}
			time.Sleep(3 * time.Second) // No new volume gets a replica on those servers.
			c.startReady(c.newAddress(), newDisk())
			require.True(c.t, c.rebuildFromRunningServers().MayLackParts)
			for range 2 {
				c.startReady(c.newAddress(), newDisk())
			}
			c.saveFiles(1)
			plan := c.rebuildFromRunningServers()
			require.Empty(c.t, plan.AbsentServers)
			require.Positive(c.t, plan.VolumeCount)
			require.False(c.t, c.lookUpFirstNeedle(sourceWithPart).IsForwarded())

			if isLossDeclared {
				_, err := protocol.DeclareLoss.Call(c.t.Context(), c.admin, new(protocol.Empty))
				require.NoError(c.t, err)
			} else {
				c.restartAll(absent, absentDisks)
			}
			require.False(c.t, c.rebuildFromRunningServers().MayLackParts)
			require.True(c.t, c.lookUpFirstNeedle(sourceWithoutPart).IsForwarded())
			require.Equal(c.t, !isLossDeclared, c.lookUpFirstNeedle(sourceWithPart).IsDeleted)
		})
	}
}
