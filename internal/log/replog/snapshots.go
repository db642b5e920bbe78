package replog

import (
	"iter"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/log/consensus"
	"github.com/mosaic-lens/smalti/internal/log/replog/snapshot"
)

// batchOverheadBytes approximates the memory of a retained batch beyond its content.
const batchOverheadBytes = 200

// mergeRetryIntervals is the number of Limits.SnapshotInterval for which no merge follows one that filled the disk.
const mergeRetryIntervals = 12

// logPosition is the progress of the log at the capture of a snapshot.
type logPosition struct {
	index        uint64
	time         time.Duration
	loggedBytes  int64
	writtenBytes int64
}

// snapshots schedules a node's snapshots and the truncation of its log. Neither waits for a peer,
// so the write-ahead log and memory are bounded however long one is away.
type snapshots struct {
	store         snapshot.Store
	isBusy        bool // a job is changing store
	pacer         pacer
	merge         *layerMerge // nil unless one is being written or awaits its commit
	nextMergeTime time.Duration
	// base is the snapshot that the state machine's changes are relative to. durable is the one
	// that a restart would load. They differ after a download that the log overtook.
	base, durable snapshot.Manifest

	loggedBytes  int64 // the memory of all batches chosen so far
	writtenBytes int64 // the bytes of all commits so far
	lastCapture  logPosition
	// retained lists the durable snapshots above the truncation index, oldest first.
	retained []logPosition
}

// layerMerge is written beside the store's jobs, so that a long one delays no snapshot.
type layerMerge struct {
	*snapshot.Merge
	pacer
	isWritten bool
}

// startStoreJob runs a job with exclusive access to the store.
func (n *Node) startStoreJob(run func(snapshot.Store) error, done func()) {
	store := n.snapshots.store
	store.Pace = n.snapshots.pacer.newPace(&n.config, storeSleepRatio)
	n.snapshots.isBusy = true
	n.startJob(JobBackground, func() error { return run(store) }, func() {
		n.snapshots.isBusy = false
		done()
	})
}

// measureGrowth returns the bytes by which the log has grown since the last capture, in memory or on disk.
func (s *snapshots) measureGrowth() int64 {
	return max(s.loggedBytes-s.lastCapture.loggedBytes, s.writtenBytes-s.lastCapture.writtenBytes)
}

func (n *Node) isSnapshotDue() bool {
	s, limits := &n.snapshots, &n.config.Limits
	growth := s.measureGrowth()
	return growth >= limits.RetentionBytes ||
		growth >= limits.SnapshotBytes && n.now-s.lastCapture.time >= limits.SnapshotInterval
}

// advanceSnapshots starts the store's next job, if one is due.
func (n *Node) advanceSnapshots() {
	s := &n.snapshots
	// Pacing must not let the log grow without bound, or keep the node from catching up.
	s.pacer.isUrgent.Store(n.download != nil || s.measureGrowth() >= n.config.Limits.RetentionBytes)
	switch {
	case s.isBusy || n.download != nil:
	case s.merge != nil && s.merge.isWritten:
		n.commitMerge()
	case n.appliedIndex > s.durable.Index && n.isSnapshotDue():
		n.startSnapshot()
	}
}

func (n *Node) startSnapshot() {
	s := &n.snapshots
	position := logPosition{n.appliedIndex, n.now, s.loggedBytes, s.writtenBytes}
	s.lastCapture = position
	changes, manifest := n.captureChanges(), s.base
	n.startStoreJob(func(store snapshot.Store) (err error) {
		manifest, err = store.Append(manifest, position.index, func(writer *snapshot.Writer) error { return changes.WriteTo(writer) })
		return err
	}, func() {
		s.retained = append(s.retained, position)
		n.counters.Snapshots++
		n.setManifest(manifest)
	})
}

// setManifest follows the commit of a snapshot or a merge.
func (n *Node) setManifest(manifest snapshot.Manifest) {
	s := &n.snapshots
	s.base, s.durable = manifest, manifest
	if s.merge == nil && n.download == nil {
		n.startMerge()
	} else if s.merge != nil && !s.merge.isCanceled.Load() && s.merge.IsLagging(manifest) {
		s.merge.isUrgent.Store(true)
	}
	n.removeUnusedLayers()
}

func (n *Node) startMerge() {
	s := &n.snapshots
	planned := snapshot.PlanMerge(s.base)
	if planned == nil || n.now < s.nextMergeTime {
		return
	}
	merge, store := &layerMerge{Merge: planned}, s.store
	s.merge, store.Pace = merge, merge.newPace(&n.config, mergeSleepRatio)
	var lacksSpace bool
	n.startJob(JobBackground, func() error {
		err := store.WriteMerge(planned)
		// The inputs of a canceled merge may have been removed.
		if lacksSpace = vfs.ClassifyError(err) == vfs.ClassNoSpace; lacksSpace || merge.isCanceled.Load() {
			return nil
		}
		return err
	}, func() {
		if lacksSpace {
			n.config.Logger.Warn("no space to merge the layers of the snapshot; free space on the disk", "directory", store.Directory)
			s.nextMergeTime = n.now + mergeRetryIntervals*n.config.Limits.SnapshotInterval
		}
		if merge.isWritten = true; lacksSpace || merge.isCanceled.Load() {
			s.merge = nil
		}
	})
}

func (n *Node) commitMerge() {
	s := &n.snapshots
	manifest, merge := s.base, s.merge.Merge
	s.merge = nil
	n.startStoreJob(func(store snapshot.Store) (err error) {
		manifest, err = store.CommitMerge(manifest, merge)
		return err
	}, func() {
		n.counters.Merges++
		n.setManifest(manifest)
	})
}

// cancelMerge abandons the merge, if any. The next one waits until its job has ended.
func (s *snapshots) cancelMerge() {
	if s.merge == nil || s.merge.isWritten {
		s.merge = nil
	} else {
		s.merge.isCanceled.Store(true)
	}
}

// cancelJobs makes the running jobs end soon. The node must not be used afterwards.
func (s *snapshots) cancelJobs() {
	s.cancelMerge()
	s.pacer.isCanceled.Store(true)
}

// listUsedLayers returns the layers of this node's snapshot and of those that peers are downloading.
func (n *Node) listUsedLayers() []snapshot.Layer {
	layers := slices.Concat(n.snapshots.base.Layers, n.snapshots.durable.Layers)
	for _, upload := range n.uploads {
		if n.now < upload.expiry {
			layers = append(layers, upload.manifest.Layers...)
		}
	}
	return layers
}

func (n *Node) removeUnusedLayers() {
	used := n.listUsedLayers()
	n.startStoreJob(func(store snapshot.Store) error { return store.RemoveUnusedLayers(used) }, func() {})
}

// truncateLog frees the slots that lagging peers have had enough time to fetch.
func (n *Node) truncateLog() {
	s, limits := &n.snapshots, &n.config.Limits
	for len(s.retained) > 0 {
		oldest := s.retained[0]
		// A peer that is downloading a snapshot needs the slots above it next.
		isNeeded := n.now-oldest.time < limits.RetentionTime || slices.ContainsFunc(n.uploads, func(upload upload) bool {
			return n.now < upload.expiry && upload.manifest.Index < oldest.index
		})
		// Truncation at oldest keeps what was logged after it.
		if isNeeded && s.loggedBytes-oldest.loggedBytes < limits.RetentionBytes {
			return
		}
		n.core.Truncate(consensus.Slot(oldest.index))
		s.retained = s.retained[1:]
	}
}

// installSnapshot replaces the state with a peer's durable snapshot, which restorer has loaded.
func (n *Node) installSnapshot(manifest snapshot.Manifest, restorer *restorerWithHistory) {
	s := &n.snapshots
	s.base, s.retained = manifest, nil
	s.lastCapture = logPosition{manifest.Index, n.now, s.loggedBytes, s.writtenBytes}
	n.core.InstallSnapshot(consensus.Slot(manifest.Index))
	output := n.core.TakeOutput()
	n.installRestorer(restorer, manifest.Index, output.Chosen)
	n.handleOutput(output)
}

func iterateCommutative(batches []consensus.ChosenBatch) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for _, chosen := range batches {
			for _, command := range iterateCommands(chosen.Batch, Commutative) {
				if !yield(uint64(chosen.Slot), command) {
					return
				}
			}
		}
	}
}
