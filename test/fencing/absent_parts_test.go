package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// Of these reserved volumes, the first has a recorded delete of the key 1, and the second has no part.
const sourceWithPart, sourceWithoutPart = 998, 999

func (c *cluster) startMigration() {
	settings := &protocol.ConfigureImportsRequest{EndReserved: new(uint32(1000)), SetsOldMasters: true, OldMasters: []string{"http://old"}}
	_, err := protocol.ConfigureImports.Call(c.t.Context(), c.admin, settings)
	require.NoError(c.t, err)
	c.recordFirstNeedleDelete(sourceWithPart)
}

func (c *cluster) recordFirstNeedleDelete(source uint32) {
	record := &protocol.ChangeImportRequest{Action: protocol.ChangeImportRequest_RECORD_DELETE, Source: source, NeedleKey: 1}
	_, err := protocol.ChangeImport.Call(c.t.Context(), c.admin, record)
	require.NoError(c.t, err)
}

func (c *cluster) lookUpFirstNeedle(source uint32) *protocol.LookupImportResponse {
	response, err := protocol.LookupImport.Call(c.t.Context(), c.admin, &protocol.LookupImportRequest{Source: source, NeedleKey: new(uint64(1))})
	require.NoError(c.t, err)
	return response
}

func (c *cluster) isForwarded(source uint32) bool {
	return importphase.Classify(source, c.lookUpFirstNeedle(source)).Phase == importphase.Forwarded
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
			require.True(c.t, c.isForwarded(sourceWithoutPart))
			require.True(c.t, c.lookUpFirstNeedle(sourceWithPart).IsDeleted)
		}
	})
}

// replaceAllServers starts three empty servers, and returns the previous ones with their disks.
func (c *cluster) replaceAllServers() ([]*server, [][]disk) {
	servers, disks := c.powerOffAll()
	time.Sleep(3 * time.Second) // No new volume gets a replica on those servers.
	for range 3 {
		c.startReady(c.newAddress(), newDisk())
	}
	return servers, disks
}

func TestRebuildsRememberAbsentServersThatNoVolumeNames(t *testing.T) {
	for _, isLossDeclared := range []bool{false, true} {
		simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
			c.startMigration()
			time.Sleep(time.Second)
			absent := []*server{servers[0], servers[1]}
			absentDisks := [][]disk{c.powerOff(absent[0]), c.powerOff(absent[1])}
			require.True(c.t, c.rebuildFromRunningServers().MayLackParts)
			for _, s := range absent {
				c.startReady(s.address, newDisk())
			}
			c.waitUntilRepaired()
			c.waitUntil("the moves end", func() bool { return c.getStatus().MoveCount == 0 })
			for range 2 {
				require.True(c.t, c.rebuildFromRunningServers().MayLackParts)
			}

			if isLossDeclared {
				_, err := protocol.DeclareLoss.Call(c.t.Context(), c.admin, new(protocol.Empty))
				require.NoError(c.t, err)
			} else {
				for _, disks := range absentDisks {
					c.start(c.newAddress(), disks...)
				}
			}
			require.False(c.t, c.rebuildFromRunningServers().MayLackParts)
			require.True(c.t, c.isForwarded(sourceWithoutPart))
		})
	}
}

func TestRebuildNoticesAPartOfWhichNoPresentServerHasATrace(t *testing.T) {
	var isForwarded bool
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		c.startMigration()
		time.Sleep(time.Second)
		servers, disks := c.replaceAllServers()
		c.recordFirstNeedleDelete(sourceWithoutPart)
		c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(servers, disks)
		c.recoverMetadata()
		response := c.lookUpFirstNeedle(sourceWithoutPart)
		isForwarded = c.isForwarded(sourceWithoutPart) && !response.IsDeleted
	})
	knownbug.ExpectFailure(t, "A rebuild may not notice an absent part of an import", func(t require.TestingT) { require.False(t, isForwarded) })
}

// publishFirstSwitch switches sourceWithPart with map version 1. The map is in a new part if addsPart is set.
func (c *cluster) publishFirstSwitch(addsPart bool) {
	changeImport := func(request *protocol.ChangeImportRequest) uint32 {
		request.Source, request.Session = sourceWithPart, 1
		response, err := protocol.ChangeImport.Call(c.t.Context(), c.admin, request)
		require.NoError(c.t, err)
		return response.LastPart
	}
	part := changeImport(&protocol.ChangeImportRequest{Action: protocol.ChangeImportRequest_OPEN})
	if addsPart {
		part = changeImport(&protocol.ChangeImportRequest{Action: protocol.ChangeImportRequest_ADD_PART, Part: part})
	}
	changeImport(&protocol.ChangeImportRequest{Action: protocol.ChangeImportRequest_PUBLISH, MapFile: protocol.PackFile(part, 1), MapVersion: 1, Switches: true})
}

func TestRebuildListsASecondImportWhoseFirstSwitchWasInAKnownPart(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.startMigration()
		time.Sleep(7 * time.Second) // Every catalog has the part.
		outdated := servers[2]
		outdatedDisks := c.powerOff(outdated)
		c.publishFirstSwitch(false)
		absent, absentDisks := c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.start(outdated.address, outdatedDisks...)
		c.recoverMetadata()
		_, err := protocol.DeclareLoss.Call(c.t.Context(), c.admin, new(protocol.Empty))
		require.NoError(c.t, err)
		for range absent {
			c.startReady(c.newAddress(), newDisk())
		}
		time.Sleep(3 * time.Second) // The second part gets no replica on the absent servers.
		c.publishFirstSwitch(true)
		c.restartAll(absent, absentDisks)
		time.Sleep(10 * time.Second)
		require.Equal(c.t, []uint32{sourceWithPart}, c.rebuildFromRunningServers().DivergedImports)
		require.Empty(c.t, c.rebuildFromRunningServers().DivergedImports)
	})
}
