package replica

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/quarantine"
)

// lineageInterval is how often a disk's lineage is checked, and written if it has changed.
const lineageInterval = 5 * time.Second

// DiskHedgeDelay is how long a request waits for a local disk before it also tries other replicas.
const DiskHedgeDelay = 250 * time.Millisecond

// Disk is one generation of a disk. Whatever the manager needs from it that may block
// is done by its own workers, which hold no lock meanwhile.
type Disk struct {
	*storage.Disk
	admission admission
	// getPosition returns the position to store with a change of the catalog, or nil.
	getPosition                   func() *history.Position
	lineage                       lineage
	wakeCreation, wakeErasure     async.Signal
	wakeMarkWrites, wakeMarkReads async.Signal
	tombstoneSyncs                syncQueue
	deleteIntents                 intentTable
	stopWorkers                   context.CancelFunc
	quarantine                    *quarantine.Directory
	// observedRetirements has the storage.ReplicaID of each unerased replica that was in service until its retirement.
	observedRetirements sync.Map
	// shardVolumes has the id of the volume of each shard.ID that a rebuild has found on the disk.
	shardVolumes sync.Map

	// The remaining fields are guarded by Manager.mutex.
	generation uint64           // 0 until the disk may be offered.
	catalog    *catalog.Catalog // Set once, with generation.
	// quarantinedDigests is by volume, as of the start. It is set once, with generation.
	quarantinedDigests map[uint32]quarantinedDigests
	grant              *protocol.DiskGrant
	// isUsable is set once the volumes have been listed at or after listingIndex. The key floors
	// of the grant are known by then, and no command with an earlier token can follow.
	isUsable     bool
	listingIndex uint64
	stores       map[storage.ReplicaID]*storage.ReplicaStore // All that are not retired.
	retired      []*storage.ReplicaStore                     // To be erased.

	wakeServerListWrites, wakeIndexPositionSyncs async.Signal
}

// listUnverifiedVolumesLocked omits the volumes of catalog.Entry.VerifiedReplica, which holds in every copy of the disk that records it.
func (d *Disk) listUnverifiedVolumesLocked() (volumes []uint32) {
	unverified := maps.Clone(d.stores)
	for _, entry := range d.catalog.ListEntries() {
		delete(unverified, storage.ReplicaID{Volume: entry.Volume.Id, Replica: entry.VerifiedReplica})
	}
	for id := range unverified {
		volumes = append(volumes, id.Volume)
	}
	return volumes
}

func (m *Manager) listGrantedDisksLocked() []*Disk {
	return slices.DeleteFunc(slices.Clone(m.disks), func(d *Disk) bool { return d.grant == nil })
}

func (m *Manager) findUsableDiskLocked(id uint64) *Disk {
	for _, d := range m.disks {
		if d.ID() == id && d.isUsable {
			return d
		}
	}
	return nil
}

// DescribeDisks implements session.Inventory.
func (m *Manager) DescribeDisks() []*protocol.DiskStatus {
	statuses, byteCounts := m.config.Disks.DescribeDisks(), m.uncommitted.sumBytesByDisk()
	for _, status := range statuses {
		status.UncommittedBytes = byteCounts[status.Disk]
		m.addUnknownBytes(status)
		m.describeFence(status)
	}
	m.addAnonymousDropBytes(statuses)
	return statuses
}

// RefuseDisk implements session.Inventory.
func (m *Manager) RefuseDisk(id uint64, reason error) { m.config.Disks.RefuseDisk(id, reason) }

// MarkDisksOutdated implements session.Inventory.
func (m *Manager) MarkDisksOutdated() {
	for _, d := range m.ListLoadedDisks() {
		d.lineage.update(func(record *lineageRecord) { record.IsOutdated = true })
		d.stopWorkers() // runLineage writes the record before it returns.
	}
}

// OfferDisks implements session.Inventory.
func (m *Manager) OfferDisks() (offers []*protocol.DiskOffer, isComplete bool) {
	m.refreshDisks()
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, d := range m.disks {
		if d.generation != 0 {
			offers = append(offers, &protocol.DiskOffer{Disk: d.ID(), Generations: d.lineage.listGenerations(), Position: d.admission.getOfferedPosition()})
		}
	}
	return offers, len(offers) == len(m.disks)
}

// ApplyGrants implements session.Inventory.
func (m *Manager) ApplyGrants(grants map[uint64]*protocol.DiskGrant, listingIndex uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, d := range m.disks {
		grant := grants[d.generation]
		if grant != nil && d.grant != nil && grant.Token == d.grant.Token {
			continue
		}
		d.grant, d.isUsable, d.listingIndex = grant, false, listingIndex
		if grant == nil {
			continue
		}
		d.admission.applyGrant(grant)
		if divergedCount := d.lineage.applyGrant(grant.DivergenceSlot, d.listUnverifiedVolumesLocked()); divergedCount > 0 {
			m.config.Logger.Warn("the disk is an outdated copy; its recent files are compared with the other replicas before they are served",
				"disk", d.Directory(), "volume_count", divergedCount)
		}
	}
	m.placeAllLocked()
}

// refreshDisks starts the workers of new disks, and closes the replicas of those that have failed.
func (m *Manager) refreshDisks() {
	working := m.config.Disks.ListDisks()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previousCount := len(m.disks)
	m.disks = slices.DeleteFunc(m.disks, func(d *Disk) bool {
		hasFailed := !slices.Contains(working, d.Disk)
		if hasFailed {
			d.stopWorkers()
		}
		return hasFailed
	})
	if len(m.disks) < previousCount {
		m.placeAllLocked()
		m.session.NotifyOffersChanged()
	}
	for _, opened := range working {
		if !slices.ContainsFunc(m.disks, func(d *Disk) bool { return d.Disk == opened }) {
			m.disks = append(m.disks, m.startDisk(opened))
		}
	}
}

func (m *Manager) startDisk(opened *storage.Disk) *Disk {
	ctx, cancel := context.WithCancel(m.ctx)
	d := &Disk{Disk: opened, quarantine: quarantine.NewDirectory(opened), wakeCreation: async.NewSignal(), wakeErasure: async.NewSignal(), stopWorkers: cancel}
	d.tombstoneSyncs.wake, d.wakeMarkWrites, d.wakeMarkReads = async.NewSignal(), async.NewSignal(), async.NewSignal()
	d.wakeServerListWrites, d.wakeIndexPositionSyncs = async.NewSignal(), async.NewSignal()
	d.admission.granted = make(chan struct{})
	d.getPosition = func() *history.Position { return d.admission.advance(m.witness.GetNewest()) }
	d.SetTombstoneSync(func() error { return m.SyncTombstones(d) })
	m.workers.Go(func() {
		m.loadDisk(d)
		m.workers.Go(func() { m.runLineage(ctx, d) })
		select {
		case <-d.admission.granted:
		case <-ctx.Done():
			return
		}
		for _, run := range append([]func(context.Context, *Disk){
			m.runCreation, m.runCatalog, m.runTombstoneSyncs, m.runMarkWrites, m.runMarkReads, m.runLateMarks, m.runServerListWrites, m.runIndexPositionSyncs,
		}, m.diskWorkers...) {
			m.workers.Go(func() { run(ctx, d) })
		}
		d.PermitRingRemoval(ctx)
	})
	return d
}

// loadDisk stores the disk's new generation, and has it offered. A disk that
// is too full for that is offered too: at worst, its next start finds it outdated.
func (m *Manager) loadDisk(d *Disk) {
	opened, stores := m.openCatalog(d), map[storage.ReplicaID]*storage.ReplicaStore{}
	loadErr := d.lineage.load(d.Disk)
	generation := d.lineage.truncateAfter(opened.GetGeneration())
	storeErr := d.lineage.store(d.Disk)
	startErr := opened.StartGeneration(generation)
	if err := errors.Join(loadErr, storeErr, startErr, d.lineage.recordCatalogResult(d.Disk, opened.GetGeneration(), startErr)); err != nil {
		m.config.Logger.Warn("start a generation of the disk", "disk", d.Directory(), "error", err)
	}
	for _, store := range d.ListReplicas() {
		stores[store.ID()] = store
	}
	quarantined, err := d.loadQuarantinedDigests()
	if err != nil {
		m.config.Logger.Error("list the displaced copies", "disk", d.Directory(), "error", d.Guard().Fail(err))
	}
	m.mutex.Lock()
	d.generation, d.catalog, d.stores, d.quarantinedDigests = generation, opened, stores, quarantined
	m.mutex.Unlock()
	m.session.NotifyOffersChanged()
}

// runLineage writes the changes of the disk's lineage. Losing one only repeats comparisons.
// It fails a disk whose files were restored under this process, so that it is opened again as an outdated copy.
func (m *Manager) runLineage(ctx context.Context, d *Disk) {
	for isRunning := true; isRunning; {
		isRunning = async.SleepUntilTick(ctx, lineageInterval)
		if d.lineage.isReplaced(d.Disk) {
			m.config.Logger.Error("check the disk's lineage", "disk", d.Directory(), "error", d.Guard().Fail(errRolledBack))
			return
		}
		if err := d.lineage.store(d.Disk); err != nil && d.Err() == nil {
			m.config.Logger.Warn("write the disk's lineage", "disk", d.Directory(), "error", err)
		}
	}
}

// runCreation creates the storage of the disk's new replicas, and retries those that failed.
func (m *Manager) runCreation(ctx context.Context, d *Disk) {
	var retry <-chan time.Time
	for {
		select {
		case <-d.wakeCreation:
		case <-retry:
		case <-ctx.Done():
			return
		}
		for _, placed := range m.listUnopened(d) {
			store, err := m.createReplica(d, placed.id)
			if err != nil {
				m.config.Logger.Error("create replica", "volume", placed.id.Volume, "error", err)
				retry = time.After(metaclient.HeartbeatInterval)
			}
			m.finishCreation(placed, store)
		}
	}
}

// Catalog returns the catalog of a disk that the manager has listed, or that has a replica.
func (d *Disk) Catalog() *catalog.Catalog { return d.catalog }

func (d *Disk) hasStoreLocked(volume uint32) bool {
	for id := range d.stores {
		if id.Volume == volume {
			return true
		}
	}
	return false
}

// Quarantine returns the disk's quarantined copies.
func (d *Disk) Quarantine() *quarantine.Directory { return d.quarantine }

// IsDiverged reports whether the held bits of volume prove nothing about this copy of the disk.
func (d *Disk) IsDiverged(volume uint32) bool { return d.lineage.isDiverged(volume) }
