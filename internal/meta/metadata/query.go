package metadata

import (
	"math"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// Index returns the slot up to which every command is applied.
func (s *State) Index() uint64 { return s.current.Load().index.Load() }

// NextVolumeID returns the id that the next created volume gets.
func (s *State) NextVolumeID() uint32 { return s.current.Load().nextVolume.Load() }

// StartedMoveCount returns the number of moves and encodings that were ever started.
func (s *State) StartedMoveCount() uint64 { return s.current.Load().startedMoveCount.Load() }

// Settings returns the cluster-wide switches.
func (s *State) Settings() Settings { return *s.current.Load().settings.Load() }

// LookUpVolume returns a volume, or ErrUnknownVolume or ErrVolumeDropped.
func (s *State) LookUpVolume(id uint32) (*Volume, error) {
	volume, _, err := s.current.Load().lookUpVolume(id)
	return volume, err
}

// Volume returns a volume, or nil if it is unknown or was dropped.
func (s *State) Volume(id uint32) *Volume {
	volume, _ := s.LookUpVolume(id)
	return volume
}

// WritableVolumes returns the writable volumes in id order.
func (s *State) WritableVolumes() []*Volume {
	c := s.current.Load()
	c.indexMutex.RLock()
	defer c.indexMutex.RUnlock()
	return slices.DeleteFunc(c.resolveVolumes(c.writable), func(volume *Volume) bool { return volume.State != Writable })
}

// BusyVolumes returns the volumes with a move, a compaction grant, or a pending or retiring stripe, in id order.
func (s *State) BusyVolumes() []*Volume {
	c := s.current.Load()
	c.indexMutex.RLock()
	defer c.indexMutex.RUnlock()
	return c.resolveVolumes(c.busy)
}

// ListServerVolumes returns, in id order, up to limit volumes with ids above
// afterVolume that have a replica on server, and whether there are more.
func (s *State) ListServerVolumes(server, afterVolume uint32, limit int) (volumes []*Volume, more bool) {
	c := s.current.Load()
	c.indexMutex.RLock()
	defer c.indexMutex.RUnlock()
	ids := c.serverVolumes[server]
	position, found := slices.BinarySearch(ids, afterVolume)
	if found {
		position++
	}
	// A volume that is being dropped is still in the index, and must not leave a page empty.
	for ids = ids[position:]; len(ids) > 0 && len(volumes) < limit; {
		count := min(limit-len(volumes), len(ids))
		volumes, ids = append(volumes, c.resolveVolumes(ids[:count])...), ids[count:]
	}
	return volumes, len(ids) > 0
}

// ListVolumes returns, in id order, up to limit volumes with ids above afterVolume.
func (s *State) ListVolumes(afterVolume uint32, limit int) []*Volume {
	var volumes []*Volume
	for id, entry := range s.current.Load().volumes.from(afterVolume) {
		if len(volumes) == limit {
			break
		}
		if volume := entry.ordered.Load(); volume != nil && id > afterVolume {
			volumes = append(volumes, volume)
		}
	}
	return volumes
}

func (c *contents) resolveVolumes(ids []uint32) []*Volume {
	volumes := make([]*Volume, 0, len(ids))
	for _, id := range ids {
		if volume, _, err := c.lookUpVolume(id); err == nil {
			volumes = append(volumes, volume)
		}
	}
	return volumes
}

// Server returns a server, or nil if this node has not applied its registration.
func (s *State) Server(id uint32) *Server { return s.current.Load().getServer(id) }

// Servers returns the servers that are not removed, in id order.
func (s *State) Servers() []*Server {
	var servers []*Server
	for _, entry := range s.current.Load().servers.all() {
		if server := entry.ordered.Load(); server != nil && !server.Removed {
			servers = append(servers, server)
		}
	}
	return servers
}

// LastHeartbeat returns the newest heartbeat of a server without its replica
// statuses, or nil. The caller must not modify it.
func (s *State) LastHeartbeat(server uint32) *protocol.HeartbeatRequest {
	if entry := s.current.Load().servers.get(server); entry != nil {
		return entry.heartbeat.Load()
	}
	return nil
}

// Totals are cluster-wide counts.
type Totals struct {
	// VolumeCounts is indexed by volume state.
	VolumeCounts  [Sealed + 1]int64
	LiveFileCount int64
}

// Totals returns the counts in constant time.
func (s *State) Totals() Totals {
	c := s.current.Load()
	totals := Totals{LiveFileCount: c.liveFileCount.Load()}
	for state := range totals.VolumeCounts {
		totals.VolumeCounts[state] = c.volumeCounts[state].Load()
	}
	return totals
}

// EncodeVolume returns the wire form of a volume.
func (s *State) EncodeVolume(volume *Volume) *protocol.Volume {
	encoded := &protocol.Volume{
		Id: volume.ID, Epoch: volume.Epoch, State: volume.State, Secret: volume.Secret[:],
		NextReplica: volume.NextReplica, CompactingReplica: volume.CompactingReplica,
		CompactionGrant: volume.CompactionGrant, SizeLimitBytes: volume.SizeLimitBytes, Import: volume.Import, ImportSettings: s.ImportSettings(),
		Format: uint32(volume.Format), KeepsUncommitted: volume.KeepsUncommitted, Replicas: make([]*protocol.VolumeMember, len(volume.Replicas)),
		MayLackFiles: volume.MayLackFiles, DisputedKeys: volume.DisputedKeys, IsWaived: volume.IsWaived, MayLackDeletes: volume.MayLackDeletes,
		Stripe: s.encodeStripe(volume.Stripe), PendingStripe: s.encodeStripe(volume.PendingStripe), NextStripe: volume.NextStripe,
		Class: volume.Class.Encode(), ExpiryMarks: volume.ExpiryMarks, Membership: s.encodeMembership(volume), UnprovenSinceRecovery: volume.UnprovenSinceRecovery,
		IncompleteSinceRecovery: volume.IncompleteSinceRecovery,
	}
	for index, replica := range volume.Replicas {
		encoded.Replicas[index] = s.encodeReplica(replica)
		if disk := s.Server(replica.Server).FindDisk(replica.Disk); disk != nil {
			encoded.Replicas[index].Token, encoded.Replicas[index].DivergenceSlot = disk.Token, disk.DivergenceSlot
			if s.ClusterVersion() >= version.Cluster3 {
				status := findDiskStatus(s.ListLastDisks(replica.Server), replica.Disk)
				encoded.Replicas[index].Path, encoded.Replicas[index].MountPointLength = status.GetPath(), status.GetMountPointLength()
			}
		}
	}
	return encoded
}

// EncodeDroppedVolume returns the wire form of a dropped volume: it supersedes
// every epoch and retires every replica id.
func EncodeDroppedVolume(id uint32) *protocol.Volume {
	return &protocol.Volume{Id: id, Epoch: math.MaxUint64, State: Sealed, NextReplica: math.MaxUint32}
}

func (s *State) encodeReplica(replica ReplicaPlacement) *protocol.VolumeMember {
	return &protocol.VolumeMember{
		Id: replica.ID, Server: replica.Server, Disk: replica.Disk, KeyFloor: replica.KeyFloor, Replaces: replica.Replaces,
		Location: s.Server(replica.Server).Location, IsWaived: replica.IsWaived, IsIndex: replica.IsIndex,
	}
}
