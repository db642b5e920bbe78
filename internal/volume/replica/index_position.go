package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// indexPositionInterval bounds how far the position of the name index lags on the disks that no offer has waited for.
	indexPositionInterval = 5 * async.TickInterval
	// indexPositionTimeout bounds the wait of an offer for the sync in progress, and for the next one.
	indexPositionTimeout = 2 * timeouts.Promised
)

// indexPositionSyncs has the latest value of Manager.indexPosition that a disk has synced.
type indexPositionSyncs struct {
	mutex    sync.Mutex
	position *history.Position
	// fastestDisk was the first to sync position.
	fastestDisk *Disk
	// advanced is closed when position changes. It is nil without a waiter.
	advanced chan struct{}
}

func (s *indexPositionSyncs) recordSync(d *Disk, position *history.Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if history.ComparePositions(position, s.position) <= 0 {
		return
	}
	if s.position, s.fastestDisk = position, d; s.advanced != nil {
		close(s.advanced)
		s.advanced = nil
	}
}

// checkSynced returns a nil channel if a disk has synced position or a later one.
func (s *indexPositionSyncs) checkSynced(position *history.Position) (advanced <-chan struct{}, fastestDisk *Disk) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if history.ComparePositions(position, s.position) <= 0 {
		return nil, nil
	}
	if s.advanced == nil {
		s.advanced = make(chan struct{})
	}
	return s.advanced, s.fastestDisk
}

// exchangeIndexPosition fails with the code Misdirected, so that the caller does not count this server as unresponsive.
func (m *Manager) exchangeIndexPosition(ctx context.Context, offer *protocol.IndexPositionOffer) (*protocol.IndexPosition, error) {
	disks := m.ListLoadedDisks()
	if len(disks) == 0 {
		return nil, rpc.Errorf(rpc.Misdirected, "the server has no disk in service")
	}
	if offer.Position == nil && !m.hasReadAllIndexPositions() {
		return nil, rpc.Errorf(rpc.Misdirected, "a disk that may have a later position is still being opened")
	}
	if active := m.config.Version.Get(); offer.Position != nil && active < version.Cluster5 {
		return nil, rpc.Errorf(rpc.Misdirected, "the server has cluster version %d, expected %d", active, version.Cluster5)
	}
	stored := m.indexPosition.Exchange(offer.Position, offer.ReplacedEra)
	if offer.Position != nil && stored.GetEra() == offer.Position.Era {
		if err := m.waitForIndexPositionSync(ctx, disks); err != nil {
			return nil, err
		}
	}
	return &protocol.IndexPosition{Position: stored}, nil
}

// hasReadAllIndexPositions ignores the disks that have failed. Any other may be the only one with the last position.
func (m *Manager) hasReadAllIndexPositions() bool {
	if m.config.Disks.HasOpeningDisk() {
		return false
	}
	read := m.selectDisks(func(*Disk) bool { return true })
	for _, opened := range m.config.Disks.ListDisks() {
		if !slices.ContainsFunc(read, func(d *Disk) bool { return d.Disk == opened }) {
			return false
		}
	}
	return true
}

// waitForIndexPositionSync returns nil once a disk has synced m.indexPosition. It wakes one more of disks after each DiskHedgeDelay.
func (m *Manager) waitForIndexPositionSync(ctx context.Context, disks []*Disk) error {
	position := m.indexPosition.GetStored()
	advanced, fastestDisk := m.indexPositionSyncs.checkSynced(position)
	ctx, cancel := context.WithTimeout(ctx, indexPositionTimeout)
	defer cancel()
	hedges := time.NewTicker(DiskHedgeDelay)
	defer hedges.Stop()
	diskIndex := max(0, slices.Index(disks, fastestDisk))
	for disks[diskIndex].wakeIndexPositionSyncs.Notify(); advanced != nil; advanced, _ = m.indexPositionSyncs.checkSynced(position) {
		select {
		case <-advanced:
		case <-hedges.C:
			diskIndex = (diskIndex + 1) % len(disks)
			disks[diskIndex].wakeIndexPositionSyncs.Notify()
		case <-ctx.Done():
			return rpc.Errorf(rpc.Misdirected, "no disk has synced the position of the name index within %v", indexPositionTimeout)
		}
	}
	return nil
}

// runIndexPositionSyncs keeps m.indexPosition on d. All offers that arrive during a sync share the next one.
func (m *Manager) runIndexPositionSyncs(ctx context.Context, d *Disk) {
	var lastErr error
	isAllocated := false
	for d.Err() == nil {
		select {
		case <-d.wakeIndexPositionSyncs:
		case <-time.After(time.Until(async.GetNextTick(indexPositionInterval))):
		case <-ctx.Done():
			return
		}
		if m.config.Version.Get() < version.Cluster5 {
			continue
		}
		// Any server may become a witness. The disk's guard reports an error other than a lack of space.
		isAllocated = isAllocated || d.catalog.AllocateIndexPosition() == nil
		position := m.indexPosition.GetStored()
		if position == nil {
			continue
		}
		err := d.catalog.SyncIndexPosition(position)
		if err == nil {
			m.indexPositionSyncs.recordSync(d, position)
		} else if lastErr == nil {
			m.config.Logger.Warn("write the position of the name index", "disk", d.Directory(), "error", err)
		}
		lastErr = err
	}
}
