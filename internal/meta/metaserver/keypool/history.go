package keypool

import "time"

// abandonDelay is the time without a grant after which a volume's uncommitted
// keys count as abandoned: pools use their keys within prefetchDuration.
const abandonDelay = 2 * prefetchDuration

// history is what a pool remembers of each writable volume between refreshes.
type history map[uint32]volumeHistory

type volumeHistory struct {
	committedCount, nextKey uint32
	grantTime               time.Time
	abandonedCount          uint32
}

// update sets the candidates' abandonedCount. It returns the next history, and the
// number of files that were committed since the previous call.
//
// Without that count, a volume whose keys were lost in a restart or never
// uploaded would get no more keys, and so would never fill and be replaced.
func (h history) update(now time.Time, candidates []candidate) (next history, commitCount int) {
	next = make(history, len(candidates))
	for index := range candidates {
		c := &candidates[index]
		volume, found := h[c.ID]
		if found {
			commitCount += max(0, int(c.CommittedCount)-int(volume.committedCount))
		}
		isGranted, delay := !found || c.NextKey != volume.nextKey, abandonDelay
		if isGranted {
			// The grant may be that of another pool, whose delay has ended a few refreshes sooner.
			delay -= 4 * maxRefreshInterval
		}
		if found && now.Sub(volume.grantTime) >= delay {
			volume.abandonedCount = c.countUncommitted(volume.nextKey)
		}
		// A server's restart voids the keys below the floor at once. Waiting for the delay would
		// demote all its volumes in use, and leave the whole load to the few that had no grant.
		volume.abandonedCount = max(volume.abandonedCount, c.countUncommitted(min(c.KeyFloor(), c.NextKey)))
		if isGranted {
			volume.grantTime = now
		}
		volume.committedCount, volume.nextKey, c.abandonedCount = c.CommittedCount, c.NextKey, volume.abandonedCount
		next[c.ID] = volume
	}
	return next, commitCount
}

// countUncommitted returns a lower bound on the number of uncommitted keys below endKey.
func (c *candidate) countUncommitted(endKey uint32) uint32 {
	return endKey - min(endKey, c.CommittedCount)
}
