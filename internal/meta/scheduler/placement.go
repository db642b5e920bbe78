package scheduler

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// NumberFailureDomains returns the level at which replicas on servers are separated.
// numbers maps the id of each server that has a disk to a nonzero number for its domain at that level.
func NumberFailureDomains(state *metadata.State, servers []*metadata.Server) (level replicaset.Level, numbers map[uint32]int) {
	disks := listDisks(state, servers)
	level, numbers = findWidestLevel(disks, replicaset.VoterCount, (*disk).isInService), make(map[uint32]int, len(servers))
	for _, d := range disks {
		numbers[d.server.ID] = d.domains.Numbers[level]
	}
	return level, numbers
}

// GetFailureDomain returns the name of the level of NumberFailureDomains.
func GetFailureDomain(state *metadata.State, servers []*metadata.Server) string {
	level, _ := NumberFailureDomains(state, servers)
	return level.String()
}

// isConfined reports whether d would complete a replica set that lies in one domain, although another works.
func (p *Planner) isConfined(d *disk, peers []*disk) bool {
	return len(peers) >= replicaset.VoterCount-1 &&
		!slices.ContainsFunc(peers, func(peer *disk) bool { return peer.domains.Numbers[p.spreadLevel] != d.domains.Numbers[p.spreadLevel] })
}

// mustSpread reports whether peers lie in one domain, and a disk that hasRoom lies in another. The last
// replica then waits for that disk, even if it is unreachable or busy now, but not beyond a silence of the grace period:
// no server is Dead while most are unreachable.
func (p *Planner) mustSpread(peers []*disk, hasRoom func(*disk) bool) bool {
	return len(peers) > 0 && p.isConfined(peers[0], peers) &&
		slices.ContainsFunc(p.disks, func(d *disk) bool {
			return !d.isEvacuated() && !d.needsReplacement && d.Silence < p.config.RepairGracePeriod && !p.isConfined(d, peers) && hasRoom(d)
		})
}

// sharesDomain reports whether d is in the same domain of level as one of peers.
func (d *disk) sharesDomain(peers []*disk, level replicaset.Level) bool {
	return slices.ContainsFunc(peers, func(peer *disk) bool {
		return peer.domains.Numbers[level] == d.domains.Numbers[level] || peer.server.ID == d.server.ID
	})
}

// countSingleDomainLevels returns the number of levels at which d would complete
// a replica set that lies in one domain. With two racks, that makes every volume use both.
func countSingleDomainLevels(d *disk, peers []*disk) (levelCount int) {
	if len(peers) < replicaset.VoterCount-1 {
		return 0
	}
	for level := range replicaset.ServerLevel {
		if !slices.ContainsFunc(peers, func(peer *disk) bool { return peer.domains.Numbers[level] != d.domains.Numbers[level] }) {
			levelCount++
		}
	}
	return levelCount
}

// chooseVolumeDisk is chooseDisk for a new volume.
func (p *Planner) chooseVolumeDisk(peers []*disk, isEligible func(*disk) bool, getLoad func(*disk) float64) *disk {
	return p.chooseDisk(p.disks, peers, isEligible, getLoad, p.newCreationPenalty(peers, isEligible))
}

// chooseDisk returns the eligible candidate with the lowest load among those
// that separate a new replica best from those on peers, or nil. getPenalty adds to the load, and is evaluated only if it can matter.
func (p *Planner) chooseDisk(candidates, peers []*disk, isEligible func(*disk) bool, getLoad, getPenalty func(*disk) float64) *disk {
	var best *disk
	var bestLevelCount int
	var bestLoad float64
	for _, d := range candidates {
		load := getLoad(d)
		if best != nil && bestLevelCount == 0 && load >= bestLoad || !d.isInService() || d.sharesDomain(peers, p.level) || !isEligible(d) {
			continue
		}
		levelCount := countSingleDomainLevels(d, peers)
		isBetter := func() bool {
			return best == nil || levelCount < bestLevelCount || levelCount == bestLevelCount && load < bestLoad
		}
		if isBetter() {
			if load += getPenalty(d); isBetter() {
				best, bestLevelCount, bestLoad = d, levelCount, load
			}
		}
	}
	return best
}
