package replica

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/copystate"
)

// Replica is this server's replica of one volume. It is safe for concurrent use.
type Replica struct {
	manager      *Manager
	volumeID, id uint32
	token        uint64 // Of the disk's grant.
	signer       fileid.Signer
	digestScheme *digest.Scheme
	disk         *Disk
	store        *storage.ReplicaStore
	volume       atomic.Pointer[protocol.Volume]
	stripe       stripeState
	// isClosed is set when the replica is retired or its disk loses its grant. From
	// then on it gets no tombstones, so its states are stale.
	isClosed atomic.Bool
	// isMoveSynced is set once a learner may acknowledge deletes.
	isMoveSynced atomic.Bool
	// anonymousDropReporter is the id of a replica for which hasAnonymousDrop is true, or 0.
	anonymousDropReporter atomic.Uint32
	hasSearchedDrops      atomic.Bool
	// fenceTime is the time from which the predecessors of the replica serve no read, or nil if it has none to wait for.
	fenceTime atomic.Pointer[time.Time]

	origin        origin
	confirmation  confirmation
	status        reportedStatus
	hasRepairHint atomic.Bool
	missed        missedKeys
	unrepaired    unrepairedKeys
	unreported    []uint32 // Guarded by the mutex of Manager.reports.
	comparisons   singleflight.Group

	// mutex guards the remaining fields.
	mutex  sync.RWMutex
	states copystate.Table
	marks  pendingMarks
	// loading is closed when the load that reads wait for ends.
	loading chan struct{}
}

func newReplica(manager *Manager, volume *protocol.Volume, d *Disk, store *storage.ReplicaStore) *Replica {
	replica := &Replica{
		manager: manager, volumeID: volume.Id, id: store.ID().Replica,
		token: d.grant.Token, states: copystate.NewTable(d.lineage.isDiverged(volume.Id)),
		signer: fileid.NewSigner(volume.Id, volume.Secret), disk: d, store: store,
		digestScheme: digest.NewScheme(volume.FormatVersion(), volume.Secret),
	}
	replica.volume.Store(volume)
	replica.stripe.isIndex = volume.FindMember(replica.id).GetIsIndex()
	replica.recordComparedMarks()
	if replica.hasAnonymousDrop() {
		replica.anonymousDropReporter.Store(replica.id)
		manager.workers.Go(replica.runAnonymousDropReports)
	} else if replica.needsDropSearch() {
		manager.workers.Go(replica.runDropSearch)
	}
	return replica
}

// ID returns the replica's id within its volume.
func (r *Replica) ID() uint32 { return r.id }

// VolumeID returns the id of the replica's volume.
func (r *Replica) VolumeID() uint32 { return r.volumeID }

// Disk returns the disk that has the replica's store.
func (r *Replica) Disk() *Disk { return r.disk }

// IsClosed reports whether the replica is retired, or its disk has lost its grant.
func (r *Replica) IsClosed() bool { return r.isClosed.Load() }

// RequestRepair has a file repaired in the background. localErr is the error of the local copy, or nil if it has other content.
func (r *Replica) RequestRepair(key uint32, localErr error) { r.manager.startRepair(r, key, localErr) }

// Volume returns the latest ordered state of the volume. The caller must not modify it.
func (r *Replica) Volume() *protocol.Volume { return r.volume.Load() }

// IsIssued reports whether the metadata tier issued id for this volume.
func (r *Replica) IsIssued(id fileid.ID) bool { return r.signer.Verify(id) }

// SetRepairHint notes that the replica probably lacks saved files, or has not reported them.
func (r *Replica) SetRepairHint() {
	r.hasRepairHint.Store(true)
	r.manager.changed.Notify()
}

// TakeRepairHint returns and clears the hint of SetRepairHint.
func (r *Replica) TakeRepairHint() bool { return r.hasRepairHint.Swap(false) }

// IsDeleted reports whether the replica knows of a tombstone for key.
func (r *Replica) IsDeleted(key uint32) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.states.Classify(key).IsDeleted
}

// MarkSaved records that the content which this process confirmed for key is
// committed. If the commit did not name this replica, it reports the copy.
func (r *Replica) MarkSaved(key uint32, isNamed bool) {
	r.markVote(key)
	if !isNamed {
		r.manager.queueReport(r, key)
	}
}

// MarkVerified records that the local copy of key has the committed content.
func (r *Replica) MarkVerified(key uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.states.Apply(copystate.Proved{Key: key})
	r.queueMarkLocked(key)
}

// MarkDeleted takes ownership of keys.
func (r *Replica) MarkDeleted(keys []uint32) {
	r.mutex.Lock()
	keys = slices.DeleteFunc(keys, r.states.DeletedKeys().Contains)
	r.states.Apply(copystate.Deleted{Keys: keys})
	r.mutex.Unlock()
	if len(keys) > 0 {
		r.disk.catalog.AddTombstones(r.volumeID, keys)
	}
	r.startTombstones(keys)
}

// pinLocked ignores a digest of the wrong length, which is an absent one.
func (r *Replica) pinLocked(key uint32, digest []byte) {
	if len(digest) != copystate.DigestSize && len(digest) != 2*copystate.DigestSize {
		return
	}
	r.states.Apply(copystate.Pinned{Key: key, Content: digest})
	r.disk.catalog.PinDigest(r.volumeID, key, digest)
}

// GetPinned returns nil if key is not pinned.
func (r *Replica) GetPinned(key uint32) copystate.ContentID {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.states.Pins()[key]
}

// IsVerified reports whether a local copy with the given digest is the committed content.
// The caller read the copy first: repair pins a digest before it replaces a
// copy, so a copy that was opened before the replacement is still refused.
func (r *Replica) IsVerified(key uint32, digest storage.Digest) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.isVerifiedLocked(key, digest)
}

func (r *Replica) isVerifiedLocked(key uint32, digest storage.Digest) bool {
	return r.states.HasSavedContent(key, digest, r.ContradictsMark(key, digest)) || r.isEncodedLocked(key, digest)
}

// PackFile returns protocol.PackFile for a key of the volume.
func (r *Replica) PackFile(key uint32) uint64 { return protocol.PackFile(r.volumeID, key) }

// IsLive reports whether a local copy may be served, given a barrier with no pending delete for it.
func (r *Replica) IsLive(key uint32, digest storage.Digest) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.isVerifiedLocked(key, digest) && !r.states.Classify(key).IsDeleted && !r.isClosed.Load()
}

// WasVerified reports whether a local copy of key has had the committed content, whatever its digest is now.
func (r *Replica) WasVerified(key uint32) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.states.Classify(key).Proof == copystate.Verified
}

// PinDigest commits the digest of a file before its local copy is replaced. If
// the disk is later rolled back to that copy, the pin shows that it lost, also after a loss of the metadata.
func (r *Replica) PinDigest(ctx context.Context, key uint32, saved copystate.ContentID) error {
	err := r.manager.session.ReportHeld(ctx, &protocol.HeldKeys{
		Volume: r.volumeID, Replica: r.id, Token: r.token, PinnedDigests: []*protocol.PinnedDigest{{Key: key, Digest: saved}},
	})
	if err != nil {
		return err
	}
	r.mutex.Lock()
	r.pinLocked(key, saved)
	r.mutex.Unlock()
	return r.manager.SyncCatalog(r.disk)
}

// ListAddresses returns those of the volume's servers, starting with this one.
func (r *Replica) ListAddresses() []string {
	addresses := []string{r.manager.session.Address()}
	for _, member := range r.Volume().Replicas {
		if member.Server != r.manager.session.ServerID() {
			addresses = append(addresses, member.Location.GetAddress())
		}
	}
	return addresses
}
