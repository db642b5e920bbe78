package maintenance

import "slices"

// scheduleMissedFiles fetches the files that were saved without the replica. That needs no comparison, and has
// its own slots, so a file regains its third copy within a second, also while the disk receives whole volumes.
func (s *Service) scheduleMissedFiles(t *task) {
	if t.isFetchingMissed {
		return
	}
	keys := t.replica.TakeMissedKeys()
	if len(keys) == 0 {
		return
	}
	slices.Sort(keys)
	keys, t.isFetchingMissed = slices.Compact(keys), true
	s.workers.Go(func() {
		// After a failure, the comparisons find the same files, and report the cause.
		_ = t.repairFiles(t.limits.missedSlots, keys, func(uint32) bool { return true })
		s.update(func() { t.isFetchingMissed = false })
	})
}
