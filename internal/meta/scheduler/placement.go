package scheduler

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// domainLevel is a kind of failure domain, from the widest to the narrowest.
type domainLevel int

const (
	rackLevel domainLevel = iota
	hostLevel
	serverLevel
	domainLevelCount
)

// GetFailureDomain returns the name of the level at which replicas on servers are separated.
func GetFailureDomain(servers []*metadata.Server, clusterVersion version.Cluster) string {
	_, level := findDomainLevel(servers, clusterVersion)
	return [domainLevelCount]string{"rack", "host", "server"}[level]
}

// NumberFailureDomains maps the id of each server that has a disk to a nonzero number for its domain, at the level of GetFailureDomain.
func NumberFailureDomains(servers []*metadata.Server, clusterVersion version.Cluster) map[uint32]int {
	disks, level := findDomainLevel(servers, clusterVersion)
	numbers := make(map[uint32]int, len(servers))
	for _, d := range disks {
		numbers[d.server.ID] = d.domains[level]
	}
	return numbers
}

func findDomainLevel(servers []*metadata.Server, clusterVersion version.Cluster) ([]*disk, domainLevel) {
	disks := listDisks(servers)
	numberDomains(disks)
	return disks, findWidestLevel(disks, clusterVersion, metadata.ReplicaCount, (*disk).isInService)
}

// numberDomains gives each disk a nonzero number per level. A server without a rack
// is in the domain of its host, and a server without a host is alone in its domain.
func numberDomains(disks []*disk) {
	type domainName struct {
		rack, host string
		server     uint32
	}
	numbers := make(map[domainName]int, len(disks))
	for _, d := range disks {
		names := [domainLevelCount]domainName{{rack: d.server.Rack}, {host: d.server.Host}, {server: d.server.ID}}
		for level := serverLevel; level >= rackLevel; level-- {
			if names[level] == (domainName{}) {
				names[level] = names[level+1]
			}
			if numbers[names[level]] == 0 {
				numbers[names[level]] = len(numbers) + 1
			}
			d.domains[level] = numbers[names[level]]
		}
	}
}

// findWidestLevel returns the widest level at which the included disks have domainCount domains.
// A server without a rack adds none: it would get a replica of every volume. The absent servers of a recovery have no host either.
func findWidestLevel(disks []*disk, clusterVersion version.Cluster, domainCount int, isIncluded func(*disk) bool) domainLevel {
	// Earlier releases count the host of such a server as a rack, and would move every volume that was placed otherwise.
	countsHostAsRack := clusterVersion < version.Cluster3 && slices.ContainsFunc(disks, func(d *disk) bool { return isIncluded(d) && d.server.Rack != "" })
	for level := range serverLevel {
		var domains []int
		for _, d := range disks {
			isNamed := level == rackLevel && d.server.Rack != "" || (level == hostLevel || countsHostAsRack) && d.server.Host != ""
			if isNamed && isIncluded(d) && !slices.Contains(domains, d.domains[level]) {
				if domains = append(domains, d.domains[level]); len(domains) == domainCount {
					return level
				}
			}
		}
	}
	return serverLevel
}

// chooseLevels counts unreachable servers, so a short outage never weakens
// placement. It excludes dead ones: three copies in two racks are safer than two.
func (p *Planner) chooseLevels() {
	clusterVersion := p.state.ClusterVersion()
	p.fullLevel = findWidestLevel(p.disks, clusterVersion, metadata.ReplicaCount, (*disk).isInService)
	isWorking := func(d *disk) bool { return !d.isEvacuated() }
	p.level, p.spreadLevel = findWidestLevel(p.disks, clusterVersion, metadata.ReplicaCount, isWorking), findWidestLevel(p.disks, clusterVersion, 2, isWorking)
}

// isConfined reports whether d would complete a replica set that lies in one domain, although another works.
func (p *Planner) isConfined(d *disk, peers []*disk) bool {
	return len(peers) >= metadata.ReplicaCount-1 &&
		!slices.ContainsFunc(peers, func(peer *disk) bool { return peer.domains[p.spreadLevel] != d.domains[p.spreadLevel] })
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
func (d *disk) sharesDomain(peers []*disk, level domainLevel) bool {
	return slices.ContainsFunc(peers, func(peer *disk) bool {
		return peer.domains[level] == d.domains[level] || peer.server.ID == d.server.ID
	})
}

// countSingleDomainLevels returns the number of levels at which d would complete
// a replica set that lies in one domain. With two racks, that makes every volume use both.
func countSingleDomainLevels(d *disk, peers []*disk) (levelCount int) {
	if len(peers) < metadata.ReplicaCount-1 {
		return 0
	}
	for level := range serverLevel {
		if !slices.ContainsFunc(peers, func(peer *disk) bool { return peer.domains[level] != d.domains[level] }) {
			levelCount++
		}
	}
	return levelCount
}

// chooseDisk returns the eligible candidate with the lowest load among those
// that separate a new replica best from those on peers, or nil.
func (p *Planner) chooseDisk(candidates, peers []*disk, isEligible func(*disk) bool, getLoad func(*disk) float64) *disk {
	var best *disk
	var bestLevelCount int
	var bestLoad float64
	for _, d := range candidates {
		if !d.isInService() || d.sharesDomain(peers, p.level) || !isEligible(d) {
			continue
		}
		levelCount, load := countSingleDomainLevels(d, peers), getLoad(d)
		if best == nil || levelCount < bestLevelCount || levelCount == bestLevelCount && load < bestLoad {
			best, bestLevelCount, bestLoad = d, levelCount, load
		}
	}
	return best
}
