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
	"github.com/mosaic-lens/smalti/internal/volume/volumeserver"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// simulateRunningEncoding calls test once the encoder has written a part of the shards. A small memory limit gives it many batches.
func simulateRunningEncoding(t *testing.T, test func(v *sealedVolume, volume *protocol.Volume)) {
	limitRate := func(config *volumeserver.Config) { config.Maintenance.RepairRate, config.MemoryLimit = 100<<10, 16<<20 }
	simulateSealedVolumeWith(t, smallCodeServerCount+1, limitRate, func(v *sealedVolume) {
		v.requestEncoding()
		volume := v.waitForPendingStripe()
		v.waitUntil("the encoder writes", func() bool { return v.sumCounter("shard_written_bytes") > 0 })
		require.Zero(v.t, v.sumCounter("encoded_bytes"))
		test(v, volume)
	})
}

func (v *sealedVolume) waitUntilOnlyActiveShardsRemain() {
	v.t.Helper()
	v.waitUntilConverted()
	v.waitUntil("only the shards of the active stripe remain", func() bool { return len(v.listShardFiles()) == len(v.listShards()) })
	require.NotContains(v.t, v.readShardFiles(), "")
}

func TestInterruptedEncodingIsRepeatedByAnotherReplica(t *testing.T) {
	simulateRunningEncoding(t, func(v *sealedVolume, volume *protocol.Volume) {
		encoder := v.findServer(volume.FindMember(volume.PendingStripe.EncoderReplica).Location.Address)
		disks := v.powerOff(encoder)
		require.NoError(v.t, v.drainServer(encoder))
		v.waitUntil("another attempt is active", func() bool { return v.getState().Stripe != nil })
		require.NotEqual(v.t, volume.PendingStripe.Id, v.getState().Stripe.Id)
		v.startReady(encoder.address, disks...)
		v.waitUntilOnlyActiveShardsRemain()
		v.requireFiles()
	})
}

func TestFailedShardWriteDuringAMoveErasesNoReplica(t *testing.T) {
	simulateRunningEncoding(t, func(v *sealedVolume, volume *protocol.Volume) {
		replicaServers := v.listReplicaServers()
		moved := slices.DeleteFunc(slices.Clone(volume.PendingStripe.Members), func(member *protocol.ShardMember) bool {
			return slices.Contains(replicaServers, v.findServer(member.Address))
		})[0]
		require.NoError(v.t, v.drainServer(v.findServer(moved.Address)))
		for _, s := range v.listServers() {
			s.mounts[0].Load().SetHook(func(operation vfs.Operation, name string) error {
				if operation == vfs.OperationWrite && strings.HasSuffix(name, ".3.shard.tmp") {
					return syscall.ENOSPC
				}
				return nil
			})
		}
		v.waitUntil("two more attempts have begun", func() bool { return v.getState().NextStripe > volume.NextStripe+1 })
		require.Nil(v.t, v.getState().Stripe)
		require.Equal(v.t, 3, v.countFullCopies())

		for _, s := range v.listServers() {
			s.mounts[0].Load().SetHook(nil)
		}
		v.waitUntilOnlyActiveShardsRemain()
		require.False(v.t, slices.ContainsFunc(v.listShards(), func(s storedShard) bool { return s.address == moved.Address }))
		v.requireFiles()
	})
}

// The server knows the stripe only as pending, for far longer than it keeps an abandoned write.
func TestServerThatMissesTheActivationKeepsItsShard(t *testing.T) {
	simulateSealedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		v.requestEncoding()
		v.waitForPendingStripe()
		for v.getState().Stripe == nil {
			time.Sleep(time.Millisecond)
		}
		isolated := v.listRemoteShards()[0]
		v.cutFromMetadata(isolated.server)
		time.Sleep(90 * time.Second)
		require.Contains(v.t, v.listShardFiles(), isolated.address+isolated.path[len("/data"):])
		require.Zero(v.t, v.sumCounter("erased_shards"))
		v.network.restoreLinks()
		v.waitUntilOnlyActiveShardsRemain()
		v.requireFiles()
	})
}

func TestRestartBesideDamagedReplicaFilesErasesNoShard(t *testing.T) {
	simulateEncodedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		original, replicaServers := v.readShardFiles(), v.listReplicaServers()
		target := slices.DeleteFunc(v.listShards(), func(s storedShard) bool { return !slices.Contains(replicaServers, s.server) })[0]
		paths := v.listPaths("")
		disks, truncatedCount := v.powerOff(target.server), 0
		for _, path := range paths {
			if name, isOwn := strings.CutPrefix(path, target.address); isOwn && (strings.HasSuffix(name, ".data") || strings.HasSuffix(name, ".manifest")) {
				v.editFile(disks[0], "/data"+name, func(content []byte) []byte { return content[:len(content)/2] })
				truncatedCount++
			}
		}
		require.NotZero(v.t, truncatedCount)
		disks[0].SetHook(func(operation vfs.Operation, name string) error {
			if operation == vfs.OperationRead && strings.HasSuffix(name, ".shard") {
				return syscall.EIO
			}
			return nil
		})
		restarted := v.start(target.address, disks...)
		time.Sleep(repairTime)
		disks[0].SetHook(nil)
		content, err := vfs.ReadFile(disks[0].Clone(), target.path)
		require.NoError(v.t, err)
		require.True(v.t, string(content) == original[target.locator.Index])
		v.waitUntilReady(restarted)
		time.Sleep(repairTime)
		require.True(v.t, slices.Equal(original, v.readShardFiles()))
		v.requireFiles()
	})
}

func TestDeleteNeedsNoOperatorAfterTheServersOfAllIndexReplicasHaveDied(t *testing.T) {
	simulateLargeStripe(t, func(v *sealedVolume) {
		lost, deadServers := v.getState(), v.listReplicaServers()
		for _, s := range deadServers {
			v.powerOff(s)
		}
		time.Sleep(10 * time.Second)
		for _, s := range deadServers { // That stands for the grace period.
			require.NoError(v.t, v.drainServer(s))
		}
		v.waitUntilReplicasAreRecreated(lost)
		time.Sleep(repairTime)
		v.requireFiles()
		status, _ := v.send(http.MethodDelete, v.listReplicaServers()[0].address, v.ids[5], "")
		knownbug.ExpectFailure(v.t, "Deletes of an encoded volume get 503 after its replicas were recreated", `actual +: 503`, func(t require.TestingT) {
			require.Equal(t, http.StatusAccepted, status)
		})
	})
}

func TestDeleteIsAcknowledgedByIndexReplicasOnFullDisks(t *testing.T) {
	simulateEncodedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		failCatalogWrites(v.listReplicaServers()[1:]) // As once the catalogs have used up their reserves.
		status, _ := v.send(http.MethodDelete, v.listReplicaServers()[0].address, v.ids[0], "")
		knownbug.ExpectFailure(v.t, "Deletes in encoded volumes get 503 on completely full disks", `actual +: 503`, func(t require.TestingT) {
			require.Equal(t, http.StatusAccepted, status)
		})
	})
}

// A hard disk needs seconds to read the descriptors of its shards.
func TestRestartOfAllServersStartsNoEncoding(t *testing.T) {
	simulateEncodedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		nextStripe := v.getState().NextStripe
		servers, disks := v.powerOffAll()
		for _, device := range slices.Concat(disks...) {
			device.SetHook(func(operation vfs.Operation, name string) error {
				if operation == vfs.OperationRead && strings.HasSuffix(name, ".shard") {
					time.Sleep(3 * time.Second)
				}
				return nil
			})
		}
		v.restartAll(servers, disks)
		time.Sleep(repairTime)
		require.Equal(v.t, nextStripe, v.getState().NextStripe)
		require.Zero(v.t, v.getStatus().Encoding.UnavailableShardCount)
	})
}
