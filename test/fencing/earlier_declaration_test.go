package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// A declaration makes the disks forget only the servers that were absent by then.
func TestEarlierDeclarationDoesNotPreventIncludingAbsentServers(t *testing.T) {
	for name, hasEarlierRebuild := range map[string]bool{"in the first log": false, "in a rebuilt log": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
				if hasEarlierRebuild {
					c.wipeMetadataNodes(0, 1, 2)
					c.recoverMetadata()
				}
				c.declareLoss()
				ids := c.saveFiles(2)
				time.Sleep(repairTime)
				servers := c.listServers()
				outdatedDisks := c.powerOff(servers[2])
				c.sendToAny(http.StatusAccepted, http.MethodDelete, ids[0], "")
				absentServers, absentDisks := c.powerOffAll()
				c.wipeMetadataNodes(0, 1, 2)
				c.start(servers[2].address, outdatedDisks...)
				require.NotZero(t, c.recoverMetadata().UnprovenVolumeCount)
				time.Sleep(repairTime)
				c.requireRefusedEverywhere(ids[0])

				c.restartAll(absentServers, absentDisks)
				c.wipeMetadataNodes(0, 1, 2)
				require.Zero(t, c.recoverMetadata().UnprovenVolumeCount)
				time.Sleep(repairTime)
				c.expectEverywhere(http.StatusNotFound, ids[0], "")
				c.expectEverywhere(http.StatusOK, ids[1], ids[1])
			})
		})
	}
}

// From the second rebuild on, the declaration is older than the volume's epoch.
func TestLaterDeclarationRequiresAWaiverAfterRepeatedRebuilds(t *testing.T) {
	simulateReplacedSite(t, func(s replacedSite) {
		s.declareLoss()
		time.Sleep(repairTime)
		for range 3 {
			s.wipeMetadataNodes(0, 1, 2)
			require.NotZero(s.t, s.recoverMetadataWith(&protocol.PlanRecoveryRequest{Inventory: []string{"v1:1", "v2:1"}}).UnprovenVolumeCount)
			time.Sleep(repairTime)
			s.requireRefusedEverywhere(s.deletedID)
		}
	})
}
