package replica

import (
	"context"
	"sync"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/readstate"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/copystate"
)

// intentTable has the keys whose delete the replicas of a disk have begun to coordinate. The log may commit such
// a delete at any time while the disk keeps its token, so a key stays even after a failure, and outlasts a Replica.
type intentTable struct {
	mutex sync.RWMutex
	keys  map[storage.ReplicaID]bitmap.Bitmap
}

func (t *intentTable) add(id storage.ReplicaID, key uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.keys == nil {
		t.keys = map[storage.ReplicaID]bitmap.Bitmap{}
	}
	keys := t.keys[id]
	keys.Add(key)
	t.keys[id] = keys
}

func (t *intentTable) contains(id storage.ReplicaID, key uint32) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.keys[id].Contains(key)
}

func (t *intentTable) removeReplica(id storage.ReplicaID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.keys, id)
}

// CommitDelete commits the tombstone of key with r as its coordinator, within a second.
// From the call on, no replica of the volume serves key without the log.
func (r *Replica) CommitDelete(ctx context.Context, key uint32) error {
	if err := r.checkPredecessorsFenced(); err != nil {
		return err
	}
	r.disk.deleteIntents.add(r.store.ID(), key)
	if err := r.manager.session.Delete(ctx, r.PackFile(key), &protocol.DeleteCoordinator{Replica: r.id, Token: r.token}); err != nil {
		return err
	}
	r.MarkDeleted([]uint32{key})
	return nil
}

// ComputeSetFingerprint identifies the replica set of volume, which is a result of Volume.
func (r *Replica) ComputeSetFingerprint(volume *protocol.Volume) uint64 {
	return volume.ComputeSetFingerprint(r.manager.witness.GetRecoveryCount())
}

// ReportFile is Replica.ReportKey for the replica with replicaID. The open replica answers for a colocated one,
// which gets no tombstones, and whose copies are not verified.
func (m *Manager) ReportFile(file uint64, replicaID uint32, setFingerprint uint64) (readstate.Report, []uint64) {
	volumeID, key := protocol.UnpackFile(file)
	open := m.Get(volumeID)
	if open == nil {
		return readstate.ReportOtherSet, nil
	} else if open.id == replicaID {
		return open.ReportKey(key, setFingerprint)
	}
	// A disk becomes usable after a listing that has discarded the file states of open. So those have the deletes of its earlier servers.
	d, token := m.findColocatedDisk(open.Volume().FindMember(replicaID))
	if d == nil {
		return readstate.ReportOtherSet, nil
	}
	report, tokens := open.reportKeyAs(key, setFingerprint, replicaID, token)
	if report >= readstate.ReportUnverified && d.deleteIntents.contains(storage.ReplicaID{Volume: volumeID, Replica: replicaID}, key) {
		report = readstate.ReportInDoubt
	}
	return min(report, readstate.ReportUnverified), tokens
}

// findColocatedDisk returns the usable disk of member, which may be nil, and the token of its grant.
func (m *Manager) findColocatedDisk(member *protocol.VolumeMember) (d *Disk, token uint64) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if d = m.findUsableDiskLocked(member.GetDisk()); d == nil || member.GetServer() != m.session.ServerID() {
		return nil, 0
	}
	return d, d.grant.Token
}

// ReportKey returns what r knows of key, for a caller that knows the replica set with setFingerprint,
// and the tokens of protocol.ReplicaTokens. It does no I/O.
func (r *Replica) ReportKey(key uint32, setFingerprint uint64) (readstate.Report, []uint64) {
	return r.reportKeyAs(key, setFingerprint, r.id, r.token)
}

func (r *Replica) reportKeyAs(key uint32, setFingerprint uint64, replicaID uint32, token uint64) (readstate.Report, []uint64) {
	hasLease := !r.manager.session.IsOutageReadLeaseExpired() // It precedes Volume, which is then as recent as the lease.
	volume := r.Volume()
	facts := readstate.ReplicaKey{
		IsSettled: volume.Membership.IsSettled(), IsDisputed: r.IsDisputed(key) && !volume.IsWaived, HasDeleteIntent: r.disk.deleteIntents.contains(r.store.ID(), key),
		// PermitsPeerReads follows Volume, since it also waits for the tombstones that came with volume.
		HasAllTombstones: hasLease && r.manager.session.PermitsPeerReads() && !r.needsDropSearch() && r.CheckAnonymousDrop() == nil,
	}
	r.mutex.RLock()
	class := r.states.Classify(key)
	facts.HasAllTombstones = facts.HasAllTombstones && r.states.Phase() == copystate.Current
	facts.IsDeleted, facts.IsVerified = class.IsDeleted, class.Proof == copystate.Verified || r.stripe.committed.Contains(key)
	r.mutex.RUnlock()
	facts.IsInSet = volume.PermitsPeerReads() && r.ComputeSetFingerprint(volume) == setFingerprint && !r.isClosed.Load()
	return facts.Report(), r.manager.fences.listTokens(volume, replicaID, token)
}
