package reclaim

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
	"github.com/mosaic-lens/smalti/internal/volume/retention"
)

// This file enforces the reclaim deadline. A worker inspects each disk periodically, and heartbeats carry the result:
// the time before which all deletes are erased, and the replicas and stripes that the scheduler has to rewrite (journal/reclaim-deadline.md).

const (
	// A disk is inspected inspectionsPerDeadline times in each deadline, within these bounds.
	inspectionsPerDeadline = 64
	minInspectionInterval  = 250 * time.Millisecond
	maxInspectionInterval  = time.Hour
	// minInspectionRetryDelay doubles with each inspection that leaves an obstacle or a request.
	minInspectionRetryDelay = time.Second
	// deadlinePollInterval bounds the time until a changed deadline takes effect.
	deadlinePollInterval = 3 * time.Second
)

var errImpreciseClocks = errors.New("the clocks of the metadata nodes that answer disagree")

func (s *Service) runInspections(ctx context.Context, d *replica.Disk) {
	current := s.openLedger(d)
	defer s.closeLedger(current)
	var emptyTime time.Time
	if now := time.Now(); !current.isInspected() && s.isDiskEmpty(ctx, d) {
		emptyTime = now
	}
	for retryDelay := minInspectionRetryDelay; s.waitForDeadlineSetting(ctx); {
		isSettled, err := s.inspectDisk(ctx, d, current, emptyTime)
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Debug("inspect the disk for deleted files", "disk", d.Directory(), "error", err)
		}
		maxDelay := retryDelay
		if retryDelay = min(2*retryDelay, maxInspectionInterval); isSettled {
			maxDelay, retryDelay = maxInspectionInterval, minInspectionRetryDelay
		}
		s.waitForNextInspection(ctx, maxDelay)
	}
}

// waitForDeadlineSetting returns false once ctx has ended.
func (s *Service) waitForDeadlineSetting(ctx context.Context) bool {
	for s.session.GetReclaimDeadline() == 0 && async.Sleep(ctx, metaclient.HeartbeatInterval) {
	}
	return ctx.Err() == nil
}

func (s *Service) waitForNextInspection(ctx context.Context, maxDelay time.Duration) {
	for startTime := time.Now(); ; {
		interval := min(max(s.session.GetReclaimDeadline()/inspectionsPerDeadline, minInspectionInterval), maxDelay)
		if remaining := interval - time.Since(startTime); remaining <= 0 || !async.Sleep(ctx, min(remaining, deadlinePollInterval)) {
			return
		}
	}
}

// isDiskEmpty reports whether d has no content.
func (s *Service) isDiskEmpty(ctx context.Context, d *replica.Disk) bool {
	s.shards.WaitUntilListed(ctx, d)
	return !slices.ContainsFunc(s.listInspections(d), func(item inspection) bool {
		if item.store == nil {
			return true
		}
		stats := item.store.GetStats()
		return stats.FileCount > 0 || stats.GarbageBytes > 0
	})
}

// inspectDisk updates current. emptyTime, unless zero, is a time at which d had no content.
// isSettled is false if an early inspection may get further.
func (s *Service) inspectDisk(ctx context.Context, d *replica.Disk, current *diskLedger, emptyTime time.Time) (isSettled bool, err error) {
	bounds, err := s.session.ReadClock(ctx)
	if err != nil || !bounds.IsPrecise() {
		return false, cmp.Or(err, errImpreciseClocks)
	}
	startTime, deadline := bounds.Earliest.UnixMilli(), s.session.GetReclaimDeadline()
	if emptyTime.IsZero() {
		current.beginInspection(0)
	} else {
		current.beginInspection(startTime - time.Since(emptyTime).Milliseconds())
	}
	if err := s.eraseQuarantinedCopies(ctx, d); err != nil && ctx.Err() == nil {
		s.config.Logger.Debug("erase displaced copies", "disk", d.Directory(), "error", err) // Their inspection has the cause.
	}
	findings, closedStores := []finding{{name: "journal", content: inspectJournal(ctx, d)}}, map[string]*storage.ReplicaStore{}
	permitsEarlyPunch := true // One for each inspection, which it prolongs by minutes.
	for _, item := range s.listStoredItems(d) {
		found, open := finding{name: item.name}, s.findOpenReplica(item.store)
		if open != nil {
			found.finishedGrant = open.GetFinishedGrant()
		} else if item.store != nil {
			closedStores[item.name] = item.store
		}
		if found.content = item.inspect(ctx); open != nil && found.content != nil && found.content.Obstacle == "" {
			isEarly := permitsEarlyPunch && isEarlyPunchDue(found.content)
			wasPunched, _ := item.store.GetPunchState()
			if s.punchReplica(ctx, open, isEarly || current.isDue(found, startTime, deadline)) {
				found.content, permitsEarlyPunch = nil, permitsEarlyPunch && wasPunched
			}
		}
		findings = append(findings, found)
	}
	// A store that was found without a deleted file may have left that in the quarantine.
	for _, item := range s.listQuarantinedItems(d) {
		findings = append(findings, finding{name: item.name, content: item.inspect(ctx), isLocalCopy: true})
	}
	// This makes the removals durable. It also fails for a closed disk, which lists no replica.
	if err := d.Guard().SyncDir(d.Directory()); err != nil || ctx.Err() != nil || d.Err() != nil {
		return false, cmp.Or(err, ctx.Err(), d.Err())
	}
	hasRequests, err := current.finishInspection(startTime, findings, deadline, len(closedStores))
	if err != nil && d.Err() == nil {
		s.config.Logger.Warn("write the ages of the disk's garbage", "disk", d.Directory(), "error", err)
	}
	isSettled = !hasRequests && len(closedStores) == 0
	for _, found := range findings {
		isSettled = isSettled && found.content.GetObstacle() == ""
		if store := closedStores[found.name]; store != nil && found.content != nil && current.isDue(found, startTime, deadline) {
			if err := s.compactClosedStore(ctx, d, store); err != nil && ctx.Err() == nil && !errors.Is(err, storage.ErrClosed) {
				s.config.Logger.Warn("erase the deleted files of a retired replica", "volume", store.ID().Volume, "error", err)
			}
		}
	}
	return isSettled, nil
}

// compactClosedStore erases the deleted files of a store that gets no grants, such as a retired replica that may have last copies.
func (s *Service) compactClosedStore(ctx context.Context, d *replica.Disk, store *storage.ReplicaStore) error {
	if s.manager.IsCompactionPaused() || s.manager.HasOpenFiles(store) {
		return nil
	}
	states, err := s.session.GetFileStates(ctx, store.ID().Volume, store.ID().Replica)
	// The store of a dropped volume is erased whole.
	if err != nil || states.IsDropped() || !s.manager.MatchesCatalog(d, states.Volume) {
		return err
	}
	stored, _, err := store.ListKeys()
	if err != nil {
		return err
	}
	if keys := slices.Collect(stored.Intersect(states.Deleted).Keys()); len(keys) > 0 {
		if err := deleteCopies(store, retention.Evidence{Keys: keys, Deleted: states.Deleted}); err != nil {
			return err
		}
	}
	if !store.MayHaveGarbage() {
		return nil
	}
	return store.Compact(ctx, s.maintenance.GetCompactionThrottle(d.Disk))
}
