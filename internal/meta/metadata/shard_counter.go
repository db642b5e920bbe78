package metadata

// ShardCounter counts the shards of active stripes on a set of disks. It looks at the voters of a group once.
type ShardCounter struct {
	state     *State
	isCounted func(ShardMember) bool
	// voterCounts has the number of voters for which isCounted holds.
	voterCounts map[*Group]int
}

// NewShardCounter returns a counter for the members for which isCounted holds.
func (s *State) NewShardCounter(isCounted func(ShardMember) bool) ShardCounter {
	return ShardCounter{state: s, isCounted: isCounted, voterCounts: map[*Group]int{}}
}

// CountShards returns the number of shard indexes with a counted voter, or with a counted learner
// that has not reported a lack of the shard. It returns 0 for a volume without an active stripe.
func (c ShardCounter) CountShards(volume *Volume) int {
	if volume.Stripe == nil {
		return 0
	}
	group := volume.Stripe.Group
	shardCount, isKnown := c.voterCounts[group]
	if !isKnown {
		for _, voter := range group.ListVoters() {
			if c.isCounted(voter) {
				shardCount++
			}
		}
		c.voterCounts[group] = shardCount
	}
	for _, learner := range group.ListLearners() {
		if !c.isCounted(group.Members[learner.Index]) && c.isCounted(learner) && !c.state.GetMemberReport(group.ID, learner).MayLackShard(volume.ID) {
			shardCount++
		}
	}
	return shardCount
}
