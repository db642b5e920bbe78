package fencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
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

// replaceAllServers starts three empty servers, and returns the previous ones with their disks.
func (c *cluster) replaceAllServers() ([]*server, [][]disk) {
	servers, disks := c.powerOffAll()
	time.Sleep(3 * time.Second) // No new volume gets a replica on those servers.
	for range 3 {
		c.startReady(c.newAddress(), newDisk())
	}
	return servers, disks
}

func (c *cluster) resumeImport() error {
	_, err := protocol.ConfigureImports.Call(c.t.Context(), c.admin, &protocol.ConfigureImportsRequest{IsSuspended: new(false)})
	return err
}

func TestRebuildForwardsNoFileOfAnImportVolumeWithoutATrace(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		c.startMigration()
		time.Sleep(time.Second)
		servers, disks := c.replaceAllServers()
		c.recordFirstNeedleDelete(sourceWithoutPart)
		absent, absentDisks := c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(servers, disks)
		c.recoverMetadata()
		require.False(c.t, c.isForwarded(sourceWithoutPart))

		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(absent, absentDisks)
		c.recoverMetadata()
		require.True(c.t, c.lookUpFirstNeedle(sourceWithoutPart).IsDeleted)
	})
}

func TestEachRebuildSuspendsTheForwardingUntilItIsResumed(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		c.startMigration()
		for range 3 {
			require.True(c.t, c.rebuildFromRunningServers().MayLackParts)
			require.ErrorContains(c.t, c.resumeImport(), "--declare-loss")
			c.declareLoss()
			require.False(c.t, c.isForwarded(sourceWithoutPart))
			require.NoError(c.t, c.resumeImport())
			require.True(c.t, c.isForwarded(sourceWithoutPart))
			require.True(c.t, c.lookUpFirstNeedle(sourceWithPart).IsDeleted)
		}
	})
}

func TestForwardingNeedsTwoReplicasAndNoOperatorAfterAPowerLoss(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		c.startMigration()
		servers, disks := c.powerOffAll()
		c.restartMetadata()
		c.waitUntilReady(c.start(servers[0].address, disks[0]...), c.start(servers[1].address, newDisk()))
		time.Sleep(10 * time.Second)
		require.Equal(c.t, importphase.Unconfirmed, importphase.Classify(sourceWithPart, c.lookUpFirstNeedle(sourceWithPart)).Phase)
		c.startReady(servers[2].address, disks[2]...)
		c.waitUntil("the volume is forwarded", func() bool { return c.isForwarded(sourceWithPart) })
	})
}

func TestRebuildKeepsTheImportSettingsOfTheLastLog(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		setOldMasters := func(urls ...string) {
			for _, url := range urls {
				_, err := protocol.ConfigureImports.Call(c.t.Context(), c.admin, &protocol.ConfigureImportsRequest{SetsOldMasters: true, OldMasters: []string{url}})
				require.NoError(c.t, err)
			}
		}
		c.startMigration()
		setOldMasters("http://first")
		outdated, outdatedDisks := c.replaceAllServers()
		setOldMasters("http://second", "http://third", "http://fourth")
		absent, absentDisks := c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(outdated, outdatedDisks)
		c.recoverMetadata()
		setOldMasters("http://last")
		c.restartAll(absent, absentDisks)
		c.rebuildFromRunningServers()
		require.Equal(c.t, []string{"http://last"}, c.lookUpFirstNeedle(sourceWithPart).Settings.OldMasters)
	})
}
