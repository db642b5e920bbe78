package importer

import (
	"maps"
	"slices"
)

// observation is what one replica has under a key. The stamp of an unlisted key has only a revision.
type observation struct {
	stamp
	Cookie uint32 `json:",omitempty"`
	IsLive bool   `json:",omitempty"`
}

// result is what a client would read under a key. The zero value means that there is no file.
type result struct {
	vote
	isLive bool
}

func (o observation) getResult() result {
	if !o.IsLive {
		return result{}
	}
	return result{o.getVote(), true}
}

// differenceState is stored in the history.
type differenceState uint8

const (
	// undecided is the state of a new observation.
	undecided differenceState = iota
	// outdated has no observation: the map has changed since the replica's last pass, and the next one reads the key.
	outdated
	// chosen and overruled are decisions of the operator. The next pass over a chosen replica imports its file.
	chosen
	overruled
)

// difference is an observation with another result than the map's.
type difference struct {
	observation
	State differenceState `json:",omitempty"`
	// hasDamagedEntry is set in a comparison, from history.DamagedKeys.
	hasDamagedEntry bool
}

// census says which replicas speak for a volume.
type census struct {
	// settledNames are the replicas whose last pass describes their present state. Those without a difference agree with the map.
	settledNames []string
	// copyCount is how many replicas the volume should have, and replicaCount how many it may have.
	copyCount, replicaCount int
	// forcedCount, unless 0, is how many settled replicas suffice because the operator gives up the others.
	forcedCount int
}

// comparison has all that is known about one key. Its methods are pure, and independent of the order of the passes.
type comparison struct {
	census
	held        observation
	differences map[string]difference // By replica. None is outdated.
}

// isHeldSupported reports whether a settled replica agrees with the map.
func (c comparison) isHeldSupported() bool {
	return slices.ContainsFunc(c.settledNames, func(name string) bool {
		_, differs := c.differences[name]
		return !differs
	})
}

// isUnanimous reports whether all replicas have expected, as the result of a request after the held one.
// They may instead all have lost the held request, as after the replacement of the only replica that had it.
func (c comparison) isUnanimous(expected result) bool {
	hasLaterRequest := false
	for _, d := range c.differences {
		mayFollow := d.mayFollow(c.held.stamp)
		// SeaweedFS writes no tombstone for a file that it lacks, so one replica suffices to show a delete.
		if d.getResult() != expected || expected.isLive && !mayFollow {
			return false
		}
		hasLaterRequest = hasLaterRequest || mayFollow && d.State != overruled
	}
	hasAllReplicas := len(c.differences) >= c.replicaCount || c.forcedCount > 0 && len(c.settledNames) >= c.forcedCount
	return hasLaterRequest && hasAllReplicas && !c.isHeldSupported()
}

// listOpponents returns, in sorted order, the replicas that may have the result of the last acknowledged request, which the map would then lack.
func (c comparison) listOpponents() []string {
	isHeldLost := !c.isHeldSupported() && len(c.differences) >= min(max(c.copyCount, quorum), c.replicaCount)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.differences)), func(name string) bool {
		d := c.differences[name]
		switch {
		case d.State != undecided:
			return d.State == overruled
		case isHeldLost && (!d.isListed() || d.mayFollow(c.held.stamp)):
			return false // The held counts may include the failed requests of a replaced replica.
		case d.isListed() && !d.hasDamagedEntry:
			return false // Higher counts may be those of failed requests, in a replica that has lost the request of d.
		}
		for _, other := range c.differences {
			if d.precedes(other.stamp) {
				return true
			}
		}
		return d.precedes(c.held.stamp)
	})
}

// resolve returns the result that the operator's flags select, if they leave only one.
// isListed, unless nil, reports whether the application has the id with a cookie. preferredNames is in descending order of preference.
func (c comparison) resolve(isListed func(cookie uint32) bool, preferredNames []string) (selected result, isResolved bool) {
	candidates := []result{c.held.getResult()}
	for _, name := range c.listOpponents() {
		if candidate := c.differences[name].getResult(); !slices.Contains(candidates, candidate) {
			candidates = append(candidates, candidate)
		}
	}
	mayBeDeleted := slices.Contains(candidates, result{})
	if isListed != nil {
		listed := slices.DeleteFunc(slices.Clone(candidates), func(r result) bool { return !r.isLive || !isListed(r.Cookie) })
		switch {
		case len(listed) == 1:
			return listed[0], true
		case len(listed) > 1:
			candidates, mayBeDeleted = listed, false
		case mayBeDeleted:
			return result{}, true
		}
	}
	for _, name := range preferredNames {
		preferred := c.held
		if d, differs := c.differences[name]; differs {
			preferred = d.observation
		}
		if !mayBeDeleted && slices.Contains(candidates, preferred.getResult()) {
			return preferred.getResult(), true
		}
	}
	return result{}, false
}
