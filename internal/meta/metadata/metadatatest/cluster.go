// Package metadatatest drives a metadata.State in tests, without a replicated log.
package metadatatest

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// Window is the window of a Cluster, in slots.
const Window = 1000

// Cluster applies each command at the next slot. Its helpers fail the test if
// their command is rejected.
type Cluster struct {
	*metadata.State
	t testing.TB

	mutex    sync.Mutex
	sequence uint64
	diskID   uint64
}

// New returns a cluster without servers.
func New(t testing.TB) *Cluster {
	return &Cluster{State: metadata.New(Window), t: t}
}

// Propose is replog.Log.Propose. It is safe for concurrent use.
func (c *Cluster) Propose(_ context.Context, proposal replog.Proposal) (replog.Result, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if proposal.Validate != nil {
		replacement, err := proposal.Validate()
		if err != nil {
			return replog.Result{}, err
		} else if replacement != nil {
			proposal.Command = replacement
		}
	}
	result := replog.Result{Slot: c.Index() + 1}
	if proposal.Class == replog.Commutative {
		c.ApplyCommutative(result.Slot, proposal.Command)
	} else {
		result.Value = c.ApplyOrdered(result.Slot, replog.ProcessID{}, proposal.Command)
	}
	c.Advance(result.Slot)
	if proposal.AwaitFinality {
		c.Advance(result.Slot + Window)
	}
	return result, nil
}

// Read is replog.Log.Read.
func (c *Cluster) Read(context.Context) (*replog.ReadRound, error) { return new(replog.ReadRound), nil }

// WaitApplied is replog.Log.WaitApplied.
func (c *Cluster) WaitApplied(context.Context, uint64) error { return nil }

// Apply applies a command and returns its result.
func (c *Cluster) Apply(command metadata.Body) any {
	result, _ := c.Propose(c.t.Context(), metadata.NewProposal(command))
	return result.Value
}

// Finalize skips a window of slots, which makes every change final.
func (c *Cluster) Finalize() { c.Advance(c.Index() + Window) }

// AddServer registers a server with one disk, and returns its id. In a cluster
// that is built only with AddServer, that is also the id of the disk.
func (c *Cluster) AddServer(rack, host string, capacityBytes uint64) uint32 {
	c.diskID++
	return c.Register(&protocol.RegisterRequest{
		Location: &protocol.Location{Address: fmt.Sprintf("server%d:9400", c.diskID)}, Rack: rack, Host: host,
		ProcessId: []byte{1}, Disks: []*protocol.DiskStatus{{Disk: c.diskID, CapacityBytes: capacityBytes}},
	}).ID
}

// AddServers registers servers without a rack or a host.
func (c *Cluster) AddServers(serverCount int, capacityBytes uint64) {
	for range serverCount {
		c.AddServer("", "", capacityBytes)
	}
}

// Register applies a registration.
func (c *Cluster) Register(request *protocol.RegisterRequest) *metadata.Server {
	result := c.Apply(&metadata.RegisterServer{Request: request})
	require.IsType(c.t, new(metadata.Server), result, "%v", result)
	return result.(*metadata.Server)
}

// Restart registers a new process of a server, with a new disk if wiped is set.
func (c *Cluster) Restart(id uint32, wiped bool) *metadata.Server {
	server := c.Server(id)
	disk := server.Disks[len(server.Disks)-1]
	if wiped {
		disk.ID += 1 << 32
	}
	return c.Register(&protocol.RegisterRequest{
		Location: server.Location, Rack: server.Rack, Host: server.Host, ProcessId: fmt.Append(nil, c.Index()),
		Disks: []*protocol.DiskStatus{{Disk: disk.ID, CapacityBytes: disk.CapacityBytes}}, MaxClusterVersion: uint32(c.ClusterVersion()), ObservedIndex: c.Index(),
	})
}

// Place returns the newest disk of a server.
func (c *Cluster) Place(server uint32) *metadata.Placement {
	disks := c.Server(server).Disks
	return &metadata.Placement{Server: server, Disk: disks[len(disks)-1].ID}
}

// NewVolume returns the request for a volume on servers.
func (c *Cluster) NewVolume(sizeLimitBytes uint64, servers ...uint32) *metadata.NewVolume {
	volume := &metadata.NewVolume{Secret: make([]byte, fileid.SecretSize), SizeLimitBytes: sizeLimitBytes}
	for _, server := range servers {
		volume.Replicas = append(volume.Replicas, c.Place(server))
	}
	return volume
}

// CreateVolume creates a volume on servers, and returns its id.
func (c *Cluster) CreateVolume(sizeLimitBytes uint64, servers ...uint32) uint32 {
	result := c.Apply(&metadata.CreateVolumes{
		ExpectedNextVolume: c.NextVolumeID(), Volumes: []*metadata.NewVolume{c.NewVolume(sizeLimitBytes, servers...)},
	}).(metadata.CreateResult)
	require.NoError(c.t, result.Err)
	return result.FirstVolume
}

// Grant grants keyCount keys, and returns the first.
func (c *Cluster) Grant(volume, keyCount uint32) uint32 {
	ranges := c.Apply(&metadata.GrantKeyRanges{Requests: []*metadata.KeyRequest{{Volume: volume, Count: keyCount}}}).([]metadata.KeyRange)
	require.Len(c.t, ranges, 1)
	return ranges[0].FirstKey
}

// Save grants and commits fileCount files that replicas 1 and 2 hold, and returns their keys.
func (c *Cluster) Save(volume, fileCount uint32) (keys []uint32) {
	command, firstKey := new(metadata.CommitFiles), c.Grant(volume, fileCount)
	for key := firstKey; key < firstKey+fileCount; key++ {
		command.Add(volume, key, 1, 2)
		keys = append(keys, key)
	}
	c.Apply(command)
	return keys
}

// Delete deletes files.
func (c *Cluster) Delete(volume uint32, keys ...uint32) {
	command := new(metadata.DeleteFiles)
	for _, key := range keys {
		command.Add(volume, key)
	}
	c.Apply(command)
}

// Hold reports that a replica holds files.
func (c *Cluster) Hold(volume, replica uint32, keys ...uint32) {
	c.Apply(&metadata.ReportHeld{Replicas: []*protocol.HeldKeys{{Volume: volume, Replica: replica, Keys: keys}}})
}

// TryChange applies change at the current epoch of volume, and returns its result.
func (c *Cluster) TryChange(volume uint32, change *metadata.VolumeChange) error {
	change.Volume, change.Epoch = volume, c.Volume(volume).Epoch
	return c.Apply(&metadata.ChangeVolumes{Changes: []*metadata.VolumeChange{change}}).([]error)[0]
}

// Change applies an action that has at most a replica as its argument.
func (c *Cluster) Change(volume uint32, action metadata.VolumeChange_Action, replica uint32) {
	require.NoError(c.t, c.TryChange(volume, &metadata.VolumeChange{Action: action, Replica: replica}))
}

// Seal seals a volume, and makes that final.
func (c *Cluster) Seal(volume uint32) {
	c.Change(volume, metadata.VolumeChange_SEAL, 0)
	c.Finalize()
}

// StartMove adds a replica on server that replaces source, and returns its id.
func (c *Cluster) StartMove(volume, source, server uint32) uint32 {
	require.NoError(c.t, c.TryChange(volume,
		&metadata.VolumeChange{Action: metadata.VolumeChange_ADD_REPLICA, Replica: source, Target: c.Place(server)}))
	return c.Volume(volume).NextReplica - 1
}

// Heartbeat applies a heartbeat with the next version of its server.
func (c *Cluster) Heartbeat(heartbeat *protocol.HeartbeatRequest) {
	c.sequence++
	heartbeat.Registration, heartbeat.Sequence = c.Server(heartbeat.Server).Registration, c.sequence
	c.Apply(&metadata.Heartbeats{Heartbeats: []*protocol.HeartbeatRequest{c.FilterHeartbeat(heartbeat)}})
}

// Report applies the status of a replica. The reported disks and shards stay as they are.
func (c *Cluster) Report(status *protocol.ReplicaStatus) {
	server := c.Volume(status.Volume).FindReplica(status.Replica).Server
	c.Heartbeat(&protocol.HeartbeatRequest{
		Server: server, Disks: c.LastHeartbeat(server).GetDisks(), Replicas: []*protocol.ReplicaStatus{status}, ShardReport: c.LastHeartbeat(server).GetShardReport(),
	})
}

// ReportSize applies the same sizes to all replicas of a volume.
func (c *Cluster) ReportSize(volume uint32, sizeBytes, garbageBytes uint64) {
	for _, replica := range c.Volume(volume).Replicas {
		c.Report(&protocol.ReplicaStatus{Volume: volume, Replica: replica.ID, SizeBytes: sizeBytes, GarbageBytes: garbageBytes})
	}
}

// ListServers returns the servers of the replicas of a volume.
func (c *Cluster) ListServers(volume uint32) (servers []uint32) {
	for _, replica := range c.Volume(volume).Replicas {
		servers = append(servers, replica.Server)
	}
	return servers
}
