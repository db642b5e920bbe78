package importer

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/seaweed/format"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
)

// minSkippedSize is what a hard disk reads in the time of a seek.
const minSkippedSize = 1 << 20

// heldVersion is what the cluster knows of a key.
type heldVersion struct {
	observation
	isKnown bool
	// isDeleted is set if the id with Cookie was deleted through the cluster.
	isDeleted bool
}

func (p *pass) findHeldVersion(key uint64) heldVersion {
	if held, found := p.session.Find(key); found {
		return heldVersion{observation{decodeStamp(held.Stamp), held.Cookie, held.State == importclient.Live}, true, held.State == importclient.Deleted}
	}
	// After the cutover a new key would be served at once, although a vacuumed replica may have seen its delete.
	inferred, isKnown := p.history.Vacuum.infer(key)
	if isKnown && (key <= p.history.Vacuum.HighestKey || len(p.history.FinalReplicas) > 0) && p.session.IsSwitched() {
		return heldVersion{observation: observation{stamp: inferred}, isKnown: true}
	}
	return heldVersion{}
}

// listChanges returns the entries of a replica that may be later than those of the map, with their size, and those to verify.
func (p *pass) listChanges(r replica) (changes []format.Entry, size int64) {
	verified := p.history.Replicas[p.getReplicaName(r)].Verified
	if !r.HasIndexPrefix(verified) {
		verified = format.IndexPrefix{}
	}
	for entry := range r.ListAllEntries() {
		isVerified := verified.Contains(entry) || p.history.OnlySource != "" && !entry.IsSuperseded && newStamp(r.Replica, entry).hasEqualCounts(p.findHeldVersion(entry.Key).stamp)
		_, differed := p.previousDifferences[entry.Key]
		if p.isChange(r, entry) {
			changes, size = append(changes, entry), size+r.GetRecordSize(entry)
		} else if !isVerified || differed || p.history.Votes[entry.Key] != nil {
			changes = append(changes, entry)
		}
	}
	return changes, size
}

func (p *pass) isChange(r replica, entry format.Entry) bool {
	if entry.IsSuperseded {
		return false
	} else if p.session.NeedsCopy(entry.Key) || !entry.IsDeleted() && p.session.IsDeleteUnproven(entry.Key) {
		return true
	}
	held := p.findHeldVersion(entry.Key)
	return !held.isListed() || newStamp(r.Replica, entry).hasHigherCounts(held.stamp) || held.IsLive && p.dropsHeldExpiry(entry.Key)
}

// copyReplica reads the changes of a replica in the order of their offsets, and imports many at once.
//
// It keeps the disk to itself for as long as the cluster keeps up. A slow source is thus read without seeks, and
// a fast one serves other volumes in the time that it has to spare.
func (p *pass) copyReplica(ctx context.Context, r replica) error {
	changes, size := p.listChanges(r)
	if len(changes) == 0 {
		return nil
	}
	p.session.SetExpectedBytes(uint64(size))
	p.job.doneBytes.Store(max(p.job.doneBytes.Load(), p.job.size-size))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		volumeBytes := semaphore.NewWeighted(maxVolumeBytes)
		r.disk.reader.Lock()
		defer r.disk.reader.Unlock()
		for run := range r.SplitIntoRuns(changes) {
			readSize := run.Size()
			if !p.needsData(r, run) {
				readSize = minSkippedSize * int64(len(run.Entries))
			}
			if err := r.disk.waitForRate(ctx, readSize); err != nil {
				return err
			}
			weight := min(run.Size(), format.MaxLoadSize)
			if !volumeBytes.TryAcquire(weight) {
				r.disk.reader.Unlock()
				err := volumeBytes.Acquire(ctx, weight)
				if r.disk.reader.Lock(); err != nil {
					return err
				}
			}
			if err := p.startRun(ctx, group, r, run, weight, func() { volumeBytes.Release(weight) }); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// needsData reports whether to read all of a run. A verification needs only the two ends of each needle.
func (p *pass) needsData(r replica, run *format.Run) bool {
	return run.Size() < minSkippedSize*int64(len(run.Entries)) || slices.ContainsFunc(run.Entries, func(e format.Entry) bool { return p.isChange(r, e) })
}

// startRun loads a run, and imports its entries in group. It calls done after the last.
func (p *pass) startRun(ctx context.Context, group *errgroup.Group, r replica, run *format.Run, weight int64, done func()) error {
	if err := p.loadedBytes.Acquire(ctx, weight); err != nil {
		return err
	}
	if p.needsData(r, run) {
		run.Load()
	}
	var userCount atomic.Int64
	leave := func() {
		if userCount.Add(-1) == 0 {
			p.loadedBytes.Release(weight)
			p.job.doneBytes.Add(run.Size())
			done()
		}
	}
	userCount.Add(1)
	defer leave()
	for _, entry := range run.Entries {
		release, err := acquire(ctx, p.fileSlots, countSlots(r.GetRecordSize(entry)))
		if err != nil {
			return err
		}
		userCount.Add(1)
		group.Go(func() error {
			defer release()
			defer leave()
			return p.importEntry(ctx, r, run, entry)
		})
	}
	return nil
}

func countSlots(fileSize int64) int64 { return 1 + min(fileSize, protocol.MaxInlineSize)/slotSize }
