package scheduler

import (
	"math/rand/v2"

	"github.com/mosaic-lens/smalti/internal/metadata"
)

// Health is a node's opinion of a volume server.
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
	level     domainLevel
	// The two counters are read before the rest, so that placements planned from
	// an older view always fail their compare-and-swap.
	nextVolume       uint32
	startedMoveCount uint64
	// writable lists the volumes that stay writable after this round.
	writable  []metadata.VolumeStatus
	moveCount int
	// unlimited lifts the job limits, to plan all of an operation at once.
	unlimited bool
}

// disk is the planner's view of a disk.
type disk struct {
	metadata.Disk
	server  *metadata.Server
	health  Health
	domains [domainLevelCount]int

	// sizeLimitBytes is the size limit of the largest new volume.
	sizeLimitBytes, headroomBytes uint64
	freeBytes                     uint64
	// These bytes are reserved but not written yet: by moves, and by writable volumes.
	pendingCopyBytes, pendingUploadBytes uint64
	// writableBytes are reserved by writable volumes.
	writableBytes uint64
	writableCount int

	arrivals, departures, compactions jobs
}

// jobs sums up the running jobs of one kind on a disk.
type jobs struct {
	count int
	bytes uint64
}

func (j *jobs) add(sizeBytes uint64) {
	j.count++
	j.bytes += sizeBytes
}

func (j jobs) admits(sizeBytes uint64, largeJobLimit int, byteLimit uint64) bool {
	return j.count < largeJobLimit || j.count < smallJobsPerDisk && j.bytes+sizeBytes <= byteLimit
}

// newAbsentDisk stands for a disk that was registered or forgotten during a round.
// It takes no replica, and causes no repair.
func newAbsentDisk() *disk {
	return &disk{server: new(metadata.Server), health: Unreachable}
}

// NewPlanner returns a planner for the current state. config must be resolved.
func NewPlanner(config Config, state *metadata.State, getHealth func(server uint32) Health, random *rand.Rand) *Planner {
	p := &Planner{
		config: config, state: state, settings: state.Settings(),
		nextVolume: state.NextVolumeID(), startedMoveCount: state.StartedMoveCount(),
	}
	p.addDisks(getHealth)
	random.Shuffle(len(p.disks), func(i, j int) { p.disks[i], p.disks[j] = p.disks[j], p.disks[i] })
	p.level = numberDomains(p.disks)
	// Jobs come first, because isFull depends on the pending copies.
	for _, volume := range state.BusyVolumes() {
		if status, found := state.GetVolumeStatus(volume.ID); found {
			p.addJobs(status)
		}
	}
	for _, volume := range state.WritableVolumes() {
		if status, found := state.GetVolumeStatus(volume.ID); found {
			p.addWritableVolume(status)
		}
	}
	return p
}

func listDisks(servers []*metadata.Server) []*disk {
	disks := make([]*disk, 0, len(servers))
	for _, server := range servers {
		for _, ordered := range server.Disks {
			ordered.Draining = ordered.Draining || server.Draining
			disks = append(disks, &disk{Disk: ordered, server: server})
		}
	}
	return disks
}

func (p *Planner) addDisks(getHealth func(server uint32) Health) {
	p.disks = listDisks(p.state.Servers())
	p.disksByID = make(map[uint64]*disk, len(p.disks))
	for _, d := range p.disks {
		d.health, d.freeBytes = getHealth(d.server.ID), GetFreeBytes(p.state, d.server.ID, d.Disk)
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
	full := p.isFull(status)
	if !full {
		p.writable = append(p.writable, status)
	}
	for index, replica := range status.Replicas {
		d := p.getDisk(replica)
		d.writableBytes += replica.ReservedBytes
		if !full {
			d.writableCount++
			d.pendingUploadBytes += subtractOrZero(replica.ReservedBytes, status.Statuses[index].SizeBytes)
		}
	}
}

func (p *Planner) addJobs(status metadata.VolumeStatus) {
	for index, replica := range status.Replicas {
		d, sizeBytes := p.getDisk(replica), status.Statuses[index].SizeBytes
		if replica.ID == status.CompactingReplica {
			d.compactions.add(sizeBytes)
		}
		if replica.Replaces == 0 {
			continue
		}
		p.moveCount++
		p.getDisk(*status.FindReplica(replica.Replaces)).departures.add(replica.ReservedBytes)
		// A move that has copied everything only waits for the seal.
		if status.State == metadata.Sealed || p.state.CountUnheldFiles(status.ID, replica.ID) > 0 {
			d.arrivals.add(replica.ReservedBytes)
			d.pendingCopyBytes += subtractOrZero(replica.ReservedBytes, sizeBytes)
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
	}
	p.level = numberDomains(p.disks)
}

// ListEvacuatedDisks returns the disks whose replicas have to move, each with its server.
func (p *Planner) ListEvacuatedDisks() map[uint64]uint32 {
	evacuated := make(map[uint64]uint32)
	for _, d := range p.disks {
		if d.isEvacuated() {
			evacuated[d.ID] = d.server.ID
		}
	}
	return evacuated
}

// CountAvailableReplicas returns the number of replicas that can be read now.
func (p *Planner) CountAvailableReplicas(volume *metadata.Volume) (replicaCount int) {
	for _, replica := range volume.Replicas {
		if p.getDisk(replica).isAvailable() {
			replicaCount++
		}
	}
	return replicaCount
}

func (p *Planner) getDisk(replica metadata.Replica) *disk {
	if d := p.disksByID[replica.Disk]; d != nil {
		return d
	}
	return newAbsentDisk()
}

func (d *disk) isAvailable() bool { return d.health == Reachable && !d.Missing }
func (d *disk) isInService() bool { return !d.Missing && !d.Draining }
func (d *disk) isEvacuated() bool { return d.health == Dead || !d.isInService() }

// getBytesAvailableForMove returns the size of the largest replica that can move
// to the disk. Moves have priority over uploads that may never arrive: isFull
// drains the writable volumes before they take the space of a copy. The reported
// free space also counts, because other programs may use the disk and a volume
// may outgrow its reservation.
func (d *disk) getBytesAvailableForMove() uint64 {
	unreserved := subtractOrZero(d.CapacityBytes+d.pendingUploadBytes, d.ReservedBytes)
	return subtractOrZero(min(unreserved, subtractOrZero(d.freeBytes, d.pendingCopyBytes)), d.headroomBytes)
}

// getAvailableBytes returns the largest reservation of a new volume.
func (d *disk) getAvailableBytes() uint64 {
	return subtractOrZero(d.getBytesAvailableForMove(), d.pendingUploadBytes)
}

// isNearlyFull reports whether the disk has no space for uploads once its pending copies are written.
func (d *disk) isNearlyFull() bool {
	return d.isAvailable() && d.freeBytes < d.pendingCopyBytes+d.headroomBytes/2
}

func (d *disk) canTakeMove(sizeBytes uint64) bool {
	return d.health == Reachable && d.getBytesAvailableForMove() > sizeBytes
}

// canTakeVolume reports whether a new volume of a useful size fits.
func (d *disk) canTakeVolume() bool {
	return d.getAvailableBytes() > d.sizeLimitBytes/4
}

func (d *disk) getUtilization() float64 {
	return float64(d.ReservedBytes) / float64(max(d.CapacityBytes, 1))
}

// reserve charges a new replica to the disk.
func (d *disk) reserve(sizeBytes uint64) *metadata.Placement {
	d.ReservedBytes += sizeBytes
	return &metadata.Placement{Server: d.server.ID, Disk: d.ID, HeadroomBytes: d.headroomBytes}
}

func subtractOrZero(a, b uint64) uint64 { return a - min(a, b) }
