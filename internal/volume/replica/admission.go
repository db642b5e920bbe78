package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// admission is a disk's membership in the history of the metadata. Until its first grant, and once it is fenced,
// a disk keeps its position, answers no peer and erases nothing. Only a rebuild reads it then.
type admission struct {
	// granted is closed at the first grant.
	granted chan struct{}

	mutex      sync.Mutex
	isAdmitted bool
	fence      protocol.FenceReason
	// position is the last that the disk has taken. It is nil for a disk that has had neither a grant nor a volume.
	position *history.Position
	// source is the position of the server from which position was derived.
	source *history.Position
	// lossEpoch replaces that of the server's positions, since the server may have disks that missed the declaration.
	lossEpoch uint64
	// lossID is the Position.LossId of lossEpoch.
	lossID uint64
}

func (a *admission) raiseLossEpochLocked(epoch, id uint64) {
	if epoch > a.lossEpoch || epoch == a.lossEpoch && id != 0 {
		a.lossEpoch, a.lossID = epoch, id
	}
}

// load takes the positions that the disk has stored.
func (a *admission) load(positions []*history.Position, hasVolumes bool) {
	for _, position := range positions {
		a.raiseLossEpochLocked(position.LossEpoch, position.LossId)
	}
	if hasVolumes {
		a.position = slices.MaxFunc(append(positions, new(history.Position)), history.ComparePositions)
	}
}

// getOfferedPosition returns protocol.DiskOffer.Position.
func (a *admission) getOfferedPosition() *history.Position {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.position == nil {
		return nil
	}
	return &history.Position{
		Incarnation: a.position.Incarnation, RecoveryCount: a.position.RecoveryCount, LossEpoch: a.lossEpoch, MinLossEpoch: a.position.MinLossEpoch,
		LossId: a.lossID,
	}
}

func (a *admission) applyGrant(grant *protocol.DiskGrant) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.position == nil {
		a.raiseLossEpochLocked(grant.MinLossEpoch, 0)
	}
	select {
	case <-a.granted:
	default:
		close(a.granted)
	}
	a.isAdmitted, a.fence = true, protocol.NotFenced
}

func (a *admission) getState() (isAdmitted bool, fence protocol.FenceReason) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.isAdmitted, a.fence
}

// advance returns the position that the disk must store, given the newest of its server, or nil.
func (a *admission) advance(newest *history.Position) *history.Position {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isAdmitted && history.ComparePositions(newest, a.source) > 0 && newest.MinLossEpoch <= a.lossEpoch {
		a.source, a.position = newest, newest
	}
	if a.position.GetIncarnation() == 0 {
		return nil
	}
	if a.position.LossEpoch != a.lossEpoch || a.position.LossId != a.lossID {
		a.position = proto.CloneOf(a.position)
		a.position.LossEpoch, a.position.LossId = a.lossEpoch, a.lossID
	}
	return a.position
}

func (a *admission) raiseLossEpoch(epoch, id uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.raiseLossEpochLocked(epoch, id)
}

// FenceDisk implements metaclient.Inventory.
func (m *Manager) FenceDisk(fenced *protocol.FencedDisk) {
	if d := m.findSourceDisk(fenced.Disk); d != nil {
		a := &d.admission
		a.mutex.Lock()
		wasAdmitted, isChanged := a.isAdmitted, a.fence != fenced.Reason
		a.isAdmitted, a.fence = false, fenced.Reason
		a.mutex.Unlock()
		if wasAdmitted {
			d.stopWorkers()
		}
		if isChanged {
			m.config.Logger.Error("disk is out of service", "disk", d.Directory(), "disk_id", fmt.Sprintf("%016x", d.ID()), "error", fenced.Reason.Explain())
		}
	}
}

// describeFence reports a fenced disk as failed.
func (m *Manager) describeFence(status *protocol.DiskStatus) {
	if d := m.findSourceDisk(status.Disk); d != nil {
		if _, fence := d.admission.getState(); fence != protocol.NotFenced {
			status.Health, status.Reason, status.CapacityBytes, status.FreeBytes = protocol.DiskHealth_DISK_HEALTH_FAILED, fence.Explain(), 0, 0
		}
	}
}

// listSourceDisks returns the working disks with these ids whose catalog is open, admitted or not.
func (m *Manager) listSourceDisks(ids []uint64) []*Disk {
	return m.selectDisks(func(d *Disk) bool { return slices.Contains(ids, d.ID()) })
}

func (m *Manager) findSourceDisk(id uint64) *Disk { return cmp.Or(m.listSourceDisks([]uint64{id})...) }

// ListLoadedDisks returns the working disks that have had a grant, and are not fenced.
func (m *Manager) ListLoadedDisks() []*Disk {
	return m.selectDisks(func(d *Disk) bool {
		isAdmitted, _ := d.admission.getState()
		return isAdmitted
	})
}

func (m *Manager) selectDisks(isSelected func(*Disk) bool) []*Disk {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return slices.DeleteFunc(slices.Clone(m.disks), func(d *Disk) bool { return d.catalog == nil || d.Err() != nil || !isSelected(d) })
}

// persistLossEpoch fails with the code Misdirected, so that the caller does not count this server as unresponsive.
func (m *Manager) persistLossEpoch(ctx context.Context, request *protocol.PersistLossEpochRequest) (*protocol.Empty, error) {
	ctx, cancel := context.WithTimeout(ctx, PersistCatalogsTimeout)
	defer cancel()
	m.session.RequestHeartbeat()
	newest := m.witness.GetNewest()
	for ; newest.GetLossEpoch() < request.LossEpoch || newest.GetMinLossEpoch() < request.MinLossEpoch; newest = m.witness.GetNewest() {
		if !async.Sleep(ctx, SettingsPollInterval) {
			return nil, rpc.Errorf(rpc.Misdirected, "the server has not learned of loss epoch %d", request.LossEpoch)
		}
	}
	var lossID uint64
	if newest.GetLossEpoch() == request.LossEpoch {
		lossID = newest.GetLossId()
	}
	for _, survivor := range request.Disks {
		d := m.findGrantedDisk(survivor)
		if d == nil {
			return nil, rpc.Errorf(rpc.Misdirected, "disk %016x is not in service", survivor.Disk)
		}
		d.admission.raiseLossEpoch(request.LossEpoch, lossID)
		position := d.admission.advance(newest)
		if position.GetLossEpoch() < request.LossEpoch || position.GetMinLossEpoch() < request.MinLossEpoch {
			return nil, rpc.Errorf(rpc.Misdirected, "disk %016x has missed a later declaration", survivor.Disk)
		}
		_, err := async.Await(ctx, func(done func(struct{}, error)) {
			d.Tasks().Go(func() { done(struct{}{}, d.catalog.SyncPosition(position)) })
		})
		if err != nil {
			return nil, rpc.Errorf(rpc.Misdirected, "sync the position in %s: %v", d.Directory(), err)
		}
	}
	return new(protocol.Empty), nil
}

func (m *Manager) findGrantedDisk(survivor *protocol.SurvivingDisk) *Disk {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, d := range m.listGrantedDisksLocked() {
		if d.ID() == survivor.Disk && d.grant.Token == survivor.Token {
			return d
		}
	}
	return nil
}
