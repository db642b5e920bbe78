package fencing

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// simulateLargeStripe has RS(10,4), which outlasts the loss of the servers of all three replicas.
func simulateLargeStripe(t *testing.T, test func(v *sealedVolume)) {
	simulateEncodedVolume(t, largeCodeServerCount+3, func(v *sealedVolume) {
		v.deleteFile(v.ids[3])
		time.Sleep(2 * time.Second)
		test(v)
	})
}

func (v *sealedVolume) waitUntilReplicasAreRecreated(lost *protocol.Volume) {
	v.t.Helper()
	v.waitUntil("the index replicas are recreated", func() bool {
		return v.hasOnlyIndexReplicas() && v.getState().Replicas[0].Id >= lost.NextReplica
	})
}

// requireNoFileServed accepts 404 only for a deleted file.
func (v *sealedVolume) requireNoFileServed() {
	v.t.Helper()
	refusals := []int{http.StatusServiceUnavailable, http.StatusTemporaryRedirect}
	require.Subset(v.t, refusals, v.listStatuses(v.ids[0], v.listServers()...))
	require.Subset(v.t, append(refusals, http.StatusNotFound), v.listStatuses(v.ids[3], v.listServers()...))
}

// requireStatusOrRedirect asks a metadata node and every server, of which some have no replica or have cached the locations.
func (v *sealedVolume) requireStatusOrRedirect(expectedStatus int, id string) {
	v.t.Helper()
	statuses := v.listStatuses(id, v.listServers()...)
	require.Contains(v.t, statuses, expectedStatus, id)
	require.Subset(v.t, []int{expectedStatus, http.StatusTemporaryRedirect}, statuses, id)
}

// repeatDelete is the application's step before a waiver. It takes effect once a learner exists, although it gets 503.
func (v *sealedVolume) repeatDelete(id string) {
	v.t.Helper()
	v.waitUntil("the repeated delete has taken effect", func() bool {
		return slices.ContainsFunc(v.getState().Replicas, func(member *protocol.VolumeMember) bool {
			status, reply := v.send(http.MethodDelete, member.Location.Address, id, "")
			return status == http.StatusAccepted || strings.Contains(reply, "the file is deleted")
		})
	})
}

func TestLostIndexReplicasAreRecreatedFromTheLog(t *testing.T) {
	simulateLargeStripe(t, func(v *sealedVolume) {
		lost := v.getState()
		for _, s := range v.listReplicaServers() {
			v.powerOff(s)
			v.start(s.address, newDisk())
		}
		v.waitUntilReplicasAreRecreated(lost)
		v.requireFiles()
		time.Sleep(2 * time.Second)
		v.deleteFile(v.ids[5])
		// The new catalogs have the tombstones from before the loss.
		require.NotContains(v.t, v.recoverAfterPowerLoss().IncompleteVolumes, v.parseVolume(v.ids[0]))
		for _, id := range v.ids {
			status := http.StatusNotFound
			if _, isLive := v.contents[id]; isLive {
				status = http.StatusOK
			}
			require.Subset(v.t, []int{status, http.StatusServiceUnavailable}, v.listStatuses(id, v.listReplicaServers()...), id)
		}
		v.acceptLoss(v.ids[0]) // Other volumes still name the three lost disks.
		v.requireFiles()
	})
}

// Three replicas that are only cut off serve reads without the log, also from their caches.
func TestRecreatedIndexReplicasRefuseDeletesUntilTheOldOnesAreFenced(t *testing.T) {
	skipWithDefaultReads(t)
	simulateLargeStripe(t, func(v *sealedVolume) {
		lost, oldServers := v.getState(), v.listReplicaServers()
		v.cutFromMetadata(oldServers...)
		time.Sleep(3 * time.Second)
		for _, s := range oldServers {
			require.NoError(v.t, v.drainServer(s))
		}
		v.waitUntilReplicasAreRecreated(lost)
		v.requireFiles()
		v.expect(http.StatusOK, http.MethodGet, oldServers[0], v.ids[5], "")
		require.Contains(v.t, v.expect(http.StatusServiceUnavailable, http.MethodDelete, v.listReplicaServers()[0], v.ids[5], ""), protocol.ConfirmStoppedCommand)

		v.startReady(oldServers[0].address, v.powerOff(oldServers[0])...)
		v.waitUntil("an old server has applied the change", func() bool { return v.getState().Membership.IsSettled() })
		v.deleteFile(v.ids[5])
		require.NotContains(v.t, v.listStatuses(v.ids[5], oldServers...), http.StatusOK)
		v.requireFiles()
	})
}

func TestRecreatedIndexReplicasNeedAWaiverIfTheLogMayLackDeletes(t *testing.T) {
	for name, loseHistory := range map[string]func(*sealedVolume){
		"restart of a majority": func(v *sealedVolume) { v.restartMetadata() },
		"rebuild":               func(v *sealedVolume) { v.recoverAfterPowerLoss() },
	} {
		t.Run(name, func(t *testing.T) {
			simulateLargeStripe(t, func(v *sealedVolume) {
				lost := v.getState()
				for _, s := range v.listReplicaServers() {
					v.powerOff(s)
				}
				loseHistory(v)
				time.Sleep(repairTime)
				v.requireNoFileServed()
				require.Contains(v.t, v.metadata[0].ListWaitingVolumes()["unconfirmed"], lost.Id)
				require.ErrorContains(v.t, v.tryAcceptLoss(v.ids[0]), "--declare-loss")
				v.declareLoss()
				v.requireNoFileServed()
				v.repeatDelete(v.ids[3])
				require.NoError(v.t, v.tryAcceptLoss(v.ids[0]))
				v.waitUntilReplicasAreRecreated(lost)
				v.requireFiles()
				v.deleteFile(v.ids[5])
			})
		})
	}
}

func TestStripeWithTooFewShardsNeedsAWaiver(t *testing.T) {
	simulateEncodedVolume(t, spareServerCount, func(v *sealedVolume) {
		volumeID, shards := v.getState().Id, v.listShards()
		for _, lost := range shards[3:] { // The first data shard has the small files, and the last one a part of the largest.
			v.powerOff(lost.server)
			v.start(lost.address, newDisk())
		}
		time.Sleep(repairTime)
		require.Equal(v.t, []uint32{volumeID}, v.metadata[0].ListWaitingVolumes()["undecodable"])
		require.ErrorContains(v.t, v.tryAcceptLoss(v.ids[0]), "--declare-loss")
		plan, _ := v.planLoss()
		require.Equal(v.t, []uint32{volumeID}, plan.UndecodableVolumes)
		v.declareLoss()
		time.Sleep(repairTime)
		require.Equal(v.t, []uint32{volumeID}, v.metadata[0].ListWaitingVolumes()["undecodable"])

		require.NoError(v.t, v.tryAcceptLoss(v.ids[0]))
		require.Empty(v.t, v.metadata[0].ListWaitingVolumes()["undecodable"])
		time.Sleep(repairTime)
		status, _ := v.send(http.MethodHead, v.listReplicaServers()[0].address, v.getLargestFile(), "")
		require.NotEqual(v.t, http.StatusNotFound, status)
		v.deleteFile(v.getLargestFile())
		v.waitUntil("the stripe is replaced", func() bool {
			return !slices.ContainsFunc(shards[:3], func(s storedShard) bool { return slices.Contains(v.listShardFiles(), s.address+s.path[len("/data"):]) }) &&
				!slices.Equal(v.getState().Stripe.GetId(), shards[0].locator.Stripe)
		})
		v.requireFiles(v.listReplicaServers()[0])
	})
}

func TestEncodedVolumeWithoutAnyDiskIsDroppedByItsWaiver(t *testing.T) {
	simulateEncodedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		servers, _ := v.powerOffAll()
		time.Sleep(10 * time.Second) // While a stopped server counts as reachable, its shard permits a learner, which the next test has.
		for _, s := range servers {
			v.startReady(s.address, newDisk())
		}
		time.Sleep(repairTime)
		v.requireRefusedEverywhere(v.ids[0])
		v.acceptLoss(v.ids[0])
		v.expectEverywhere(http.StatusNotFound, v.ids[0], "was dropped")
	})
}

func TestLearnersWithoutAShardDoNotPreventTheDrop(t *testing.T) {
	simulateLargeStripe(t, func(v *sealedVolume) {
		for _, s := range v.listReplicaServers() {
			v.powerOff(s)
		}
		for range 12 { // The learners go to these empty disks, most of which get no shard.
			v.startReady(v.newAddress(), newDisk())
		}
		v.restartMetadata() // The moves wait for a waiver.
		v.declareLoss()
		v.waitUntil("the volume has three learners", func() bool { return len(v.getState().Replicas) == 6 })
		time.Sleep(repairTime) // The shards of those servers move.
		volume := v.getState()
		for _, s := range v.listServers() {
			if slices.ContainsFunc(volume.Stripe.Members, func(member *protocol.ShardMember) bool { return member.Address == s.address }) {
				v.powerOff(s)
			}
		}
		v.declareLoss()
		v.waitUntil("the new members have reported that they lack the shards", func() bool {
			return slices.Contains(v.metadata[0].ListWaitingVolumes()["lost"], volume.Id)
		})
		time.Sleep(repairTime)
		require.NoError(v.t, v.tryAcceptLoss(v.ids[0]))
		time.Sleep(time.Second)
		v.requireStatusOrRedirect(http.StatusNotFound, v.ids[0])
	})
}
