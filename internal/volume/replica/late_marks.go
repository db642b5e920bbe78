package replica

import (
	"context"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/volume/copystate"
)

const (
	lateMarkInterval = 5 * time.Second
	// A read of up to maxUnpacedComparisonBytes costs a disk about as much as that of a header.
	maxUnpacedComparisonBytes = 64 << 10
)

// runLateMarks is runMarkReads for the volumes from before cluster version 3, whose replicas keep their marks.
// Its first pass can take hours, which the marks of new files must not wait for.
func (m *Manager) runLateMarks(ctx context.Context, d *Disk) {
	for async.SleepUntilTick(ctx, lateMarkInterval) {
		var replicas []*Replica
		var volumes []uint32
		for _, r := range m.ListReplicas() {
			if r.disk == d && !r.HasMarks() {
				replicas, volumes = append(replicas, r), append(volumes, r.volumeID)
			}
		}
		// The sync precedes the marks, which would take the space of the entries. The next tick retries a failure.
		if d.catalog.KeepMarks(volumes) != nil || m.SyncCatalog(d) != nil {
			continue
		}
		for _, r := range replicas {
			r.compareQueuedCopies(ctx)
			r.markQueuedCopies(ctx)
			r.recordComparedMarks()
		}
	}
}

// compareQueuedCopies leaves the copies that it cannot prove to the repair, which reports them as missing meanwhile.
func (r *Replica) compareQueuedCopies(ctx context.Context) {
	r.mutex.RLock()
	keys := r.states.ListUncompared().Subtract(r.states.ListUnproven())
	r.mutex.RUnlock()
	if keys.Count() == 0 {
		return
	}
	members, heldKeys := r.Volume().Replicas, map[uint32]bitmap.Bitmap{}
	for _, member := range members {
		if member.Id == r.id {
			continue
		}
		states, err := r.manager.session.GetFileStates(ctx, r.volumeID, member.Id)
		if err != nil {
			return // The next pass tries again.
		}
		heldKeys[member.Id] = states.Held
	}
	_ = r.VisitInIdleTime(ctx, keys, func(key uint32) error { // It fails only if the replica or the server stops.
		holders := slices.DeleteFunc(slices.Clone(members), func(member *protocol.VolumeMember) bool { return !heldKeys[member.Id].Contains(key) })
		if !r.WasVerified(key) && !r.IsDeleted(key) && !r.compareWithHolders(ctx, key, holders, true) {
			r.mutex.Lock()
			r.states.Apply(copystate.ComparisonFailed{Key: key})
			r.mutex.Unlock()
			r.SetRepairHint()
		}
		if size, _ := r.store.GetSize(key); r.digestScheme.IsWeak() && size > maxUnpacedComparisonBytes { // The comparison has read the whole file.
			return r.disk.Guard().WaitUntilIdle(ctx, MaxComparisonDelay)
		}
		return nil
	})
}
