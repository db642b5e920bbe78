package scheduler

import (
	"math/rand/v2"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// Health is the reachability of a volume server, as one node observes it.
type Health uint8

const (
	// Reachable servers have sent a heartbeat recently.
	Reachable Health = iota
	// Unreachable servers are expected to return.
	Unreachable
	// Dead servers have been unreachable for the repair grace period.
	Dead
)

const (
	// minVolumesPerDisk bounds the size of a volume by its disks, so that the
	// space that a compaction needs is a small part of a disk.
	minVolumesPerDisk = 16
	// minHeadroomDivisor keeps 2% of every disk unreserved.
	minHeadroomDivisor = 50

	// A disk may run the first jobs whatever their size. It may run more of them
	// while they are small, or tiny volumes would be limited by the planning rate.
	largeCopiesPerDisk      = 2
	largeCompactionsPerDisk = 1
	smallJobsPerDisk        = 64
	smallJobBytesPerDisk    = 256 << 20
	// A move reads from all replicas, so its source can sustain more moves than its target.
	largeDeparturesPerDisk = 8

	// maxUtilizationJitter keeps three disks that tie on utilization from sharing all their volumes, which would leave a repair two sources.
	maxUtilizationJitter = 0.02

	// maxReadAttemptCount keeps a stream of removals from stopping the planning.
	maxReadAttemptCount = 4
)

// Planner makes one round of decisions. It charges each decision to its view of
// the disks, so that later decisions of the round take it into account.
// Building one costs time in proportion to the disks, writable volumes and
// running jobs. It is not safe for concurrent use.
type Planner struct {
	config    Config
	state     *metadata.State
	settings  metadata.Settings
	disks     []*disk // shuffled, which breaks ties
	disksByID map[uint64]*disk
	levels
	copysets *copysetView
	stripes  stripeView
	// moveSummary is the cache of getMoveSummary.
	moveSummary *moveSummary
	// unidentifiedServers are no targets of repair, since their failure domains may not exist.
	unidentifiedServers map[uint32]bool
	// The two counters are read before the rest, so that placements planned from
	// an older view always fail their compare-and-swap.
	nextVolume       uint32
	startedMoveCount uint64
	// writable lists the volumes of the zero class that stay writable after this round.
	writable  []metadata.VolumeStatus
	moveCount int
	// outdated has the writable volumes that this round drains because of their format.
	outdated map[uint32]bool
	grouping grouping
	classes  classVolumes
	// detachedUploads is the cache of hasDetachedUpload.
	detachedUploads map[uint32]bool
	// reclaimRequests is the cache of listReclaimRequests.
	reclaimRequests map[uint32][]*protocol.ReclaimRequest
	// unlimited lifts the job limits, to plan all of an operation at once.
	unlimited bool
	// isUsageInconsistent is set if the disks' usage may include replicas whose moves have ended.
	isUsageInconsistent bool
}

// NewPlanner returns a planner for the current state. config must be resolved.
// getFaultAge returns for how long this node has seen a disk slow or failed.
func NewPlanner(
	config Config, state *metadata.State, copysets *CopysetIndex,
	getHealth func(server uint32) Health, getFaultAge func(disk uint64) time.Duration, random *rand.Rand,
) *Planner {
	// A replica that is removed between the reads of the disks and of the jobs would count as one that stays.
	for attemptCount := 1; ; attemptCount++ {
		retirementVersion := state.RetirementVersion()
		p := readState(config, state, getHealth, getFaultAge, random)
		p.isUsageInconsistent = state.RetirementVersion() != retirementVersion
		if !p.isUsageInconsistent || attemptCount == maxReadAttemptCount {
			p.copysets = newCopysetView(copysets, p.disks)
			return p
		}
	}
}

func readState(
	config Config, state *metadata.State, getHealth func(server uint32) Health, getFaultAge func(disk uint64) time.Duration, random *rand.Rand,
) *Planner {
	p := &Planner{
		config: config, state: state, settings: state.Settings(),
		nextVolume: state.NextVolumeID(), startedMoveCount: state.StartedMoveCount(),
	}
	p.addDisks(getHealth)
	p.assessDiskFaults(getFaultAge)
	random.Shuffle(len(p.disks), func(i, j int) { p.disks[i], p.disks[j] = p.disks[j], p.disks[i] })
	// Each placement scans all disks, which is bound by cache misses unless they are contiguous in that order.
	contiguous := make([]disk, len(p.disks))
	for index, d := range p.disks {
		d.jitter = random.Float64() * maxUtilizationJitter
		contiguous[index] = *d
		p.disks[index], p.disksByID[d.ID] = &contiguous[index], &contiguous[index]
	}
	p.addGroups()
	// Jobs come first, because isFull depends on the pending copies.
	for _, volume := range state.BusyVolumes() {
		if status, found := state.GetVolumeStatus(volume.ID); found {
			p.addJobs(status)
		}
	}
	writable := state.WritableVolumes()
	p.outdated = selectOutdatedVolumes(state, writable)
	for _, volume := range writable {
		if status, found := state.GetVolumeStatus(volume.ID); found {
			p.addWritableVolume(status)
		}
	}
	p.chooseLevels()
	p.grouping = p.chooseGrouping()
	return p
}

func (p *Planner) addDisks(getHealth func(server uint32) Health) {
	servers := p.state.Servers()
	// This precedes the merge of hosts in listDisks, since a heartbeat may be applied between the two.
	p.unidentifiedServers = findUnidentifiedServers(p.state, servers)
	p.disks = listDisks(p.state, servers)
	p.disksByID = make(map[uint64]*disk, len(p.disks))
	for _, d := range p.disks {
		d.health, d.freeBytes = getHealth(d.server.ID), GetFreeBytes(p.state, d.server.ID, d.Disk)
		d.isLeaving = p.state.LastHeartbeat(d.server.ID).GetLeaving()
		d.sizeLimitBytes = min(p.config.VolumeSizeBytes, d.CapacityBytes/minVolumesPerDisk)
		d.headroomBytes = max(d.sizeLimitBytes, d.CapacityBytes/minHeadroomDivisor)
		p.disksByID[d.ID] = d
	}
}

// GetFreeBytes returns the free space that a server last reported for a disk.
// Before the first report, it returns the unreserved space.
func GetFreeBytes(state *metadata.State, server uint32, disk metadata.Disk) uint64 {
	for _, status := range state.LastHeartbeat(server).GetDisks() {
		if status.Disk == disk.ID {
			return status.FreeBytes
		}
	}
	return subtractOrZero(disk.CapacityBytes, disk.ReservedBytes)
}

func (p *Planner) addWritableVolume(status metadata.VolumeStatus) {
	disks := make([]*disk, len(status.Replicas))
	for index, replica := range status.Replicas {
		disks[index] = p.getDisk(replica)
		disks[index].writableBytes += replica.ReservedBytes
	}
	if p.isFull(status) {
		return
	}
	if status.Class.IsZero() {
		p.writable = append(p.writable, status)
		markIfDisjoint(disks)
		for _, d := range disks {
			d.writableCount++
		}
	} else {
		p.classes.add(status)
	}
	isBlocked := !replicaset.HasUploadQuorum(p.CountAvailableReplicas(status.Volume))
	for index, d := range disks {
		pendingBytes := subtractOrZero(status.Replicas[index].ReservedBytes, status.Statuses[index].SizeBytes)
		d.pendingUploadBytes += pendingBytes
		if isBlocked {
			d.blockedUploadBytes += pendingBytes
		}
	}
}

func (p *Planner) addJobs(status metadata.VolumeStatus) {
	if pending := status.PendingStripe; pending != nil {
		p.addEncoding(status.Volume, pending.EncoderReplica, pending.VerifierReplica, p.listMemberDisks(pending.Group.Members), pending.ShardBytes)
	}
	if status.Stripe != nil && status.Stripe.IsRetiring {
		p.stripes.addRetirement(status)
	}
	for index, replica := range status.Replicas {
		d, sizeBytes := p.getDisk(replica), status.Statuses[index].SizeBytes
		// A finished grant is kept for failedCompactionDelay, during which the disk's other volumes are compacted.
		if replica.ID == status.CompactingReplica && IsCompacting(status) {
			d.compactions.add(sizeBytes)
		}
		if replica.IsVoter() {
			continue
		}
		p.moveCount++
		p.getDisk(*status.FindReplica(replica.Replaces)).departures.add(replica.ReservedBytes)
		// A move that has copied everything only waits for the seal, or for the volume's confirmation.
		if status.State == metadata.Sealed && p.state.IsVolumeConfirmed(status) || p.state.CountUnheldFiles(status.ID, replica.ID) > 0 {
			d.arrivals.add(replica.ReservedBytes)
			p.addReads(status.Volume, replica.ReservedBytes)
			d.pendingCopyBytes += subtractOrZero(replica.ReservedBytes, sizeBytes)
		}
	}
}

// addReads charges a copy of volume to the disks that may supply it.
func (p *Planner) addReads(volume *metadata.Volume, sizeBytes uint64) {
	for _, replica := range volume.Replicas {
		if replica.IsVoter() {
			p.getDisk(replica).reads.add(sizeBytes)
		}
	}
}

// NewCommand returns the command for changes of this round. Its moves fail if
// another node has started any since the round began.
func (p *Planner) NewCommand(changes []*metadata.VolumeChange) *metadata.ChangeVolumes {
	return &metadata.ChangeVolumes{Changes: changes, ExpectedStartedMoveCount: new(p.startedMoveCount)}
}

// IgnoreJobLimits makes the planner start any number of jobs on a disk. It is
// for dry runs, and for moves that an operator asks for one by one.
func (p *Planner) IgnoreJobLimits() { p.unlimited = true }

// AssumeDraining plans as if a disk were draining, or with disk 0 a whole server.
func (p *Planner) AssumeDraining(server uint32, disk uint64) {
	for _, d := range p.disks {
		d.Draining = d.Draining || d.server.ID == server && (disk == 0 || d.ID == disk)
		d.needsReplacement = d.needsReplacement || d.Draining
	}
	p.chooseLevels()
}

// ListEvacuatedDisks returns the disks whose replicas have to move, each with its server.
func (p *Planner) ListEvacuatedDisks() map[uint64]uint32 {
	evacuated := make(map[uint64]uint32)
	for _, d := range p.disks {
		if d.needsReplacement && !d.isRepairDeferred() {
			evacuated[d.ID] = d.server.ID
		}
	}
	return evacuated
}

// CountAvailableReplicas returns the number of replicas that can be read now.
func (p *Planner) CountAvailableReplicas(volume *metadata.Volume) (replicaCount int) {
	for _, replica := range volume.Replicas {
		if p.isReplicaAvailable(volume, replica) {
			replicaCount++
		}
	}
	return replicaCount
}

func (p *Planner) getDisk(replica metadata.ReplicaPlacement) *disk {
	if d := p.disksByID[replica.Disk]; d != nil {
		return d
	}
	return newAbsentDisk()
}

func (p *Planner) isReplicaAvailable(volume *metadata.Volume, replica metadata.ReplicaPlacement) bool {
	d := p.getDisk(replica)
	return d.isAvailable() && !d.server.IsShadowed(volume, replica.ID)
}
