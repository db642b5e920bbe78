package codec

// codes are in the order of preference: by the space that they take, and then by their parity shards.
var codes = []Code{{10, 4}, {6, 3}, {4, 2}, {9, 6}, {5, 4}}

// MaxShardsPerDomain returns how many shards one of several failure domains may have,
// so that the code survives the loss of that domain and of one more shard.
func (c Code) MaxShardsPerDomain() int { return c.ParityCount - 1 }

// Choose returns the cheapest code for a cluster whose widest failure domains, zones or else racks, have hostCounts hosts each.
// Every shard gets a host of its own, also after any one host is lost. isFound is false if the cluster must keep replicas.
func Choose(hostCounts []int) (code Code, isFound bool) {
	for _, code := range codes {
		if countPositionsAfterHostLoss(code, hostCounts) >= code.ShardCount() {
			return code, true
		}
	}
	return Code{}, false
}

// countPositionsAfterHostLoss returns how many shards of code the domains can hold after the worst loss of one host.
func countPositionsAfterHostLoss(code Code, hostCounts []int) int {
	if len(hostCounts) == 1 {
		return hostCounts[0] - 1
	}
	positionCount, lostCount := 0, 0
	for _, hostCount := range hostCounts {
		positionCount += min(hostCount, code.MaxShardsPerDomain())
		if hostCount <= code.MaxShardsPerDomain() {
			lostCount = 1
		}
	}
	return positionCount - lostCount
}
