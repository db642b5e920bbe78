package fencing

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSourceThatMissedItsReplacementSuppliesTheLastIntactCopy(t *testing.T) {
	for name, test := range map[string]struct {
		corruptOffset                    int
		isOpen, isPartitioned, isRebuilt bool
	}{
		"corrupt headers":              {corruptOffset: headerByteOffset},
		"corrupt content":              {},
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
		c.startReady(servers[2].address, intact...)
		time.Sleep(5 * time.Second)
		require.EqualValues(c.t, 1, c.recoverAfterPowerLoss().LiveFileCount)
		c.waitUntilCopiesAreRepaired(id)
	})
}
