package metadata

import (
	"errors"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// The lifecycle of a volume, in order. It never goes back.
const (
	Writable = protocol.VolumeState_VOLUME_STATE_WRITABLE
	Draining = protocol.VolumeState_VOLUME_STATE_DRAINING
	Sealing  = protocol.VolumeState_VOLUME_STATE_SEALING
	Sealed   = protocol.VolumeState_VOLUME_STATE_SEALED
)

// Errors of validation and of ordered commands. The first three may only mean
// that this node is behind; after a read round they are definite.
var (
	ErrUnknownVolume  = errors.New("volume does not exist")
	ErrUnknownReplica = errors.New("replica does not exist")
	ErrKeyNotGranted  = errors.New("key was never granted")
	ErrVolumeDropped  = errors.New("volume was dropped")
	ErrVolumeSealed   = errors.New("volume is sealed")
	ErrReplicaRetired = errors.New("replica was removed")
	ErrUnknownServer  = errors.New("server does not exist")
	ErrNoSpace        = errors.New("disk has too little unreserved space")
	// ErrConflict reports a failed compare-and-swap.
	ErrConflict = errors.New("state changed since the command was built")
	// ErrInvalid reports a command that is malformed or not allowed in the current state.
	ErrInvalid = errors.New("invalid command")
)

// Volume is the ordered state of a volume. It is immutable: a change publishes a copy.
type Volume struct {
	ID    uint32
	State protocol.VolumeState
	// Epoch grows with every change except a key grant without an expiry.
	Epoch  uint64
	Secret [fileid.SecretSize]byte
	// Format is the cluster version at the creation of the volume.
	Format version.Cluster
	// Class never changes, except as in protocol.ImportState.
	Class       collection.Class
	ExpiryMarks collection.Marks
	// KeepsUncommitted is set if the log may have lost commits of the volume, so that a stored file
	// without a commit may be a saved one.
	KeepsUncommitted bool
	// MayLackFiles and DisputedKeys are as in protocol.Volume.
	MayLackFiles bool
	DisputedKeys []uint32
	// IsWaived, MayLackDeletes and UnprovenSinceRecovery are as in protocol.Volume.
	IsWaived, MayLackDeletes bool
	UnprovenSinceRecovery    uint32
	// IncompleteSinceRecovery is as in protocol.Volume.
	IncompleteSinceRecovery uint32
	// ClearedVoters has bit i set if the initial voter with id i was removed, and has reported having no
	// uncommitted copy or was waived. It is 0 below cluster version 4.
	ClearedVoters uint32
	// RetainedKeys has, by replica id, the sorted keys of the uncommitted copies that a removed initial voter has
	// reported. It has no entry for a voter in ClearedVoters, and is nil if it has none.
	RetainedKeys map[uint32][]uint32
	// UnconfirmedKeys is sorted; see protocol.FileRecord.Candidates.
	UnconfirmedKeys []uint32
	// SizeLimitBytes is the size at which the volume is drained.
	SizeLimitBytes uint64
	// NextKey is the lowest key that has not been granted.
	NextKey     uint32
	NextReplica uint32
	// CompactingReplica holds the grant numbered CompactionGrant, or is 0.
	CompactingReplica uint32
	CompactionGrant   uint64
	// Replicas is sorted by id. It has more than replicaset.VoterCount elements during a move.
	Replicas []ReplicaPlacement
	// Membership is immutable, and may be nil.
	Membership *protocol.Membership
	// Import is set if the volume is a part of an imported one. It is immutable.
	Import *protocol.ImportState
	Encoding
}

// ReplicaPlacement is the ordered state of one copy of a volume.
type ReplicaPlacement struct {
	ID     uint32
	Server uint32
	Disk   uint64
	// KeyFloor is the lowest key for which the replica accepts new content. It is
	// fileid.KeyLimit for a replica that was added later, so the replicas that
	// vote on contents are always the first three.
	KeyFloor uint32
	// Replaces is the replica that this one is taking over from, or 0.
	Replaces      uint32
	ReservedBytes uint64
	// IsWaived is as in protocol.VolumeMember.
	IsWaived bool
	// IsIndex is as in protocol.VolumeMember.
	IsIndex bool
	// IsPinned is set if an operator's move added the replica. No optional background move changes its volume.
	IsPinned bool
}

// FindReplica returns the current replica with the given id, or nil.
func (v *Volume) FindReplica(id uint32) *ReplicaPlacement {
	for index := range v.Replicas {
		if v.Replicas[index].ID == id {
			return &v.Replicas[index]
		}
	}
	return nil
}

// FindSuccessor returns the replica that is taking over from replica id, or nil.
func (v *Volume) FindSuccessor(id uint32) *ReplicaPlacement {
	if index := v.ReplicaSet().FindSuccessor(id); index >= 0 {
		return &v.Replicas[index]
	}
	return nil
}

// KeyFloor returns the lowest key for which all replicas accept new content.
func (v *Volume) KeyFloor() (floor uint32) {
	for _, replica := range v.Replicas {
		floor = max(floor, replica.KeyFloor)
	}
	return floor
}

func (v *Volume) isBusy() bool {
	return len(v.Replicas) > replicaset.VoterCount || v.CompactingReplica != 0 || v.PendingStripe != nil || v.Stripe != nil && v.Stripe.IsRetiring
}

// cloneNextEpoch returns a copy that may be modified until it is published.
func (v *Volume) cloneNextEpoch() *Volume {
	next := *v
	next.Epoch++
	next.Replicas = slices.Clone(v.Replicas)
	return &next
}

// Server is the ordered state of a volume server. It is immutable.
type Server struct {
	ID uint32
	// Location is shared by all versions of the Server, and must not be modified.
	Location   *protocol.Location
	Rack, Host string
	ProcessID  string
	// Registration is the slot of the latest RegisterServer that changed anything.
	Registration uint64
	// RevocationSlot, unless 0, is a later slot at which another server took disks or the address.
	RevocationSlot uint64
	// Draining servers get no new replicas, and their replicas are moved away.
	Draining bool
	// MaintenanceEndUnix, unless 0, is when the maintenance is due to end. Only a command ends it.
	MaintenanceEndUnix int64
	// GroupSlot is as in protocol.HeartbeatResponse.
	GroupSlot uint64
	// Removed servers have no replicas, and are hidden until they register again.
	Removed bool
	Disks   []Disk
	// SilentDisks may have deleted files, and do not report their age.
	SilentDisks []SilentDisk
}

// Disk is the ordered state of one disk of a server.
type Disk struct {
	ID            uint64
	CapacityBytes uint64
	// Missing disks were not in the latest registration: they failed, or were
	// wiped or unmounted. Their replicas stay until they have been replaced.
	Missing   bool
	Draining  bool
	Admission DiskAdmission
	// Generation identifies the opening of the disk that has its grant; see protocol.DiskOffer.
	Generation uint64
	// Token is the slot of that grant, or 0 if no earlier one needs fencing.
	Token uint64
	// DivergenceSlot, unless 0, is the last slot at which a copy of the disk that lacked the
	// previous Generation got the grant. Held bits from before then may describe another copy.
	DivergenceSlot uint64
	// RecoveredPath and RecoveredMountPointLength are those of the last protocol.DiskStatus that a recovery found.
	RecoveredPath             string
	RecoveredMountPointLength uint32
	// OutageReadLease is that of the process that has the grant; see protocol.DiskOffer.
	OutageReadLease time.Duration
	DiskUsage
}

// DiskUsage sums up the replicas and the shards on a disk.
type DiskUsage struct {
	ReservedBytes uint64
	ReplicaCount  int
	ShardCount    int
	replicaDigest uint64
}

// IsEmpty reports whether the disk has neither a replica nor a shard.
func (u DiskUsage) IsEmpty() bool { return u.ReplicaCount == 0 && u.ShardCount == 0 }

// FindDisk returns the disk with the given id, or nil. The receiver may be nil.
func (s *Server) FindDisk(id uint64) *Disk {
	if s == nil {
		return nil
	}
	for index := range s.Disks {
		if s.Disks[index].ID == id {
			return &s.Disks[index]
		}
	}
	return nil
}

// HasDisk reports whether the latest registration listed the disk. A replica on
// any other disk cannot be read, even though its server is reachable.
func (s *Server) HasDisk(id uint64) bool {
	disk := s.FindDisk(id)
	return disk != nil && !disk.Missing
}

// IsShadowed reports whether a working disk of the server has an earlier replica of volume than
// its replica with the given id, as after the move of a disk. A server opens only the first.
func (s *Server) IsShadowed(volume *Volume, replicaID uint32) bool {
	return slices.ContainsFunc(volume.Replicas, func(other ReplicaPlacement) bool {
		return other.ID < replicaID && other.Server == s.ID && s.HasDisk(other.Disk)
	})
}

// CountReplicas returns the number of replicas on all disks. The receiver may be nil.
func (s *Server) CountReplicas() (replicaCount int) {
	if s == nil {
		return 0
	}
	for _, disk := range s.Disks {
		replicaCount += disk.ReplicaCount
	}
	return replicaCount
}

// IsEmpty reports whether no disk has a replica or a shard.
func (s *Server) IsEmpty() bool {
	return !slices.ContainsFunc(s.Disks, func(disk Disk) bool { return !disk.IsEmpty() })
}

// ReplicaDigest returns the HeartbeatRequest.ReplicaDigest of an up-to-date server.
func (s *Server) ReplicaDigest() (digest uint64) {
	for _, disk := range s.Disks {
		if !disk.Missing {
			digest ^= disk.replicaDigest
		}
	}
	return digest
}

func (s *Server) clone() *Server {
	next := *s
	next.Disks, next.SilentDisks = slices.Clone(s.Disks), slices.Clone(s.SilentDisks)
	return &next
}

// Settings are the operator's cluster-wide switches.
type Settings struct {
	CompactionPaused bool
	// RepairPaused stops the start of replacements, drains and rebalancing moves.
	RepairPaused bool
	// Rebalancing is set until the disks are evenly used.
	Rebalancing bool
	// EncodingPaused stops the start of encodings, and of moves that change the kind of a replica.
	EncodingPaused bool
}

// KeyRange is Count granted keys from FirstKey on. Only the process that
// proposed the grant learns of it, as the result of its proposal.
type KeyRange struct {
	Volume, FirstKey, Count uint32
}

// CreateResult is the result of CreateVolumes. The volumes before the first
// error are created.
type CreateResult struct {
	FirstVolume  uint32
	CreatedCount int
	Err          error
}
