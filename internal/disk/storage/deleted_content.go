package storage

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/mosaic-lens/smalti/internal/base/async"
)

// GetSegmentRange returns the numbers of the replica's oldest and newest segments. A compaction removes the older segments with their garbage.
func (r *ReplicaStore) GetSegmentRange() (first, last uint32) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if len(r.segments) == 0 {
		return 0, 0
	}
	return r.segments[0].number, r.segments[len(r.segments)-1].number
}

// MayHaveGarbage reports whether the log may have content outside its live files.
func (r *ReplicaStore) MayHaveGarbage() bool { return r.GetStats().GarbageBytes > 0 }

// TrackIncomingKeys adds keys to the result of ListIncomingKeys until end is called.
func (r *ReplicaStore) TrackIncomingKeys(keys ...uint32) (end func()) {
	tracked := slices.Clone(keys)
	r.incomingKeys.Store(&tracked, nil)
	return func() { r.incomingKeys.Delete(&tracked) }
}

// ListIncomingKeys returns the keys whose content an upload or a repair may write, even if their files were deleted before the call.
func (r *ReplicaStore) ListIncomingKeys() (keys []uint32) {
	for tracked := range r.incomingKeys.Range {
		keys = append(keys, *tracked.(*[]uint32)...)
	}
	return keys
}

// ExpireJournal returns nil once no journal has content from before the call. A disk that stays busy opens a new one.
// It covers the external journals that other disks have left in the same directory.
func (d *Disk) ExpireJournal(ctx context.Context) error {
	if err := d.expireCurrentJournal(ctx); err != nil {
		return err
	}
	return d.runRingSearch(ctx, d.checkNoUnusedRings)
}

func (d *Disk) expireCurrentJournal(ctx context.Context) error {
	j := &d.journal
	j.mutex.Lock()
	expired := j.ring
	j.isRingExpired = expired != nil
	j.mutex.Unlock()
	for {
		names, err := d.Guard().ReadDir(d.Directory())
		if index := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, retainedJournalPrefix) }); index >= 0 {
			return fmt.Errorf("it has the retained journal %s", names[index])
		}
		j.mutex.Lock()
		isReplaced := j.ring != nil && j.ring != expired
		j.mutex.Unlock()
		if err != nil || isReplaced || !slices.Contains(names, journalFileName) {
			return err
		}
		if !async.Sleep(ctx, journalPeriod/10) {
			return fmt.Errorf("its journal is not removed: %w", ctx.Err())
		}
	}
}

// CheckNoOrphanFiles fails if the directory has files of a former disk, whose content no code erases.
func (d *Disk) CheckNoOrphanFiles() error {
	names, err := d.Guard().ReadDir(d.Directory())
	if index := slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, orphanSuffix) }); index >= 0 {
		return fmt.Errorf(`it has files of a former disk, such as %s; remove them once every file has its copies`, names[index])
	}
	return err
}
