package replicaset

import (
	"iter"
	"slices"
)

// Level is a kind of failure domain. The levels go from the widest to the narrowest, and are never stored.
type Level int

// Operators name the domains of each level before ServerLevel.
const (
	ZoneLevel Level = iota
	RackLevel
	HostLevel
	ServerLevel
	levelCount
)

func (l Level) String() string {
	return [levelCount]string{ZoneLevel: "zone", RackLevel: "rack", HostLevel: "host", ServerLevel: "server"}[l]
}

// DomainNames has the name of a server's domain at each level, or "".
type DomainNames [ServerLevel]string

// NewDomainNames qualifies rack with zone, since two zones may use one name.
func NewDomainNames(zone, rack, host string) DomainNames {
	if zone != "" && rack != "" {
		rack = zone + "/" + rack
	}
	return DomainNames{ZoneLevel: zone, RackLevel: rack, HostLevel: host}
}

// Domains are the failure domains of one server.
type Domains struct {
	// Numbers are nonzero. Two servers of a Topology share a domain if their numbers at its level are equal.
	Numbers [levelCount]int
	isNamed [ServerLevel]bool
}

// Topology numbers the failure domains of a cluster.
type Topology map[domainKey]int

type domainKey struct {
	level    Level
	name     string
	serverID uint32
}

// AddServer is idempotent. At a level without a name, the server is in the domain of the next narrower level.
func (t Topology) AddServer(serverID uint32, names DomainNames) (domains Domains) {
	key := domainKey{level: ServerLevel, serverID: serverID}
	for level := ServerLevel; level >= 0; level-- {
		if level < ServerLevel && names[level] != "" {
			key, domains.isNamed[level] = domainKey{level: level, name: names[level]}, true
		}
		if t[key] == 0 {
			t[key] = len(t) + 1
		}
		domains.Numbers[level] = t[key]
	}
	return domains
}

// FindWidestLevel returns the first level from widest on at which servers name domainCount domains, or else ServerLevel.
// A server without a name adds no domain: it would get a replica of every volume.
func FindWidestLevel(servers iter.Seq[Domains], widest Level, domainCount int) Level {
	for level := widest; level < ServerLevel; level++ {
		var numbers []int
		for domains := range servers {
			if domains.isNamed[level] && !slices.Contains(numbers, domains.Numbers[level]) {
				if numbers = append(numbers, domains.Numbers[level]); len(numbers) == domainCount {
					return level
				}
			}
		}
	}
	return ServerLevel
}

// ZoneCapacities has the bytes of each zone. The key of the servers without a zone is "".
type ZoneCapacities map[string]uint64

// IsMinor reports whether zone has under a quarter of the capacity of another one.
func (c ZoneCapacities) IsMinor(zone string) bool {
	for other, capacityBytes := range c {
		if other != "" && c[zone] < capacityBytes/4 {
			return true
		}
	}
	return false
}
