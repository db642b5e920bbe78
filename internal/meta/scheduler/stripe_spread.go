package scheduler

import (
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/erasure/codec"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/stripeplan"
)

// Spread says how the members of a group lie in the current failure domains.
type Spread struct {
	// IsMisplaced is set if a domain or a host has more members than a new group could have there.
	IsMisplaced bool
	// IsConcentrated is set if the loss of one domain or host would leave too few shards to decode.
	IsConcentrated bool
}

// AssessGroups returns the Spread of each group, by its id. A member on a missing disk is in no domain.
func AssessGroups(state *metadata.State, servers []*metadata.Server) map[uint32]Spread {
	groups := state.ListGroups()
	if len(groups) == 0 {
		return nil
	}
	disks := listDisks(state, servers)
	layout, disksByID := newTopology(disks).Layout, make(map[uint64]*disk, len(disks))
	for _, d := range disks {
		disksByID[d.ID] = d
	}
	spreads := make(map[uint32]Spread, len(groups))
	for _, group := range groups {
		var members []*disk
		for _, member := range group.ListVoters() {
			if d := disksByID[member.Disk]; d != nil {
				members = append(members, d)
			}
		}
		spreads[group.ID] = assessSpread(layout, group.Code, members)
	}
	return spreads
}

func assessSpread(layout stripeplan.Layout, code codec.Code, members []*disk) (spread Spread) {
	var peers []replicaset.Domains
	shardCounts := map[int]int{} // By domain.
	for _, d := range members {
		if !d.Missing {
			domain := d.domains.Numbers[layout.DomainLevel]
			shardCounts[domain]++
			spread.IsMisplaced = spread.IsMisplaced || !layout.Admits(code, d.domains, peers)
			spread.IsConcentrated = spread.IsConcentrated || shardCounts[domain] > code.ParityCount
			peers = append(peers, d.domains)
		}
	}
	return spread
}
