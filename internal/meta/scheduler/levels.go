package scheduler

import (
	"maps"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/erasure/codec"
	"github.com/mosaic-lens/smalti/internal/meta/stripeplan"
)

// levels are the failure domains that placement uses in one round.
type levels struct {
	// level separates replicas now. It is narrower than fullLevel while too many domains are dead or full.
	level, fullLevel replicaset.Level
	// spreadLevel is the widest level with two working domains. A volume uses both.
	spreadLevel replicaset.Level
}

// findWidestLevel returns the widest level at which the included disks have domainCount domains.
func findWidestLevel(disks []*disk, domainCount int, isIncluded func(*disk) bool) replicaset.Level {
	return findLevelFrom(replicaset.ZoneLevel, disks, domainCount, isIncluded)
}

// findLevelFrom is findWidestLevel without the levels that are wider than widest.
func findLevelFrom(widest replicaset.Level, disks []*disk, domainCount int, isIncluded func(*disk) bool) replicaset.Level {
	return replicaset.FindWidestLevel(func(yield func(replicaset.Domains) bool) {
		for _, d := range disks {
			if isIncluded(d) && !yield(d.domains) {
				return
			}
		}
	}, widest, domainCount)
}

// chooseLevels counts unreachable servers, so a short outage never weakens placement. It excludes dead
// ones, since three copies in two racks are safer than two, and a full domain while two others have space.
func (p *Planner) chooseLevels() {
	p.fullLevel = findWidestLevel(p.disks, replicaset.VoterCount, (*disk).isInService)
	isWorking := func(d *disk) bool { return !d.isEvacuated() }
	p.level, p.spreadLevel = findLevelFrom(p.fullLevel, p.disks, replicaset.VoterCount, isWorking), findWidestLevel(p.disks, 2, isWorking)
	if p.level < replicaset.ServerLevel && p.hasBottleneck(isWorking) {
		p.level = findLevelFrom(p.level+1, p.disks, replicaset.VoterCount, isWorking)
	}
	if p.level == replicaset.RackLevel && p.spreadLevel == replicaset.ZoneLevel && p.isOnlySingleRackZoneReachable(isWorking) {
		p.level = findLevelFrom(p.level+1, p.disks, 2, func(d *disk) bool { return isWorking(d) && d.isAvailable() })
	}
	hasSpace := func(d *disk) bool { return isWorking(d) && d.getBytesAvailableForMove() > d.getMinVolumeBytes() }
	if findLevelFrom(p.level, p.disks, 2, hasSpace) == p.level {
		p.level = findLevelFrom(p.level, p.disks, replicaset.VoterCount, hasSpace)
	}
}

// isOnlySingleRackZoneReachable reports whether the available disks are in one zone, whose working disks are in one rack.
// Uploads must outlast the loss of the other zone, and need two reachable replicas, which then have to share that rack.
func (p *Planner) isOnlySingleRackZoneReachable(isWorking func(*disk) bool) bool {
	first := slices.IndexFunc(p.disks, func(d *disk) bool { return isWorking(d) && d.isAvailable() })
	if first < 0 {
		return false
	}
	reachable := p.disks[first].domains.Numbers
	return !slices.ContainsFunc(p.disks, func(d *disk) bool {
		isInZone := d.domains.Numbers[replicaset.ZoneLevel] == reachable[replicaset.ZoneLevel]
		return isWorking(d) && (isInZone || d.isAvailable()) && d.domains.Numbers[replicaset.RackLevel] != reachable[replicaset.RackLevel]
	})
}

// hasBottleneck reports whether the absence of the other disks leaves a domain of p.level that is far
// too small for its share of the replicas, such as a new rack with one server beside two complete ones.
func (p *Planner) hasBottleneck(isPresent func(*disk) bool) bool {
	return slices.ContainsFunc(p.disks, func(d *disk) bool { return d.isInService() && !isPresent(d) }) &&
		p.getUsableFraction(isPresent) < p.getUsableFraction((*disk).isInService)/3
}

// getUsableFraction returns the part of the included capacity that volumes in three domains of p.level can fill.
func (p *Planner) getUsableFraction(isIncluded func(*disk) bool) float64 {
	byDomain, totalBytes := make(map[int]float64), 0.0
	for _, d := range p.disks {
		if d.isInService() && isIncluded(d) {
			byDomain[d.domains.Numbers[p.level]] += float64(d.CapacityBytes)
			totalBytes += float64(d.CapacityBytes)
		}
	}
	if len(byDomain) < replicaset.VoterCount {
		return 0
	}
	// Each volume has 3-n replicas outside the n largest domains.
	capacities, volumeBytes, remainingBytes := slices.Sorted(maps.Values(byDomain)), totalBytes, totalBytes
	for n := range replicaset.VoterCount {
		volumeBytes = min(volumeBytes, remainingBytes/float64(replicaset.VoterCount-n))
		remainingBytes -= capacities[len(capacities)-1-n]
	}
	return replicaset.VoterCount * volumeBytes / max(totalBytes, 1)
}

// Conditions has the inputs of PlanVolume that concern all volumes. When they change, every volume needs planning.
type Conditions struct {
	levels
	hasDeferredRepair bool
	layout            stripeplan.Layout
	// workingHostCount is 0 in a cluster that has more hosts than any stripe needs, or has no stripe.
	workingHostCount int
}

// GetConditions returns those of this round.
func (p *Planner) GetConditions() Conditions {
	conditions := Conditions{levels: p.levels, hasDeferredRepair: slices.ContainsFunc(p.disks, (*disk).isRepairDeferred), layout: p.stripes.Layout}
	if len(p.stripes.groups) > 0 && p.countWorkingHosts() < codec.MaxShardCount {
		conditions.workingHostCount = p.countWorkingHosts()
	}
	return conditions
}
