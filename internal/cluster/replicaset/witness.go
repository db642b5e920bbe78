package replicaset

import (
	"cmp"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"
)

const (
	// maxWitnessCount keeps the absence of two arbitrary servers of a large cluster from blocking the name index's restart.
	maxWitnessCount = 9
	// WitnessDomainCount is the number of failure domains to which a write sends its position.
	WitnessDomainCount = 3
)

// WitnessCandidate is a volume server.
type WitnessCandidate struct {
	Address string
	Domains Domains
}

// Witnesses maps the addresses of the volume servers that witness the name index to their failure domains.
// A write needs two domains, and a restart all witnesses outside of one. So they share a witness, and both outlast any one domain.
type Witnesses map[string]uint32

// SelectWitnesses spreads the witnesses over zones, racks and hosts. The order of candidates has no effect, since a rebuild changes it.
func SelectWitnesses(candidates []WitnessCandidate) Witnesses {
	candidates = slices.SortedFunc(slices.Values(candidates), func(a, b WitnessCandidate) int {
		return cmp.Compare(xxh3.HashString(a.Address), xxh3.HashString(b.Address)) // Adjacent addresses often fail together.
	})
	var (
		addresses []string
		selected  []Domains
		useCounts [levelCount]map[int]int
	)
	for level := range useCounts {
		useCounts[level] = map[int]int{}
	}
	for len(candidates) > 0 && len(selected) < maxWitnessCount {
		next := slices.MinFunc(candidates, func(a, b WitnessCandidate) (order int) {
			for level, counts := range useCounts {
				order = cmp.Or(order, cmp.Compare(counts[a.Domains.Numbers[level]], counts[b.Domains.Numbers[level]]))
			}
			return order
		})
		for level, counts := range useCounts {
			counts[next.Domains.Numbers[level]]++
		}
		addresses, selected = append(addresses, next.Address), append(selected, next.Domains)
		candidates = slices.DeleteFunc(candidates, func(candidate WitnessCandidate) bool { return candidate.Address == next.Address })
	}
	level := FindWidestLevel(slices.Values(selected), ZoneLevel, WitnessDomainCount)
	for level < ServerLevel && !outlastsWiderDomains(selected, level) {
		level = FindWidestLevel(slices.Values(selected), level+1, WitnessDomainCount)
	}
	witnesses := Witnesses{}
	for index, address := range addresses {
		witnesses[address] = uint32(selected[index].Numbers[level])
	}
	return witnesses
}

// outlastsWiderDomains reports whether the loss of a wider domain leaves either two domains at level or no server.
func outlastsWiderDomains(servers []Domains, level Level) bool {
	for wider := range level {
		for _, lost := range servers {
			remaining := map[int]bool{}
			for _, server := range servers {
				if server.Numbers[wider] != lost.Numbers[wider] {
					remaining[server.Numbers[level]] = true
				}
			}
			if len(remaining) == 1 {
				return false
			}
		}
	}
	return true
}

// ListAddresses returns the sorted addresses.
func (w Witnesses) ListAddresses() []string { return slices.Sorted(maps.Keys(w)) }

func (w Witnesses) countDomains(addresses []string) int {
	domains := map[uint32]bool{}
	for _, address := range addresses {
		if domain, isWitness := w[address]; isWitness {
			domains[domain] = true
		}
	}
	return len(domains)
}

// GetQuorum returns the number of domains that a write needs. It is below 2 with fewer than three witnesses, so that one may fail.
func (w Witnesses) GetQuorum() int {
	return max(0, min(w.countDomains(w.ListAddresses()), WitnessDomainCount)-1)
}

// HasQuorum reports whether a position that the servers at addresses have synced may be acknowledged.
func (w Witnesses) HasQuorum(addresses []string) bool {
	return w.countDomains(addresses) >= w.GetQuorum()
}

// MayHideWrite reports whether the servers at silentAddresses can be the only witnesses of an acknowledged position.
func (w Witnesses) MayHideWrite(silentAddresses []string) bool {
	return w.GetQuorum() > 0 && w.HasQuorum(silentAddresses)
}
