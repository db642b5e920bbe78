package scheduler

import (
	"cmp"
	"math"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
)

// The probability that simultaneous failures erase some volume is proportional to the number of copysets in use. So
// placement prefers those that already have volumes. It is never a condition for an upload or a repair (journal/copysets.md).
const (
	// copysetsPerServer is the budget of a server of mean capacity. It sets the number of sources for a repair.
	copysetsPerServer = 8
	minCopysetBudget  = 2
	// newCopysetPenalty is added to the load of a disk, in which each writable volume counts as 1.
	newCopysetPenalty = 3
)

// serverView is the planner's view of a server, which its disks share.
type serverView struct {
	disks         []*disk
	capacityBytes uint64
	// copysetBudget is the number of the server's copysets that get new volumes.
	copysetBudget int
	// primaryCopysets is the cache of listPrimaryCopysets.
	primaryCopysets []copysetEntry
}

func (s *serverView) getSettledUtilization() float64 {
	var settledBytes uint64
	for _, d := range s.disks {
		settledBytes += d.getSettledBytes()
	}
	return float64(settledBytes) / float64(max(s.capacityBytes, 1))
}

// copysetView has the copysets in use, including those that the round has planned.
type copysetView struct {
	stored *CopysetIndex
	// planned has only copysets that are not in stored.
	planned CopysetIndex
	// servers has the disks that are in service.
	servers map[uint32]*serverView
}

func newCopysetView(stored *CopysetIndex, disks []*disk) *copysetView {
	view := &copysetView{stored: stored, servers: make(map[uint32]*serverView)}
	var capacityBytes float64
	for _, d := range disks {
		if d.isInService() {
			server := view.getServer(d.server.ID)
			server.disks, server.capacityBytes = append(server.disks, d), server.capacityBytes+d.CapacityBytes
			capacityBytes += float64(d.CapacityBytes)
		}
	}
	for _, server := range view.servers {
		weight := float64(server.capacityBytes) * float64(len(view.servers)) / max(capacityBytes, 1)
		server.copysetBudget = max(minCopysetBudget, int(math.Round(copysetsPerServer*weight)))
	}
	return view
}

func (c *copysetView) getServer(id uint32) *serverView {
	server := c.servers[id]
	if server == nil {
		server = new(serverView)
		c.servers[id] = server
	}
	return server
}

func (c *copysetView) countCopysets(d *disk) int {
	return c.stored.countCopysets(d.server.ID) + c.planned.countCopysets(d.server.ID)
}

func (c *copysetView) isBelowBudget(d *disk) bool {
	return c.countCopysets(d) < c.getServer(d.server.ID).copysetBudget
}

// listPrimaryCopysets returns the copysets of d's server that have the most volumes, up to its budget.
func (c *copysetView) listPrimaryCopysets(d *disk) []copysetEntry {
	server := c.getServer(d.server.ID)
	if server.primaryCopysets == nil {
		entries := c.planned.appendCopysets(c.stored.appendCopysets(nil, d.server.ID), d.server.ID)
		slices.SortStableFunc(entries, func(a, b copysetEntry) int { return cmp.Compare(b.volumeCount, a.volumeCount) })
		server.primaryCopysets = entries[:min(len(entries), server.copysetBudget)]
	}
	return server.primaryCopysets
}

// completions are the copysets that include the servers of two disks.
type completions []copysetEntry

// listCompletions returns nil unless peers are all but one disk of a replica set.
func (c *copysetView) listCompletions(peers []*disk) completions {
	if len(peers) != replicaset.VoterCount-1 {
		return nil
	}
	first, second := peers[0].server.ID, peers[1].server.ID
	return c.planned.appendCompletions(c.stored.appendCompletions(nil, first, second), first, second)
}

// countVolumes returns the number of volumes in the copyset that d completes.
func (c completions) countVolumes(d *disk) int {
	for _, entry := range c {
		if entry.third == d.server.ID {
			return int(entry.volumeCount)
		}
	}
	return 0
}

// recordPlacement adds the copyset of a replica on d beside peers.
func (c *copysetView) recordPlacement(d *disk, peers []*disk) {
	if len(peers) == replicaset.VoterCount-1 && c.listCompletions(peers).countVolumes(d) == 0 {
		servers := copyset{peers[0].server.ID, peers[1].server.ID, d.server.ID}
		c.planned.addVolumes(servers, 1)
		for _, id := range servers {
			c.getServer(id).primaryCopysets = nil
		}
	}
}

// newCreationPenalty returns the penalty function for the next disk of a new volume beside peers. The server of the
// first disk decides: below its budget it forms a copyset with others that are, and otherwise it uses a primary one.
func (p *Planner) newCreationPenalty(peers []*disk, isEligible func(*disk) bool) func(*disk) float64 {
	view := p.copysets
	findDisk := func(server uint32, others ...*disk) *disk {
		disks := view.getServer(server).disks
		if index := slices.IndexFunc(disks, isEligible); index >= 0 && !disks[index].sharesDomain(others, p.level) {
			return disks[index]
		}
		return nil
	}
	switch {
	case len(peers) == 0:
		return penalizeUnless(func(d *disk) bool {
			return view.isBelowBudget(d) || slices.ContainsFunc(view.listPrimaryCopysets(d), func(entry copysetEntry) bool {
				second := findDisk(entry.second, d)
				return second != nil && findDisk(entry.third, d, second) != nil
			})
		})
	case view.isBelowBudget(peers[0]):
		return penalizeUnless(view.isBelowBudget)
	case len(peers) == 1:
		// Two servers of a copyset are better than none: one move returns the volume to it.
		discounts := make(map[uint32]float64)
		for _, entry := range view.listPrimaryCopysets(peers[0]) {
			for _, pair := range [...][2]uint32{{entry.second, entry.third}, {entry.third, entry.second}} {
				discounts[pair[0]] = max(discounts[pair[0]], newCopysetPenalty/2.0)
				if second := findDisk(pair[0], peers[0]); second != nil && findDisk(pair[1], peers[0], second) != nil {
					discounts[pair[0]] = newCopysetPenalty
				}
			}
		}
		return func(d *disk) float64 { return newCopysetPenalty - discounts[d.server.ID] }
	}
	known := view.listCompletions(peers)
	return func(d *disk) float64 { return newCopysetPenalty * float64(1-min(known.countVolumes(d), 1)) }
}

// penalizeUnless returns a penalty function that outweighs most differences in utilization, but not a writable volume.
// isPreferred is evaluated once for each server.
func penalizeUnless(isPreferred func(*disk) bool) func(*disk) float64 {
	const penalty = 0.75
	penalties := make(map[uint32]float64)
	return func(d *disk) float64 {
		result, found := penalties[d.server.ID]
		if !found {
			if !isPreferred(d) {
				result = penalty
			}
			penalties[d.server.ID] = result
		}
		return result
	}
}
