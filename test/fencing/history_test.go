package fencing

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// erasureTime is enough for a server to erase what it keeps outside its open replicas.
const erasureTime = 40 * time.Second

func (c *cluster) powerOffAll() (servers []*server, disks [][]disk) {
	servers = c.listServers()
	for _, s := range servers {
		_ = s.Close()
		disks = append(disks, s.copyDisks())
	}
	for _, s := range servers {
		c.powerOff(s)
	}
	return servers, disks
}

func (c *cluster) restartAll(servers []*server, disks [][]disk) {
	for index, s := range servers {
		c.start(s.address, disks[index]...)
	}
}

func (c *cluster) wipeMetadataNodes(indexes ...int) {
	for _, index := range indexes {
		c.powerOffMetadataNode(index)
	}
	for _, index := range indexes {
		c.startMetadataNode(index, newDisk())
	}
}

func (c *cluster) planRecovery(request *protocol.PlanRecoveryRequest) *protocol.RecoveryPlan {
	c.t.Helper()
	time.Sleep(2 * time.Second)
	plan, err := protocol.PlanRecovery.Call(c.t.Context(), c.admin, request)
	require.NoError(c.t, err)
	return plan
}

// listAllAddresses returns those of the running and the stopped volume servers.
func (c *cluster) listAllAddresses() (addresses []string) {
	for index := range c.addressCount {
		addresses = append(addresses, fmt.Sprintf("v%d:1", index+1))
	}
	return addresses
}

// recoverMetadata accepts the absence of any server. It also restarts every node, as its process would.
func (c *cluster) recoverMetadata() *protocol.RecoveryPlan {
	c.t.Helper()
	return c.recoverMetadataWith(&protocol.PlanRecoveryRequest{Inventory: c.listAllAddresses(), AbsentServers: c.listAllAddresses()})
}

func (c *cluster) recoverMetadataWith(request *protocol.PlanRecoveryRequest) *protocol.RecoveryPlan {
	c.t.Helper()
	plan := c.planRecovery(request)
	_, err := protocol.ApplyRecovery.Call(c.t.Context(), c.admin, &protocol.ApplyRecoveryRequest{Plan: plan.Id})
	require.NoError(c.t, err)
	time.Sleep(time.Second)
	servers, disks := c.powerOffAll()
	for index := range c.metadataNodes {
		c.startMetadataNode(index, c.powerOffMetadataNode(index))
	}
	c.restartAll(servers, disks)
	c.waitUntilReady(slices.DeleteFunc(c.listServers(), func(s *server) bool {
		return slices.ContainsFunc(plan.ExcludedSources, func(source string) bool { return strings.HasSuffix(source, " "+s.address) })
	})...)
	return plan
}

// recoverWith starts a server whose disks missed a rebuild, and includes them with another.
func (c *cluster) recoverWith(address string, disks []disk) *protocol.RecoveryPlan {
	c.t.Helper()
	c.start(address, disks...)
	time.Sleep(2 * time.Second)
	c.wipeMetadataNodes(1, 2)
	return c.recoverMetadata()
}

func (c *cluster) expectEverywhere(expectedStatus int, id, expectedContent string) {
	c.t.Helper()
	for _, s := range c.listServers() {
		require.Contains(c.t, c.expect(expectedStatus, http.MethodGet, s, id, ""), expectedContent)
	}
}

// countCopies returns the number of running servers whose disk has content.
func (c *cluster) countCopies(content string) int {
	return len(slices.DeleteFunc(c.listServers(), func(s *server) bool { return len(listFilesWith(s.mounts[0].Load(), content)) == 0 }))
}

func (c *cluster) sealAndCompact(id string) {
	parsed, err := fileid.Parse(id)
	require.NoError(c.t, err)
	_, err = protocol.SealVolume.Call(c.t.Context(), c.admin, &protocol.SealVolumeRequest{Volume: parsed.Volume, Immediate: true})
	require.NoError(c.t, err)
	time.Sleep(repairTime)
	for range 3 { // A call grants one replica.
		_, err = protocol.Compact.Call(c.t.Context(), c.admin, &protocol.CompactRequest{Volume: parsed.Volume})
		require.NoError(c.t, err)
		time.Sleep(3 * time.Second)
	}
}

// moveReplica moves a replica of the volume of id, which must be sealed.
func (c *cluster) moveReplica(id string, source, target *server) {
	parsed, err := fileid.Parse(id)
	require.NoError(c.t, err)
	time.Sleep(time.Second) // The target sends a heartbeat.
	_, err = protocol.MoveReplica.Call(c.t.Context(), c.admin, &protocol.MoveReplicaRequest{Volume: parsed.Volume, Source: source.address, Target: target.address})
	require.NoError(c.t, err)
	time.Sleep(repairTime)
	require.Empty(c.t, c.getStatus().Moves)
}

func TestRecoveryAfterAPowerLossUndoesNoDeleteOlderThanASecond(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		ids := c.saveFiles(30)
		for _, id := range ids {
			time.Sleep(70 * time.Millisecond)
			c.sendToAny(http.StatusAccepted, http.MethodDelete, id, "")
		}
		time.Sleep(800 * time.Millisecond) // A real disk gets the rest of the second for its sync.
		servers, disks := c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(servers[1:], disks[1:]) // The server that took the deletes is absent.
		c.recoverMetadata()
		for _, id := range ids {
			c.expectEverywhere(http.StatusNotFound, id, "")
		}
	})
}

func TestServerThatReturnsAfterARecoveryRepeatsTheDeletesThatOnlyItHas(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		c.network.cut(servers[1].endpoint, c.metadataEndpoints...)
		c.network.cut(servers[2].endpoint, c.metadataEndpoints...)
		c.expect(http.StatusServiceUnavailable, http.MethodDelete, servers[0], id, "")
		time.Sleep(time.Second)
		disks := c.powerOff(servers[0])
		c.wipeMetadataNodes(0, 1, 2)
		c.recoverMetadata()
		c.recoverWith(servers[0].address, disks)
		time.Sleep(time.Second)
		c.expectEverywhere(http.StatusNotFound, id, "deleted")
	})
}

// sleepPastTick returns just after the servers' periodic tasks have run, whose phase depends on the
// seed. For the next 100 ms, no disk then records a position of the log.
func (c *cluster) sleepPastTick() {
	async.SleepUntilTick(c.t.Context(), time.Second)
	time.Sleep(async.TickInterval / 4)
}

// loseCommit saves a file, and restores a node that then joins one which was cut off. No disk has a position that shows it.
func (c *cluster) loseCommit(content string) (id string) {
	id = c.assign()
	time.Sleep(10 * time.Second)
	c.sleepPastTick()
	isolated, servers := c.metadataEndpoints[0], c.listServers()
	c.network.cut(isolated, c.metadataEndpoints[1], c.metadataEndpoints[2], servers[0].endpoint, servers[1].endpoint, servers[2].endpoint)
	backup := copyDisks(c.metadataNodes[1].disk)[0]
	c.waitUntil("the upload is saved", func() bool {
		status, _ := c.send(http.MethodPut, servers[0].address, id, content)
		return status == http.StatusCreated
	})
	time.Sleep(10 * time.Millisecond)
	servers, disks := c.powerOffAll()
	for _, serverDisks := range disks {
		require.NoError(c.t, serverDisks[0].Remove("/data/history"))
	}
	c.powerOffMetadataNode(1)
	c.powerOffMetadataNode(2)
	c.startMetadataNode(1, backup)
	time.Sleep(2 * time.Second)
	c.sleepPastTick() // The next tick would repeat the upload, unless the caller seals the volume first.
	c.restartAll(servers, disks)
	c.waitUntilReady(c.listServers()...)
	c.expectEverywhere(http.StatusServiceUnavailable, id, "may have lost its commit")
	return id
}

// sealWithoutCommit seals and compacts a volume after loseCommit.
func (c *cluster) sealWithoutCommit(content string) string {
	id := c.loseCommit(content)
	servers := c.listServers() // The repeats of the upload must fail.
	c.network.cut(servers[0].endpoint, servers[1].endpoint, servers[2].endpoint)
	c.network.cut(servers[1].endpoint, servers[2].endpoint)
	time.Sleep(70 * time.Second)
	c.sealAndCompact(id)
	require.EqualValues(c.t, 3*len(content), c.getStatus().UncommittedBytes)
	require.Equal(c.t, 3, c.countCopies(content))
	c.network.restoreLinks()
	return id
}

func TestFileWhoseCommitWasLostIsNotErased(t *testing.T) {
	const content = "content whose commit is lost"
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		id := c.sealWithoutCommit(content)
		c.requireRefusedEverywhere(id)
		c.wipeMetadataNodes(0, 1, 2)
		c.recoverMetadata()
		c.expectEverywhere(http.StatusOK, id, content)
	})
}

func TestFailedUploadIsErasedIfNoReplicaHasRestarted(t *testing.T) {
	const content = "content of a failed upload"
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		id := c.assign()
		c.network.cut(servers[0].endpoint, c.metadataEndpoints...)
		c.expect(http.StatusServiceUnavailable, http.MethodPut, servers[0], id, content)
		c.sealAndCompact(id)
		require.Equal(c.t, 3, c.countCopies(content), "the coordinator may yet get an acknowledgment")
		c.network.restoreLinks()
		c.sealAndCompact(id)
		require.Zero(c.t, c.countCopies(content))
		require.Zero(c.t, c.getStatus().UncommittedBytes)
	})
}

func TestUncommittedFileIsListedUntilItsDeleteErasesIt(t *testing.T) {
	const content = "content of a failed upload"
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.assign()
		c.network.cut(servers[0].endpoint, servers[1].endpoint, servers[2].endpoint)
		c.expect(http.StatusServiceUnavailable, http.MethodPut, servers[0], id, content)
		c.restartAll(c.powerOffAll())
		c.waitUntilReady(c.listServers()...)
		c.sealAndCompact(id)
		c.moveReplica(id, servers[0], c.startReady(c.newAddress(), newDisk()))
		require.Equal(c.t, 1, c.countCopies(content))
		require.EqualValues(c.t, len(content), c.getStatus().UncommittedBytes)

		listed, err := protocol.ListUncommittedFiles.Call(c.t.Context(), c.admin, new(protocol.ListFilesRequest))
		require.NoError(c.t, err)
		require.Len(c.t, listed.Volumes, 1)
		files := listed.Volumes[0]
		c.sendToAny(http.StatusAccepted, http.MethodDelete, fileid.ID{Volume: files.Volume, BaseKey: files.Keys[0], BatchCount: 1, MAC: files.Macs[0]}.String(), "")
		time.Sleep(erasureTime)
		require.Zero(c.t, c.countCopies(content))
	})
}

// outvoteSavedContent saves "saved" at the servers 0 and 1, and leaves "failed" at server 2 and on a copy of the disk of server 0.
// It returns the disks of the three stopped servers, with that copy.
func (c *cluster) outvoteSavedContent(servers []*server) (id string, disks [][]disk) {
	c.saveFiles(1)
	id, older := c.assign(), servers[0].copyDisks()
	c.network.cut(servers[0].endpoint, append(slices.Clone(c.metadataEndpoints), servers[1].endpoint)...)
	c.expect(http.StatusServiceUnavailable, http.MethodPut, servers[0], id, "failed")
	newer, thirdDisks := c.powerOff(servers[0]), c.powerOff(servers[2])
	restored := c.startReady(servers[0].address, older...)
	time.Sleep(600 * time.Millisecond) // The holder's catalog gets the last registration.
	c.sleepPastTick()                  // The next tick syncs the commit mark.
	c.expect(http.StatusCreated, http.MethodPut, servers[1], id, "saved")
	c.powerOff(restored)
	return id, [][]disk{newer, nil, thirdDisks}
}

func TestRecoveryDoesNotChooseContentThatARestoreBroughtBack(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id, disks := c.outvoteSavedContent(servers)
		c.wipeMetadataNodes(0, 1, 2)
		c.start(servers[0].address, disks[0]...)
		c.start(servers[2].address, disks[2]...)
		require.Zero(c.t, c.recoverMetadata().UndecidedFileCount)
		c.expectEverywhere(http.StatusOK, id, "saved")
	})
}

func TestRecoveryWithoutProofLeavesContentThatARestoreBroughtBackUndecided(t *testing.T) {
	for name, restoredDiskRegisters := range map[string]bool{"only a peer knows": false, "only its catalog knows": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				id, disks := c.outvoteSavedContent(servers)
				disks[1] = c.powerOff(servers[1]) // It has not synced the commit mark.
				if restoredDiskRegisters {
					restored := c.startReady(servers[0].address, disks[0]...)
					time.Sleep(600 * time.Millisecond)
					disks[0] = c.powerOff(restored)
				}
				c.wipeMetadataNodes(0, 1, 2)
				c.restartAll(servers, disks)
				require.Equal(c.t, []string{id}, c.recoverMetadata().UndecidedIds)
				c.expect(http.StatusServiceUnavailable, http.MethodPut, servers[0], id, "failed")
				time.Sleep(repairTime)
				c.expectEverywhere(http.StatusServiceUnavailable, id, "")
			})
		})
	}
}

func TestRecoveryLeavesARaceThatEndedBeforeTheSealUnsaved(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.assign()
		c.powerOff(servers[2])
		c.network.cut(servers[0].endpoint, servers[1].endpoint)
		for _, s := range servers[:2] {
			c.expect(http.StatusServiceUnavailable, http.MethodPut, s, id, s.address)
		}
		c.sealAndCompact(id)
		servers, disks := c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(servers, disks)
		require.Empty(c.t, c.recoverMetadata().UndecidedIds)
		c.expectUnavailableUntilDeleted(id)
	})
}

func (c *cluster) expectUnavailableUntilDeleted(id string) {
	c.t.Helper()
	time.Sleep(repairTime)
	c.expectEverywhere(http.StatusServiceUnavailable, id, "")
	c.sendToAny(http.StatusAccepted, http.MethodDelete, id, "")
	c.expectEverywhere(http.StatusNotFound, id, "deleted")
}

// The same disks result if a restore has brought back the failed upload on one of the two that agree.
func TestRecoveryCountsNoVotesOfARaceWhoseMarksWereLost(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		c.restartAll(c.powerOffAll())
		servers := c.listServers()
		c.waitUntilReady(servers...)
		c.saveFiles(1)
		id := c.assign()
		c.network.cut(servers[0].endpoint, servers[1].endpoint, servers[2].endpoint)
		c.expect(http.StatusServiceUnavailable, http.MethodPut, servers[0], id, "failed")
		c.expect(http.StatusCreated, http.MethodPut, servers[1], id, "saved")
		servers, disks := c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(servers, disks)
		require.Equal(c.t, []string{id}, c.recoverMetadata().UndecidedIds)
		require.Equal(c.t, 2, c.countCopies("saved"))
		c.expectUnavailableUntilDeleted(id)
	})
}

func TestAbsentDiskThatReturnsAsAnOutdatedCopyAfterARecoveryIsCompared(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.network.cut(servers[0].endpoint, servers[2].endpoint) // A second losing copy would get the digest pinned.
		id, disks := c.outvoteSavedContent(servers)
		time.Sleep(time.Second)
		c.wipeMetadataNodes(1, 2)
		c.start(servers[2].address, disks[2]...)
		c.recoverMetadata()
		c.recoverWith(servers[0].address, disks[0])
		c.expectEverywhere(http.StatusOK, id, "saved")
	})
}
