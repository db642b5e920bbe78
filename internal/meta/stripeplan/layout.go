// Package stripeplan has the rules by which the shards of a stripe are spread over failure domains. It is pure.
package stripeplan

import (
	"maps"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/erasure/codec"
)

// Layout is what a topology permits. It is comparable.
type Layout struct {
	// Code is that of new stripes. It is zero if the cluster must keep replicas.
	Code codec.Code
	// DomainLevel is the widest level with two domains. Replicas survive the loss of one of those, so a stripe must too.
	DomainLevel replicaset.Level
	// HostLevel separates all shards of a stripe. It is replicaset.ServerLevel in a cluster on one host.
	HostLevel replicaset.Level
}

// Topology has the hosts of a cluster.
type Topology struct {
	Layout
	// hostCounts is by domain, or has one element if each domain is a host.
	hostCounts []int
}

// NewTopology returns the topology of servers, which may repeat.
func NewTopology(servers []replicaset.Domains) Topology {
	t := Topology{Layout: Layout{
		DomainLevel: replicaset.FindWidestLevel(slices.Values(servers), replicaset.ZoneLevel, 2),
		HostLevel:   replicaset.FindWidestLevel(slices.Values(servers), replicaset.HostLevel, 2),
	}}
	byDomain, isCounted := make(map[int]int), make(map[int]bool)
	for _, server := range servers {
		if host := t.getHost(server); !isCounted[host] {
			isCounted[host] = true
			byDomain[t.getDomain(server)]++
		}
	}
	t.hostCounts = slices.Collect(maps.Values(byDomain))
	t.Code, _ = codec.Choose(t.hostCounts)
	return t
}

// CanSpread reports whether the hosts permit a placement of code that Admits accepts.
func (t Topology) CanSpread(code codec.Code) bool {
	positionCount := 0
	for _, hostCount := range t.hostCounts {
		positionCount += min(hostCount, t.getDomainLimit(code))
	}
	return positionCount >= code.ShardCount()
}

// CountHosts returns the number of distinct hosts of servers.
func (l Layout) CountHosts(servers []replicaset.Domains) int {
	hosts := make(map[int]bool)
	for _, server := range servers {
		hosts[l.getHost(server)] = true
	}
	return len(hosts)
}

// HasCode reports whether the cluster can encode volumes.
func (l Layout) HasCode() bool { return l.Code != codec.Code{} }

// Admits reports whether a shard of code may lie on server beside shards on peers: on a host of
// its own, and so that the stripe survives the loss of its domain and of one more shard.
func (l Layout) Admits(code codec.Code, server replicaset.Domains, peers []replicaset.Domains) bool {
	return !l.SharesHost(server, peers) && l.CountInDomain(server, peers) < l.getDomainLimit(code)
}

// SharesHost reports whether server is on the host of one of peers.
func (l Layout) SharesHost(server replicaset.Domains, peers []replicaset.Domains) bool {
	return slices.ContainsFunc(peers, func(peer replicaset.Domains) bool { return l.getHost(peer) == l.getHost(server) })
}

// CountInDomain returns the number of peers in the domain of server.
func (l Layout) CountInDomain(server replicaset.Domains, peers []replicaset.Domains) (peerCount int) {
	for _, peer := range peers {
		if l.getDomain(peer) == l.getDomain(server) {
			peerCount++
		}
	}
	return peerCount
}

func (l Layout) hasDomains() bool { return l.DomainLevel < replicaset.HostLevel }

func (l Layout) getDomainLimit(code codec.Code) int {
	if l.hasDomains() {
		return code.MaxShardsPerDomain()
	}
	return code.ShardCount()
}

func (l Layout) getHost(server replicaset.Domains) int { return server.Numbers[l.HostLevel] }

func (l Layout) getDomain(server replicaset.Domains) int {
	if l.hasDomains() {
		return server.Numbers[l.DomainLevel]
	}
	return 0
}
