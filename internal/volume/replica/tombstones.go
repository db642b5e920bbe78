package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// A delete is acknowledged only once two catalogs have synced its tombstone. So
// a rebuild of the metadata finds it after any power loss, and with any one replica absent.
const (
	// The syncs for deletes pause for syncPauseFactor times their duration, which leaves the disk to the uploads.
	syncPauseFactor = 3
	maxSyncPause    = 100 * time.Millisecond
)

// syncQueue lets the deletes of a disk share the syncs of its catalog, and the calls to their replicas.
type syncQueue struct {
	wake  async.Signal
	mutex sync.Mutex
	next  *syncRound // nil if nobody waits.
	// calls maps a tombstoneTarget to its *async.Coalescer[[]pendingTombstone].
	calls sync.Map
}

type syncRound struct {
	done chan struct{}
	err  error
}

// waitForSync returns the result of a sync that starts after the call.
func (q *syncQueue) waitForSync(ctx context.Context) error {
	q.mutex.Lock()
	if q.next == nil {
		q.next = &syncRound{done: make(chan struct{})}
		q.wake.Notify()
	}
	round := q.next
	q.mutex.Unlock()
	select {
	case <-round.done:
		return round.err
	case <-ctx.Done():
		return errors.New("the disk has not synced its catalog")
	}
}

func (m *Manager) runTombstoneSyncs(ctx context.Context, d *disk) {
	for queue := &d.tombstoneSyncs; ; {
		select {
		case <-queue.wake:
		case <-ctx.Done():
			return
		}
		queue.mutex.Lock()
		round := queue.next
		queue.next = nil
		queue.mutex.Unlock()
		startTime := time.Now()
		round.err = d.catalog.SyncNow(d.getPosition)
		close(round.done)
		async.Sleep(ctx, min(syncPauseFactor*time.Since(startTime), maxSyncPause))
	}
}

// ReplicateTombstone follows the commit of a delete of file. It returns nil once two witnesses among
// the servers at addresses, which are those of volume, have synced the tombstone. It also does
// if each server has either synced it or never stored the file, since a rebuild then finds no copy.
func (m *Manager) ReplicateTombstone(ctx context.Context, file uint64, volume *protocol.Volume, addresses []string) error {
	ctx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
	defer cancel()
	replicaCount, safeCount, witnessCount := max(len(addresses), len(volume.GetReplicas()), replicaset.VoterCount), 0, 0
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	witnessResults, targetResults := make(chan tombstoneResult, len(addresses)), make(chan tombstoneResult, len(addresses))
	for _, address := range addresses {
		results := targetResults
		if m.isWitness(volume, address) {
			results = witnessResults
		}
		m.startPersistTombstone(tombstoneTarget{address, volume.FindNewestDiskAt(address)}, pendingTombstone{file, results})
	}
	var failures []error
	var replicaIDs []uint32
	var movedVolumes chan *protocol.Volume // Not nil while a lookup is in progress.
	for pendingCount := len(addresses); (pendingCount > 0 || movedVolumes != nil) && ctx.Err() == nil; {
		var result tombstoneResult
		select {
		case moved := <-movedVolumes:
			if moved != nil {
				return m.ReplicateTombstone(ctx, file, moved, m.listMemberAddresses(moved))
			}
			movedVolumes = nil
			continue
		case result = <-witnessResults:
			if result.err == nil {
				witnessCount++
			}
		case result = <-targetResults:
		case <-ctx.Done():
			result.err = fmt.Errorf("%d of the servers %v have not answered", pendingCount, addresses)
		}
		pendingCount--
		if replicaIDs = append(replicaIDs, result.replicaID); volume.HasDeleteQuorum(witnessCount, replicaIDs) {
			return nil
		}
		err := result.err
		if err == nil || rpc.CodeOf(err) == rpc.NotFound {
			safeCount++
		}
		if err != nil {
			failures = append(failures, err)
		}
		// The source of a move refuses once the move has ended, which makes the target a witness.
		if rpc.CodeOf(err) == rpc.Misdirected {
			lookupResult := make(chan *protocol.Volume, 1)
			movedVolumes = lookupResult
			go func() { lookupResult <- m.findMovedVolume(ctx, volume) }()
		}
	}
	if safeCount == replicaCount {
		return nil
	}
	return rpc.Errorf(rpc.Unavailable, "the file is deleted, but fewer than %d replicas have recorded that, counting a move as one, so repeat the delete: %v; "+
		"for a server that is lost, run smalti admin drain --no-wait", replicaset.Quorum, failures)
}

// findMovedVolume returns the current state of volume if a move has ended since, and nil otherwise or after an error.
func (m *Manager) findMovedVolume(ctx context.Context, volume *protocol.Volume) *protocol.Volume {
	if _, err := m.session.WaitForBarrier(ctx, time.Now().Add(metaclient.RequestTimeout)); err != nil {
		return nil
	}
	volumes, err := m.session.FindVolumes(ctx, []uint32{volume.GetId()})
	if err != nil {
		return nil
	}
	current := volumes[volume.GetId()]
	for _, member := range current.GetReplicas() {
		wasWitness := func(earlier *protocol.VolumeMember) bool { return earlier.Id == member.Id && earlier.IsVoter() }
		if member.IsVoter() && !slices.ContainsFunc(volume.GetReplicas(), wasWitness) {
			return current
		}
	}
	return nil
}

func (m *Manager) listMemberAddresses(volume *protocol.Volume) []string {
	addresses := make([]string, len(volume.Replicas))
	for index, member := range volume.Replicas {
		if addresses[index] = member.Location.GetAddress(); member.Server == m.session.ServerID() {
			addresses[index] = m.session.Address()
		}
	}
	return addresses
}

// isWitness reports whether the server at address counts for a delete, whichever replica it answers for.
// The target of a move counts only through protocol.Volume.HasDeleteQuorum.
func (m *Manager) isWitness(volume *protocol.Volume, address string) bool {
	return slices.ContainsFunc(volume.GetReplicas(), func(member *protocol.VolumeMember) bool {
		isLocal := member.Server == m.session.ServerID() && address == m.session.Address()
		return (isLocal || member.Location.GetAddress() == address) && volume.HasWitnessAt(member.Location.GetAddress())
	})
}

func (m *Manager) callPersistTombstones(ctx context.Context, address string, request *protocol.DeleteRequest) (response *protocol.PersistResponse, err error) {
	if address == m.session.Address() {
		response, err = m.persistTombstones(ctx, request)
	} else {
		response, err = protocol.PersistTombstones.Call(ctx, m.config.Peers.Client(address), request)
	}
	if err == nil {
		return response, nil
	}
	return nil, fmt.Errorf("%s: %w", address, err)
}

func (m *Manager) persistTombstones(ctx context.Context, request *protocol.DeleteRequest) (*protocol.PersistResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
	defer cancel()
	replicas, err := m.persistDeletes(ctx, request.Files, request.ExpectedDisk)
	if errors.Is(err, storage.ErrNoRecord) {
		return nil, rpc.Errorf(rpc.NotFound, "%v", err)
	} else if err != nil {
		// With this code, the caller does not count this server as unresponsive.
		return nil, rpc.Errorf(rpc.Misdirected, "%v", err)
	}
	return newPersistResponse(replicas...), nil
}

// replicaKeys are keys of one replica.
type replicaKeys struct {
	*Replica
	keys []uint32
}

func (m *Manager) persistDeletes(ctx context.Context, files []uint64, expectedDisk uint64) (replicas []*Replica, err error) {
	keysByVolume := map[uint32][]uint32{}
	for _, file := range files {
		volume, key := protocol.UnpackFile(file)
		keysByVolume[volume] = append(keysByVolume[volume], key)
	}
	var deletes []replicaKeys
	for _, volume := range slices.Sorted(maps.Keys(keysByVolume)) {
		r, err := m.Resolve(ctx, volume)
		if errors.Is(err, ErrDropped) {
			err = m.persistDrop(ctx, volume)
		} else if err == nil {
			deletes = append(deletes, replicaKeys{r, keysByVolume[volume]})
		}
		if err != nil {
			return nil, err
		}
	}
	// The caller may follow a diverged history, in which a key is that of another file.
	m.lookUpDeletes(ctx, deletes)
	for _, part := range deletes {
		if err := part.checkExpectedDisk(expectedDisk); err != nil {
			return nil, err
		}
		for _, key := range part.keys {
			if !part.IsDeleted(key) {
				return nil, fmt.Errorf("the metadata nodes have not confirmed the delete of key %d of volume %d", key, part.volumeID)
			}
		}
		part.disk.catalog.AddTombstones(part.volumeID, part.keys) // A concurrent markDeleted may not have done so yet.
		replicas = append(replicas, part.Replica)
	}
	return replicas, syncDeletes(ctx, deletes)
}

// checkExpectedDisk fails if a caller that has not learned of the move to r would count r as the move's source.
func (r *Replica) checkExpectedDisk(expectedDisk uint64) error {
	member := r.Volume().FindMember(r.id)
	if expectedDisk != 0 && member.IsLearner() && member.Disk != expectedDisk {
		return rpc.Errorf(rpc.Misdirected, "replica %d of volume %d is the target of a move, and is not on disk %016x", r.id, r.volumeID, expectedDisk)
	}
	return nil
}

// lookUpDeletes applies one lookup of all keys that are not known to be deleted. A failure leaves them so.
func (m *Manager) lookUpDeletes(ctx context.Context, deletes []replicaKeys) {
	var files []uint64
	unknownKeys := make([][]uint32, len(deletes))
	for index, part := range deletes {
		unknownKeys[index] = slices.DeleteFunc(slices.Clone(part.keys), part.IsDeleted)
		for _, key := range unknownKeys[index] {
			files = append(files, part.packFile(key))
		}
	}
	if len(files) == 0 {
		return
	}
	records, err := m.session.LookupFiles(ctx, files)
	if err != nil || len(records) != len(files) {
		return
	}
	for index, keys := range unknownKeys {
		deletes[index].applyRecords(ctx, keys, records[:len(keys)])
		records = records[len(keys):]
	}
}

// syncDeletes makes the tombstones durable that the catalogs have for deletes. It returns storage.ErrNoRecord only if no key has another error.
func syncDeletes(ctx context.Context, deletes []replicaKeys) error {
	results := map[*disk]error{}
	var writes errgroup.Group
	var lacksRecord atomic.Bool
	for _, part := range deletes {
		err, isSynced := results[part.disk]
		if !isSynced {
			err = part.disk.tombstoneSyncs.waitForSync(ctx)
			results[part.disk] = err
		}
		if err == nil {
			continue
		} else if vfs.ClassifyError(err) != vfs.ClassNoSpace {
			return err
		}
		// A rebuild also reads the tombstones of the store.
		for _, key := range part.keys {
			part.retainIfOpen(key)
			writes.Go(func() error {
				_, err := async.Await(ctx, func(done func(struct{}, error)) {
					part.disk.Tasks().Go(func() { done(struct{}{}, part.store.PersistDelete(key)) })
				})
				if errors.Is(err, storage.ErrNoRecord) {
					lacksRecord.Store(true)
					return nil
				}
				return err
			})
		}
	}
	if err := writes.Wait(); err != nil || !lacksRecord.Load() {
		return err
	}
	return storage.ErrNoRecord
}

func (m *Manager) persistDrop(ctx context.Context, volume uint32) error {
	if _, err := m.session.WaitForBarrier(ctx, time.Now().Add(metaclient.RequestTimeout)); err != nil {
		return err
	}
	for _, d := range m.listLoadedDisks() {
		if d.catalog.GetVolume(volume).IsDropped() {
			return d.tombstoneSyncs.waitForSync(ctx)
		}
	}
	return fmt.Errorf("no catalog has the drop of volume %d", volume)
}

// listAddresses returns those of the volume's servers, starting with this one.
func (r *Replica) listAddresses() []string {
	addresses := []string{r.manager.session.Address()}
	for _, member := range r.Volume().Replicas {
		if member.Server != r.manager.session.ServerID() {
			addresses = append(addresses, member.Location.GetAddress())
		}
	}
	return addresses
}
