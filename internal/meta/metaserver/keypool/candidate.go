package keypool

import (
	"cmp"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// rank orders keys by preference. An assign gets a key of the lowest rank that is held.
type rank int

const (
	// All replicas are available, and the key's file is expected to fit.
	rankHealthy rank = iota
	// All replicas are available, but the volume may be full when the file arrives.
	rankOvercommitted
	// The volume has reached its size limit, and is about to be drained.
	rankFull
	// One replica is unreachable, out of space or on a slow disk; see also promoteDegradedCandidates.
	rankDegraded
	// Fewer than two replicas are known to be reachable. That is also how all
	// volumes look after a restart or a partition, so their keys are a last resort.
	rankUnreachable
)

// minFreeBytes, or half of the volume's size limit if less, is the free space below
// which a disk counts as full. The scheduler then drains the volume.
const minFreeBytes = 4 << 20

// candidate is a writable volume at one refresh.
type candidate struct {
	metadata.VolumeStatus
	// rank applies to the keys below keyLimit, which are expected to fill the volume.
	rank     rank
	keyLimit uint32
	// spaceRank is what rank would be if all replicas were available.
	spaceRank rank
	// abandonedCount is the number of granted keys that are not expected to bring a file.
	abandonedCount uint32
	// available has a bit for each replica that is reachable, on a healthy disk with space.
	available uint8
}

// listCandidates returns the volumes that can take uploads, best first, and the
// number of files that were committed since the previous call.
func (p *Pool) listCandidates() (usable []candidate, commitCount int) {
	state := p.config.State
	volumes := state.ListWritableVolumes(p.class)
	candidates := make([]candidate, 0, len(volumes))
	var sizeBytes, freeBytes, fileCount uint64
	for _, volume := range volumes {
		if !slices.ContainsFunc(volume.Replicas, p.isInRack) {
			continue
		}
		if status, found := state.GetVolumeStatus(volume.ID); found && status.State == metadata.Writable {
			candidates = append(candidates, candidate{VolumeStatus: status})
			sizeBytes += status.SizeBytes()
			freeBytes += status.SizeLimitBytes - min(status.SizeLimitBytes, status.SizeBytes())
			fileCount += uint64(countReportedFiles(&status))
		}
	}
	p.demand.recordFiles(sizeBytes, fileCount)
	p.demand.freeBytes = freeBytes
	p.history, commitCount = p.history.update(time.Now(), candidates)
	usable = candidates[:0]
	for _, candidate := range candidates {
		if p.rankCandidate(&candidate) {
			usable = append(usable, candidate)
		}
	}
	promoteDegradedCandidates(usable)
	p.demoteExhaustedCandidates(usable)
	slices.SortStableFunc(usable, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
	return usable, commitCount
}

func (p *Pool) isInRack(replica metadata.ReplicaPlacement) bool {
	return p.rack == "" || p.config.State.Server(replica.Server).Rack == p.rack
}

// demoteExhaustedCandidates keeps a volume for which this pool has and can get no
// fitting key from taking the position of an active one.
func (p *Pool) demoteExhaustedCandidates(candidates []candidate) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := range candidates {
		c := &candidates[index]
		if c.rank == rankHealthy && c.NextKey >= c.keyLimit && p.holdings[c.ID].countKeys(c.keyLimit, 1) == 0 {
			c.rank = rankOvercommitted
		}
	}
}

func countReportedFiles(status *metadata.VolumeStatus) (fileCount uint32) {
	for index := range status.Statuses {
		fileCount = max(fileCount, status.Statuses[index].FileCount)
	}
	return fileCount
}

// rankCandidate fills in c. It returns false if two replicas could not store a
// file even if they were reachable.
func (p *Pool) rankCandidate(c *candidate) bool {
	// Commits are applied within milliseconds, while sizes wait for a heartbeat.
	unreportedCount := c.LiveCount - min(c.LiveCount, countReportedFiles(&c.VolumeStatus))
	freeBytes := max(0, float64(c.SizeLimitBytes)-float64(c.SizeBytes())-float64(unreportedCount)*p.demand.fileSize)

	intactCount, availableCount := 0, 0
	for index, replica := range c.Replicas {
		if !p.hasSpace(replica, min(minFreeBytes, c.SizeLimitBytes/2)) || p.config.State.Server(replica.Server).IsShadowed(c.Volume, replica.ID) {
			continue
		}
		intactCount++
		if p.config.IsReachable(replica.Server) && p.config.State.GetDiskHealth(replica.Server, replica.Disk) == metadata.DiskHealthy {
			availableCount++
			c.available |= 1 << index
		}
	}
	if freeBytes == 0 {
		c.spaceRank = rankFull
	}
	switch {
	case !replicaset.HasUploadQuorum(availableCount):
		c.rank = rankUnreachable
	case availableCount < replicaset.VoterCount:
		c.rank = rankDegraded
	default:
		c.rank = c.spaceRank
	}
	// Granted keys without a commit are expected to bring a file, but no more of
	// them than all pools hold. The rest were abandoned.
	outstandingLimit := 2 * p.config.NodeCount * p.demand.getTargetCount()
	settledCount := max(int(c.CommittedCount+c.abandonedCount), int(c.NextKey)-outstandingLimit)
	c.keyLimit = uint32(min(fileid.KeyLimit, float64(settledCount)+freeBytes/p.demand.fileSize+1))
	return replicaset.HasUploadQuorum(intactCount)
}

func (p *Pool) hasSpace(replica metadata.ReplicaPlacement, sizeBytes uint64) bool {
	if !p.config.State.Server(replica.Server).HasDisk(replica.Disk) {
		return false
	}
	if p.class.Collection == protocol.IndexCollection {
		return true // Its uploads may use a part of the headroom.
	}
	return !slices.ContainsFunc(p.config.State.LastHeartbeat(replica.Server).GetDisks(), func(disk *protocol.DiskStatus) bool {
		return disk.Disk == replica.Disk && disk.FreeBytes < sizeBytes
	})
}

// updateTarget returns the target of c, which is previous if nothing changed.
func (p *Pool) updateTarget(previous *Target, c *candidate) *Target {
	if previous != nil && previous.epoch == c.Epoch && previous.available == c.available {
		return previous
	}
	var coordinators, others []*protocol.Location
	var unavailableServers []*metadata.Server
	var hosts []string
	for index := range c.Replicas {
		server := p.config.State.Server(c.Replicas[index].Server)
		switch location := server.Location; {
		case c.available&(1<<index) == 0:
			unavailableServers = append(unavailableServers, server)
		case p.isInRack(c.Replicas[index]):
			coordinators, hosts = append(coordinators, location), append(hosts, server.Host)
		default:
			others = append(others, location)
		}
	}
	unavailable := p.config.State.ListLocationsByRecency(unavailableServers)
	target := &Target{Volume: c.ID, Signer: fileid.NewSigner(c.ID, c.Secret[:]), epoch: c.Epoch, available: c.available, replicas: c.Replicas}
	target.spansHosts = len(slices.Compact(hosts)) > 1
	for first := range max(1, len(coordinators)) {
		locations := slices.Concat(coordinators[first:], coordinators[:first], others, unavailable)
		target.routes = append(target.routes, Route{locations, p.config.EncodeLocations(locations)})
	}
	return target
}
