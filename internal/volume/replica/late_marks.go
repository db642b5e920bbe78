package replica

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
)

const lateMarkInterval = 5 * time.Second

// needsLateMarks reports whether the replica took uploads in a volume from before cluster version 3. No
// record says whether another copy of its disk took some too, so it gets marks after the finalize, and keeps them.
func (r *Replica) needsLateMarks() bool { return !r.hasMarks() && replicaset.IsInitial(r.id) }

// runLateMarks is runMarkReads for those replicas. Its first pass can take hours, which the marks of new files must not wait for.
func (m *Manager) runLateMarks(ctx context.Context, d *disk) {
	for async.SleepUntilTick(ctx, lateMarkInterval) {
		if m.witness.GetNewest() == nil {
			continue
		}
		var replicas []*Replica
		var volumes []uint32
		for _, r := range m.ListReplicas() {
			if r.disk == d && r.needsLateMarks() {
				replicas, volumes = append(replicas, r), append(volumes, r.volumeID)
			}
		}
		// The sync precedes the marks, which would take the space of the entries. The next tick retries a failure.
		if d.catalog.KeepMarks(volumes) != nil || m.syncCatalog(d) != nil {
			continue
		}
		for _, r := range replicas {
			r.markQueuedCopies(ctx)
		}
	}
}
