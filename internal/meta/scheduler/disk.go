package scheduler

import (
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// disk is the planner's view of a disk.
type disk struct {
	metadata.Disk
	server *metadata.Server
	health Health
	Observation
	// isLeaving is set if the server has itself reported that it is out of service. Its reports are then complete.
	isLeaving bool
	domains   replicaset.Domains
	// These are set by assessDiskFaults.
	isAvoided, needsReplacement bool

	// sizeLimitBytes is the size limit of the largest new volume.
	sizeLimitBytes, headroomBytes uint64
	freeBytes                     uint64
	// These bytes are reserved but not written yet: by moves, and by writable volumes.
	pendingCopyBytes, pendingUploadBytes uint64
	// blockedUploadBytes is the part of pendingUploadBytes in volumes that have
	// too few available replicas to save a file.
	blockedUploadBytes uint64
	// writableBytes are reserved by writable volumes.
	writableBytes uint64
	writableCount int
	// hasDisjointVolume is set by markIfDisjoint.
	hasDisjointVolume bool

	// jitter is added to the utilization when a new volume is placed.
	jitter float64

	arrivals, departures, reads, compactions jobs
	// encodingCount counts the pending stripes with a shard here. groupCount is set by listOpenGroups.
	encodingCount, groupCount int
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

func listDisks(state *metadata.State, servers []*metadata.Server) []*disk {
	hosts := MergeHosts(state, servers)
	disks, topology := make([]*disk, 0, len(servers)), make(replicaset.Topology, len(servers))
	for _, server := range servers {
		domains := topology.AddServer(server.ID, replicaset.NewDomainNames(server.Location.Zone, server.Rack, hosts.GetHost(server.Host)))
		for _, ordered := range server.Disks {
			ordered.Draining = ordered.Draining || server.Draining
			disks = append(disks, &disk{Disk: ordered, server: server, domains: domains})
		}
	}
	return disks
}

func (d *disk) isAvailable() bool { return d.health == Reachable && !d.Missing }
func (d *disk) isInService() bool { return !d.Missing && !d.Draining }
func (d *disk) isEvacuated() bool { return d.health == Dead || !d.isInService() }

// getPlacementHealth treats an avoided disk like one that is expected to return, until its replicas are replaced.
func (d *disk) getPlacementHealth() Health {
	if d.isAvoided && d.needsReplacement {
		return Dead
	}
	if d.isAvoided {
		return Unreachable
	}
	return d.health
}

// takesUploads reports whether assigns prefer the disk's volumes.
func (d *disk) takesUploads() bool { return d.isAvailable() && !d.isAvoided }

// getBytesAvailableForMove returns the size of the largest replica that can move
// to the disk. Moves have priority over uploads that may never arrive: isFull
// drains the writable volumes before they take the space of a copy. The reported
// free space also counts, because other programs may use the disk and a volume
// may outgrow its reservation.
func (d *disk) getBytesAvailableForMove() uint64 {
	unreserved := subtractOrZero(d.CapacityBytes+d.pendingUploadBytes, d.ReservedBytes)
	return subtractOrZero(min(unreserved, subtractOrZero(d.freeBytes, d.pendingCopyBytes)), d.headroomBytes)
}

// getAvailableBytes returns the largest reservation of a new volume. Volumes that
// cannot take uploads must not hold the space that their substitutes need.
func (d *disk) getAvailableBytes() uint64 {
	return subtractOrZero(d.getBytesAvailableForMove(), d.pendingUploadBytes-d.blockedUploadBytes)
}

// isNearlyFull reports whether the disk has no space for uploads once its pending copies are written.
func (d *disk) isNearlyFull() bool {
	return d.isAvailable() && d.freeBytes < d.pendingCopyBytes+d.headroomBytes/2
}

func (d *disk) canTakeMove(sizeBytes uint64) bool {
	return d.getPlacementHealth() == Reachable && d.getBytesAvailableForMove() > sizeBytes
}

// canTakeVolume reports whether a new volume of a useful size fits.
func (d *disk) canTakeVolume() bool {
	return d.getAvailableBytes() > d.getMinVolumeBytes()
}

func (d *disk) getMinVolumeBytes() uint64 { return d.sizeLimitBytes / 4 }

func (d *disk) getUtilization() float64 {
	return float64(d.ReservedBytes) / float64(max(d.CapacityBytes, 1))
}

// reserve charges a new replica to the disk, whose reservations may then exceed its capacity by overcommitBytes.
func (d *disk) reserve(sizeBytes, overcommitBytes uint64) *metadata.Placement {
	d.ReservedBytes += sizeBytes
	return &metadata.Placement{Server: d.server.ID, Disk: d.ID, HeadroomBytes: d.headroomBytes, OvercommitBytes: overcommitBytes}
}

// overcommit is reserve without a limit on the reservations, for a caller that has checked the free space.
func (d *disk) overcommit(sizeBytes uint64) *metadata.Placement {
	return d.reserve(sizeBytes, d.ReservedBytes+sizeBytes+d.headroomBytes)
}

func (d *disk) staysBelowFallbackUtilization(sizeBytes uint64) bool {
	return float64(d.getSettledBytes()+sizeBytes) <= maxFallbackUtilization*float64(d.CapacityBytes)
}

func subtractOrZero(a, b uint64) uint64 { return a - min(a, b) }
