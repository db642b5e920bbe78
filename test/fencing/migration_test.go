package fencing

import (
	"flag"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/disk/diskguard"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
)

// earlyCluster has the disks of a stopped cluster of version 1 or 2. No volume disk knows of its deletes or its drop.
type earlyCluster struct {
	metadataDisks, volumeDisks []disk
	// Each of these files has its id as content.
	savedID, deletedID, droppedID string
	// unusedIDs are assigned ids of the volume of savedID.
	unusedIDs []string
}

func newEarlyCluster(c *cluster, clusterVersion version.Cluster) *earlyCluster {
	early, state := new(earlyCluster), metadatatest.New(c.t)
	require.Nil(c.t, state.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(clusterVersion)}))
	var disks []*storage.Disk
	for index := range 3 {
		device := newDisk()
		opened, err := storage.OpenDisk(storage.Options{FS: device, Directory: "/data", ClusterID: clusterID, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(c.t, err)
		defer opened.Close()
		disks, early.volumeDisks = append(disks, opened), append(early.volumeDisks, device)
		state.Register(&protocol.RegisterRequest{
			Location: &protocol.Location{Address: getEarlyAddress(index)}, ProcessId: []byte{1}, MaxClusterVersion: uint32(clusterVersion),
			Disks: []*protocol.DiskStatus{{Disk: opened.ID(), CapacityBytes: 60 << 20}},
		})
	}
	saveFile := func(volume *metadata.Volume) (id string, key uint32) {
		key = state.Save(volume.ID, 1)[0]
		state.Hold(volume.ID, 3, key)
		id = fileid.NewSigner(volume.ID, volume.Secret[:]).Sign(key, 1).String()
		for index, opened := range disks {
			store, err := opened.CreateReplica(storage.ReplicaID{Volume: volume.ID, Replica: uint32(index + 1)})
			require.NoError(c.t, err)
			_, err = store.Append(storage.Upload{Key: key, Digest: digest.NewScheme(clusterVersion, volume.Secret[:]).ComputeSum([]byte(id)).Digest}, []byte(id))
			require.NoError(c.t, err)
		}
		return id, key
	}
	kept, dropped := state.Volume(state.CreateVolume(8<<20, 1, 2, 3)), state.Volume(state.CreateVolume(8<<20, 1, 2, 3))
	var key uint32
	early.savedID, _ = saveFile(kept)
	early.deletedID, key = saveFile(kept)
	state.Delete(kept.ID, key)
	early.droppedID, key = saveFile(dropped)
	state.Delete(dropped.ID, key)
	for range 10 {
		early.unusedIDs = append(early.unusedIDs, fileid.NewSigner(kept.ID, kept.Secret[:]).Sign(state.Grant(kept.ID, 1), 1).String())
	}
	state.Seal(dropped.ID)
	state.Change(dropped.ID, metadata.VolumeChange_DROP, 0)
	records := state.CaptureChanges()
	if clusterVersion > version.Cluster1 {
		records = replog.SeedHistory(records, 0)
	}
	for index := range c.metadataAddresses {
		early.metadataDisks = append(early.metadataDisks, newDisk())
		require.NoError(c.t, replog.Bootstrap(replog.Config{
			ClusterID: clusterID, FS: early.metadataDisks[index], Directory: "/data", Addresses: c.metadataAddresses, NodeIndex: index, InitialState: records,
		}))
	}
	return early
}

func getEarlyAddress(index int) string { return fmt.Sprintf("v%d:1", index+1) }

// startEarlyCluster replaces all nodes, and starts a volume server on a copy of each of volumeDisks.
func (c *cluster) startEarlyCluster(metadataDisks, volumeDisks []disk) {
	c.powerOffAll()
	c.restoreMetadata(copyDisks(metadataDisks...))
	for index, device := range copyDisks(volumeDisks...) {
		c.start(getEarlyAddress(index), device)
	}
}

func (c *cluster) tryFinalize() error {
	_, err := protocol.Finalize.Call(c.t.Context(), c.admin, new(protocol.Empty))
	return err
}

func (c *cluster) finalizeMigration() {
	var err error
	pollUntil(time.Minute, func() bool {
		err = c.tryFinalize()
		return err == nil
	})
	require.NoError(c.t, err)
}

// simulateVolumeFormat is simulate for three servers whose first assigns are in a volume of format.
func simulateVolumeFormat(t *testing.T, format version.Cluster, test func(c *cluster, servers []*server)) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		if format < version.MinServing {
			early := newEarlyCluster(c, format)
			c.migrates, c.preassignedIDs = true, early.unusedIDs
			c.startEarlyCluster(early.metadataDisks, early.volumeDisks)
			c.finalizeMigration()
			c.waitUntilReady(c.listServers()...)
			c.requireEarlyFiles(early)
		}
		test(c, c.listServers())
	})
}

func simulateEarlyClusters(t *testing.T, test func(c *cluster, early *earlyCluster)) {
	for _, clusterVersion := range []version.Cluster{version.Cluster1, version.Cluster2} {
		t.Run(fmt.Sprint("cluster version ", clusterVersion), func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
				c.migrates = true
				test(c, newEarlyCluster(c, clusterVersion))
			})
		})
	}
}

func (c *cluster) requireEarlyFiles(early *earlyCluster) {
	c.t.Helper()
	c.waitForOnlyStatus(http.StatusOK, early.savedID)
	c.expectEverywhere(http.StatusOK, early.savedID, early.savedID)
	c.waitForOnlyStatus(http.StatusNotFound, early.deletedID)
	c.waitForOnlyStatus(http.StatusNotFound, early.droppedID)
}

// requireClientsRefused requires a 503 that names command for each kind of request. An upload may be sent back to the assign.
func (c *cluster) requireClientsRefused(early *earlyCluster, command string) {
	c.t.Helper()
	time.Sleep(5 * time.Second)
	metadataNode, volumeServer := c.metadataAddresses[0], getEarlyAddress(0)
	for _, request := range [][3]string{
		{http.MethodGet, metadataNode, "dir/assign"}, {http.MethodGet, metadataNode, "dir/lookup?fileId=" + early.savedID}, {http.MethodGet, metadataNode, early.droppedID},
		{http.MethodGet, volumeServer, early.savedID}, {http.MethodGet, volumeServer, early.droppedID}, {http.MethodGet, volumeServer, early.unusedIDs[0]},
		{http.MethodPut, volumeServer, early.unusedIDs[1]}, {http.MethodDelete, volumeServer, early.savedID},
	} {
		status, reply := c.send(request[0], request[1], request[2], "")
		require.Equal(c.t, http.StatusServiceUnavailable, status, "%v: %s", request, reply)
		require.Regexp(c.t, command+"|assign a new file id", reply, request)
	}
}

func TestClusterBelowVersion3ServesNoClientUntilTheFinalize(t *testing.T) {
	simulateEarlyClusters(t, func(c *cluster, early *earlyCluster) {
		c.migrates = false
		c.startEarlyCluster(early.metadataDisks, early.volumeDisks)
		c.requireClientsRefused(early, "smalti metadata --migrate")
		require.ErrorContains(c.t, c.tryFinalize(), "smalti metadata --migrate")
		require.ErrorContains(c.t, c.drainServer(c.listServers()[0]), "smalti metadata --migrate")

		c.migrates = true
		c.restoreMetadata(c.backUpMetadata())
		c.requireClientsRefused(early, "smalti admin finalize")
		c.migrates = false
		c.restoreMetadata(c.backUpMetadata())
		c.requireClientsRefused(early, "smalti admin finalize")

		c.finalizeMigration()
		c.requireEarlyFiles(early)
		c.saveFiles(1)
	})
}

func TestMetadataFromBeforeTheMigrationDeniesNoFile(t *testing.T) {
	simulateEarlyClusters(t, func(c *cluster, early *earlyCluster) {
		c.startEarlyCluster(early.metadataDisks, early.volumeDisks)
		c.finalizeMigration()
		c.requireEarlyFiles(early)
		id := early.unusedIDs[0]
		c.sendToAny(http.StatusCreated, http.MethodPut, id, "saved")
		for _, c.migrates = range []bool{false, true} {
			servers, disks := c.powerOffAll()
			c.restoreMetadata(copyDisks(early.metadataDisks...))
			c.restartAll(servers, disks)
			time.Sleep(5 * time.Second)
			require.Equal(c.t, []int{http.StatusServiceUnavailable}, c.listStatuses(id, c.listServers()...))
		}
		c.recoverMetadata()
		c.waitForOnlyStatus(http.StatusOK, id)
		c.requireEarlyFiles(early)
	})
}

func TestFinalizeSyncsEarlyDeletesAndFencesBackups(t *testing.T) {
	simulateEarlyClusters(t, func(c *cluster, early *earlyCluster) {
		c.startEarlyCluster(early.metadataDisks, early.volumeDisks)
		c.finalizeMigration()
		servers, disks := c.powerOffAll()
		for _, devices := range disks {
			opened, _, err := catalog.Open(diskguard.New(devices[0], "/data"), "/data")
			require.NoError(c.t, err)
			require.Equal(c.t, 1, opened.ListTombstonesExcept(c.parseVolume(early.deletedID), nil).Count())
			require.True(c.t, opened.GetVolume(c.parseVolume(early.droppedID)).IsDropped())
		}
		backup := c.start(servers[2].address, early.volumeDisks[2])
		time.Sleep(5 * time.Second)
		require.ErrorContains(c.t, backup.checkReady(), "salvage")
		c.powerOff(backup)

		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(servers, disks)
		c.recoverMetadata()
		c.requireEarlyFiles(early)
	})
}

func TestMigrationWithoutAServerNeedsADeclaration(t *testing.T) {
	simulateEarlyClusters(t, func(c *cluster, early *earlyCluster) {
		c.startEarlyCluster(early.metadataDisks, early.volumeDisks[:2])
		time.Sleep(10 * time.Second)
		require.ErrorContains(c.t, c.tryFinalize(), "smalti admin recover --declare-loss")
		plan, err := protocol.PlanLoss.Call(c.t.Context(), c.admin, &protocol.PlanLossRequest{AbsentServers: []string{getEarlyAddress(2)}})
		require.NoError(c.t, err)
		_, err = protocol.ApplyLoss.Call(c.t.Context(), c.admin, &protocol.ApplyLossRequest{
			Plan: &protocol.PlanLossRequest{AbsentServers: []string{getEarlyAddress(2)}}, ExpectedDisks: plan.ListDiskIDs(),
		})
		require.NoError(c.t, err)
		c.requireClientsRefused(early, "smalti admin finalize")
		c.finalizeMigration()
		c.requireEarlyFiles(early)
	})
}

var migrationSyncStride = flag.Int("migration-sync-stride", 10, "test a power loss at one of this many syncs of a migration")

// Each state is that of all six disks after a power loss just before one sync of the migration.
func TestMigrationOutlastsAPowerLossAtEachSync(t *testing.T) {
	simulateEarlyClusters(t, func(c *cluster, early *earlyCluster) {
		devices, states := slices.Concat(early.metadataDisks, early.volumeDisks), make(chan []disk, 10000)
		var isRecording atomic.Bool
		for _, device := range devices {
			device.SetHook(func(operation vfs.Operation, _ string) error {
				if operation == vfs.OperationSync && isRecording.Load() {
					states <- copyDisks(devices...)
				}
				return nil
			})
		}
		c.powerOffAll()
		isRecording.Store(true)
		c.restoreMetadata(early.metadataDisks)
		for index, device := range early.volumeDisks {
			c.start(getEarlyAddress(index), device)
		}
		c.finalizeMigration()
		isRecording.Store(false)
		c.t.Log("state count:", len(states))
		for len(states) > 0 {
			state := <-states
			if len(states)%*migrationSyncStride != 0 {
				continue
			}
			c.startEarlyCluster(state[:3], state[3:])
			c.finalizeMigration()
			c.requireEarlyFiles(early)
		}
	})
}
