package fencing

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func (c *cluster) backUpMetadata() (backups []disk) {
	for _, n := range c.metadataNodes {
		backups = append(backups, copyDisks(n.disk)...)
	}
	return backups
}

func (c *cluster) restoreMetadata(backups []disk) {
	for index := range backups {
		c.powerOffMetadataNode(index)
	}
	for index, backup := range backups {
		c.startMetadataNode(index, backup)
	}
}

func (c *cluster) restartMetadata() {
	var disks []disk
	for index := range c.metadataNodes {
		disks = append(disks, c.powerOffMetadataNode(index))
	}
	c.restoreMetadata(disks)
}

// listStatuses returns the distinct statuses of a lookup of id, and of its reads at servers.
func (c *cluster) listStatuses(id string, servers ...*server) []int {
	status, _ := c.send(http.MethodGet, c.metadataAddresses[0], "dir/lookup?fileId="+id, "")
	statuses := []int{status}
	for _, s := range servers {
		status, _ = c.send(http.MethodGet, s.address, id, "")
		statuses = append(statuses, status)
	}
	slices.Sort(statuses)
	return slices.Compact(statuses)
}

// waitForOnlyStatus accepts only 503 until every node answers expectedStatus.
func (c *cluster) waitForOnlyStatus(expectedStatus int, id string) {
	c.t.Helper()
	require.True(c.t, pollUntil(5*time.Second, func() bool {
		servers := c.listServers()
		slices.Reverse(servers) // A read at a witness would make it repeat its deletes.
		statuses := c.listStatuses(id, servers...)
		require.Subset(c.t, []int{expectedStatus, http.StatusServiceUnavailable}, statuses)
		return slices.Equal(statuses, []int{expectedStatus})
	}))
}

func TestRestoredMetadataAnswersNothingForAVolumeWhoseWitnessesAreDown(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		savedID, deletedID, other := c.restoreWithoutWitnesses(servers)
		requireRefusals := func() {
			for _, id := range []string{savedID, deletedID} {
				require.Equal(c.t, []int{http.StatusServiceUnavailable}, c.listStatuses(id, other))
			}
		}
		requireRefusals()
		c.expect(http.StatusServiceUnavailable, http.MethodPut, other, deletedID, deletedID)
		status, _ := c.send(http.MethodGet, c.metadataAddresses[0], "dir/lookup?volumeId=900000", "")
		require.Equal(c.t, http.StatusServiceUnavailable, status)

		// Copies of the remaining replica are no witnesses.
		c.copyToNewServers(deletedID, servers[:2])
		requireRefusals()
	})
}

// copyToNewServers starts a move of the volume of id off each of sources, and waits until the targets have the file.
func (c *cluster) copyToNewServers(id string, sources []*server) {
	for _, source := range sources {
		target := c.startReady(c.newAddress(), newDisk())
		time.Sleep(time.Second)
		_, err := protocol.MoveReplica.Call(c.t.Context(), c.admin, &protocol.MoveReplicaRequest{Volume: c.parseVolume(id), Source: source.address, Target: target.address})
		require.NoError(c.t, err)
	}
	time.Sleep(repairTime)
	require.Equal(c.t, 3, c.countCopies(id))
}

func TestCopiesOfASealedVolumeDoNotReplaceItsWitnesses(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		c.sealImmediately(id)
		time.Sleep(repairTime)
		disks, backups := c.powerOff(servers[2]), c.backUpMetadata()
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], id, "")
		c.powerOffAll()
		c.restoreMetadata(backups)
		other := c.startReady(servers[2].address, disks...)
		c.copyToNewServers(id, servers[:2])
		require.Equal(c.t, []int{http.StatusServiceUnavailable}, c.listStatuses(id, other))
	})
}

// declareLoss declares every absent disk lost.
func (c *cluster) declareLoss() {
	c.t.Helper()
	time.Sleep(2 * time.Second) // The metadata nodes notice which servers have stopped.
	request := new(protocol.PlanLossRequest)
	plan, err := protocol.PlanLoss.Call(c.t.Context(), c.admin, request)
	require.NoError(c.t, err)
	for _, absent := range plan.Disks {
		request.AbsentServers = append(request.AbsentServers, absent.Address)
	}
	_, err = protocol.ApplyLoss.Call(c.t.Context(), c.admin, &protocol.ApplyLossRequest{Plan: request, ExpectedDisks: plan.ListDiskIDs()})
	require.NoError(c.t, err)
}

func TestLastReplicaIsServedAfterAnOutageOnlyWithAWaiver(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		id := c.saveFiles(1)[0]
		servers, disks := c.powerOffAll()
		c.restartMetadata()
		c.startReady(servers[2].address, disks[2]...)
		require.Contains(c.t, c.expect(http.StatusServiceUnavailable, http.MethodGet, servers[2], id, ""), "--declare-loss")
		c.waitUntilReady(c.start(servers[0].address, newDisk()), c.start(c.newAddress(), newDisk()))
		require.NoError(c.t, c.drainServer(servers[1]))
		time.Sleep(repairTime)
		c.requireRefusedEverywhere(id)
		require.Contains(c.t, c.metadata[0].ListWaitingVolumes()["unconfirmed"], c.parseVolume(id))
		require.ErrorContains(c.t, c.tryAcceptLoss(id), "not declared lost")

		c.acceptLoss(id)
		c.expectEverywhere(http.StatusOK, id, id)
		require.NotContains(c.t, c.metadata[0].ListWaitingVolumes()["unconfirmed"], c.parseVolume(id))
		c.restartMetadata() // The waiver outlasts it.
		c.waitForOnlyStatus(http.StatusOK, id)
	})
}

func TestConfirmationOutlastsTheServersThatGaveIt(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		id := c.saveFiles(1)[0]
		c.restartMetadata()
		time.Sleep(4 * time.Second)
		servers, disks := c.powerOffAll()
		require.Equal(c.t, []int{http.StatusOK}, c.listStatuses(id, c.startReady(servers[2].address, disks[2]...)))
	})
}

// loseLastCommands takes from the metadata what sendRequests did, while the last server is cut off. No disk has
// a position that shows the loss. It then starts the other servers than the first.
func (c *cluster) loseLastCommands(sendRequests func()) (firstServerDisks []disk) {
	servers := c.listServers()
	c.network.cut(servers[2].endpoint, append(slices.Clone(c.metadataEndpoints), servers[0].endpoint, servers[1].endpoint)...)
	c.sleepPastTick()
	backups := c.backUpMetadata()
	sendRequests()
	servers, disks := c.powerOffAll()
	c.restoreMetadata(backups)
	c.restartAll(servers[1:], disks[1:])
	return disks[0]
}

func TestDeleteThatAnUndetectedRestoreLostIsNeverUndone(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		c.loseLastCommands(func() { c.expect(http.StatusAccepted, http.MethodDelete, servers[0], id, "") })
		c.waitForOnlyStatus(http.StatusNotFound, id)
	})
}

func TestUploadThatAnUndetectedRestoreLostIsNeverDenied(t *testing.T) {
	for name, assignCount := range map[string]int{"its key was granted earlier": 0, "the grant is lost too": 16} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				c.saveFiles(1)
				unusedID, id := c.assign(), ""
				c.loseLastCommands(func() {
					for range assignCount {
						c.send(http.MethodGet, c.metadataAddresses[0], "dir/assign?count=255", "")
					}
					id = c.assign()
					c.expect(http.StatusCreated, http.MethodPut, servers[0], id, "saved")
				})
				c.waitForOnlyStatus(http.StatusOK, id)
				c.waitForOnlyStatus(http.StatusNotFound, unusedID)
			})
		})
	}
}

func TestUploadThatCannotBeRepeatedDoesNotPreventTheSeal(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		id := c.assign()
		c.powerOff(servers[2])
		c.network.cut(servers[0].endpoint, servers[1].endpoint)
		for _, s := range servers[:2] {
			c.expect(http.StatusServiceUnavailable, http.MethodPut, s, id, s.address)
		}
		c.network.restoreLinks()
		c.restartMetadata()
		time.Sleep(70 * time.Second)
		c.requireSealed(id)
		c.requireRefusedEverywhere(id) // The absent replica may have the second copy of either content.
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], id, "")
		c.waitForOnlyStatus(http.StatusNotFound, id)
	})
}

// Every running node is as after a power loss at the time of the backups, with one server still down.
func TestRestoreOfTheMetadataAndOfAWitnessServesNoDeletedFile(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		disks, backups := [][]disk{servers[1].copyDisks(), c.powerOff(servers[2])}, c.backUpMetadata()
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], id, "")
		c.powerOffAll()
		c.restoreMetadata(backups)
		c.restartAll(servers[1:], disks)
		c.waitUntilReady(c.listServers()...)
		statuses := c.listStatuses(id, c.listServers()...)
		knownbug.ExpectFailure(c.t, "An undetected restore of the metadata answers wrongly", `should not contain 200`, func(t require.TestingT) {
			require.NotContains(t, statuses, http.StatusOK)
		})
	})
}
