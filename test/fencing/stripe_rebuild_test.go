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

// spareServerCount leaves enough hosts for RS(4,2) after the loss of three.
const spareServerCount = 9

// removeFiles removes the files of a stopped disk whose names end in suffix.
func (v *sealedVolume) removeFiles(device disk, suffix string) {
	names, err := device.ReadDir("/data")
	require.NoError(v.t, err)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			require.NoError(v.t, device.Remove("/data/"+name))
		}
	}
	require.NoError(v.t, device.SyncDir("/data"))
}

// recoverAfterDamage passes each disk to damage during the power loss.
func (v *sealedVolume) recoverAfterDamage(damage func(disk)) *protocol.RecoveryPlan {
	servers, disks := v.powerOffAll()
	for _, devices := range disks {
		damage(devices[0])
	}
	v.wipeMetadataNodes(0, 1, 2)
	v.restartAll(servers, disks)
	return v.recoverMetadata()
}

func (v *sealedVolume) resumeCompaction() {
	_, err := protocol.Pause.Call(v.t.Context(), v.admin, &protocol.PauseRequest{Compaction: new(bool)})
	require.NoError(v.t, err)
}

// requireStripeKept waits for longer than any erasure takes.
func (v *sealedVolume) requireStripeKept(shardFiles []string) {
	v.t.Helper()
	time.Sleep(40 * time.Second)
	require.Subset(v.t, v.listShardFiles(), shardFiles)
}

func TestRebuildKeepsAnEncodedVolume(t *testing.T) {
	for name, damagedSuffix := range map[string]string{"with its manifests": ".none", "without its manifests": ".manifest"} {
		t.Run(name, func(t *testing.T) {
			simulateEncodedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
				v.deleteFile(v.ids[2])
				shardFiles, stripeID := v.listShardFiles(), v.getState().Stripe.Id
				plan := v.recoverAfterDamage(func(device disk) { v.removeFiles(device, damagedSuffix) })
				require.EqualValues(v.t, len(v.contents), plan.LiveFileCount)
				require.EqualValues(v.t, 1, plan.EncodedVolumeCount)
				require.Zero(v.t, plan.PartialVolumeCount+plan.UndecidedFileCount)
				require.Equal(v.t, stripeID, v.getState().Stripe.Id)
				v.requireFiles()
				// The stores of the index replicas are empty, which must not count as a volume without files.
				v.resumeCompaction()
				v.requireStripeKept(shardFiles)
				v.requireFiles()
				for _, id := range v.listLiveIDs() {
					v.deleteFile(id)
				}
				v.waitUntil("the shards are erased", func() bool { return len(v.listShardFiles()) == 0 })
			})
		})
	}
}

func TestRebuildWithoutAnyDescriptorKeepsTheSavedFiles(t *testing.T) {
	simulateEncodedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		for _, s := range v.listServers() { // The power loss would undo the erasure of the full replicas, which then supply the files.
			require.NoError(v.t, s.mounts[0].Load().SyncDir("/data"))
		}
		plan := v.recoverAfterDamage(func(device disk) {
			v.removeFiles(device, ".manifest")
			v.removeFiles(device, ".shard")
		})
		require.Equal(v.t, []uint32{v.parseVolume(v.ids[0])}, plan.UndecodableVolumes)
		v.resumeCompaction()
		time.Sleep(20 * time.Second)
		v.expect(http.StatusServiceUnavailable, http.MethodGet, v.listReplicaServers()[0], v.ids[0], "")
		require.EqualValues(v.t, len(v.contents), v.getStatus().LiveFileCount)
	})
}

// The power loss undoes the erasure of the full replicas.
func TestRetiredReplicasSupplyTheFilesAfterARebuildWithoutAnyDescriptor(t *testing.T) {
	simulateEncodedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		v.recoverAfterDamage(func(device disk) {
			v.removeFiles(device, ".manifest")
			v.removeFiles(device, ".shard")
		})
		v.resumeCompaction()
		time.Sleep(time.Minute)
		v.requireFiles()
		require.EqualValues(v.t, len(v.contents), v.getStatus().LiveFileCount)
	})
}

func TestRebuildDuringAConversionKeepsItsDeletes(t *testing.T) {
	stages := map[string]func(*protocol.Volume) bool{
		"pending stripe": func(volume *protocol.Volume) bool { return volume.PendingStripe != nil },
		"first move":     func(volume *protocol.Volume) bool { return volume.HasIndexReplica() },
		"one full replica": func(volume *protocol.Volume) bool {
			return len(volume.Replicas) == 3 && volume.Replicas[1].IsIndex
		},
	}
	for name, hasReached := range stages {
		t.Run(name, func(t *testing.T) {
			simulateSealedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
				v.requestEncoding()
				for deadline := time.Now().Add(time.Minute); !hasReached(v.getState()); time.Sleep(time.Millisecond) {
					require.True(v.t, time.Now().Before(deadline))
				}
				v.deleteFile(v.ids[4])
				plan := v.recoverAfterPowerLoss()
				require.EqualValues(v.t, len(v.contents), plan.LiveFileCount)
				v.requireStatusOrRedirect(http.StatusNotFound, v.ids[4]) // Any replica may be moving.
				for _, id := range v.listLiveIDs() {
					v.requireStatusOrRedirect(http.StatusOK, id)
				}
				v.waitUntilConverted()
				v.requireFiles()
			})
		})
	}
}

// Manifests and shards have a file that was deleted after the encoding, and no tombstone.
func TestRebuildWithoutCatalogsServesAStripeOnlyAfterAWaiver(t *testing.T) {
	simulateEncodedVolume(t, spareServerCount, func(v *sealedVolume) {
		deletedID := v.ids[3]
		v.deleteFile(deletedID)
		shardFiles := v.listShardFiles()
		plan := v.recoverAfterDamage(func(device disk) { v.removeFiles(device, "volumes") })
		require.Equal(v.t, []uint32{v.parseVolume(deletedID)}, plan.IncompleteVolumes)
		v.requireStripeKept(shardFiles)
		v.requireNoFileServed()
		v.declareLoss()
		v.repeatDelete(deletedID)
		require.NoError(v.t, v.tryAcceptLoss(deletedID))
		v.waitUntil("the replicas are replaced", v.hasOnlyIndexReplicas)
		v.requireFiles()
	})
}

func TestRestoredMetadataThatLacksAStripeErasesNoShard(t *testing.T) {
	simulateSealedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		backups := v.backUpMetadata()
		v.requestEncoding()
		v.waitUntilConverted()
		v.deleteFile(v.ids[0])
		shardFiles := v.listShardFiles()
		v.restoreMetadata(backups)
		v.requireStripeKept(shardFiles)
		v.recoverMetadata()
		v.requireStripeKept(shardFiles)
		require.True(v.t, v.hasOnlyIndexReplicas())
		v.requireFiles()
	})
}

func TestDiskWithOnlyShardsIsFencedAfterAMissedRebuild(t *testing.T) {
	simulateEncodedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		absent := v.listRemoteShards()[0]
		disks := v.powerOff(absent.server)
		require.Contains(v.t, v.recoverAfterPowerLoss().AbsentServers, absent.address)
		v.requireFiles()
		v.startFenced(protocol.MissedRebuild, absent.address, disks...)
		v.declareLoss()
		v.waitUntil("the shard is rebuilt", func() bool {
			return !slices.ContainsFunc(v.getState().Stripe.Members, func(member *protocol.ShardMember) bool { return member.Address == absent.address })
		})
	})
}

func TestShardOfAVolumeThatWasDroppedBeforeARebuildIsErased(t *testing.T) {
	simulateEncodedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		stopped := v.listRemoteShards()[0]
		disks := v.powerOff(stopped.server)
		for _, id := range v.listLiveIDs() {
			v.deleteFile(id)
		}
		v.waitUntil("the other shards are erased", func() bool { return len(v.listShardFiles()) == 0 })
		v.wipeMetadataNodes(0, 1, 2)
		v.start(stopped.address, disks...)
		require.Zero(v.t, v.recoverMetadata().LiveFileCount)
		v.waitUntil("the last shard is erased", func() bool { return len(v.listShardFiles()) == 0 })
		v.expectEverywhere(http.StatusNotFound, v.ids[0], "")
	})
}
