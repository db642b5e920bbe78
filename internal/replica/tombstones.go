package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/async"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
	"github.com/mosaic-lens/smalti/internal/session"
	"github.com/mosaic-lens/smalti/internal/version"
	"github.com/mosaic-lens/smalti/internal/vfs"
)

// A delete is acknowledged only once two catalogs have synced its tombstone. So
// a rebuild of the metadata finds it after any power loss, and with any one replica absent.
const (
	tombstoneQuorum = 2
	// The syncs for deletes pause for syncPauseFactor times their duration, which leaves the disk to the uploads.
	syncPauseFactor = 3
	maxSyncPause    = 100 * time.Millisecond
)

// syncQueue lets the deletes of a disk share the syncs of its catalog.
type syncQueue struct {
	wake  async.Signal
	mutex sync.Mutex
	next  *syncRound // nil if nobody waits.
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
		d.catalog.Version.Raise(m.config.Version.Get())
		round.err = d.catalog.SyncNow(m.witness.GetNewest)
		close(round.done)
		async.Sleep(ctx, min(syncPauseFactor*time.Since(startTime), maxSyncPause))
	}
}

// ReplicateTombstone follows the commit of a delete of file. It returns nil
// once two of the servers at addresses, which are those of its volume, have synced the tombstone.
func (m *Manager) ReplicateTombstone(ctx context.Context, file uint64, addresses []string) error {
	if m.config.Version.Get() < version.Cluster2 {
		return nil // There is no catalog, and no rebuild.
	}
	ctx, cancel := context.WithTimeout(ctx, session.RequestTimeout)
	defer cancel()
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	request, results := &protocol.DeleteRequest{Files: []uint64{file}}, make(chan error, len(addresses))
	for _, address := range addresses {
		go func() { results <- m.callPersistTombstones(ctx, address, request) }()
	}
	var failures []error
	for index := range addresses {
		if err := <-results; err != nil {
			failures = append(failures, err)
		} else if index+1-len(failures) == tombstoneQuorum {
			return nil
		}
	}
	return rpc.Errorf(rpc.Unavailable, "the file is deleted, but fewer than %d replicas have recorded that, so repeat the delete: %v", tombstoneQuorum, failures)
}

func (m *Manager) callPersistTombstones(ctx context.Context, address string, request *protocol.DeleteRequest) (err error) {
	if address == m.session.Address() {
		_, err = m.persistTombstones(ctx, request)
	} else {
		_, err = protocol.PersistTombstones.Call(ctx, m.config.Peers.Client(address), request)
	}
	// A server of release 0.2.0 syncs the tombstone within a second, and cannot be asked to do so earlier.
	if err == nil || rpc.CodeOf(err) == rpc.Unimplemented && m.config.Version.Get() < version.Cluster3 {
		return nil
	}
	return fmt.Errorf("%s: %w", address, err)
}

func (m *Manager) persistTombstones(ctx context.Context, request *protocol.DeleteRequest) (*protocol.Empty, error) {
	ctx, cancel := context.WithTimeout(ctx, session.RequestTimeout)
	defer cancel()
	for _, file := range request.Files {
		if err := m.persistTombstone(ctx, file); err != nil {
			// With this code, the caller does not count this server as unresponsive.
			return nil, rpc.Errorf(rpc.Misdirected, "%v", err)
		}
	}
	return new(protocol.Empty), nil
}

func (m *Manager) persistTombstone(ctx context.Context, file uint64) error {
	volume, key := protocol.UnpackFile(file)
	r, err := m.Resolve(ctx, volume)
	if errors.Is(err, ErrDropped) {
		return m.persistDrop(ctx, volume)
	} else if err != nil {
		return err
	}
	// The caller may follow a diverged history, in which the key is that of another file.
	if !r.isDeletedNow(ctx, key) {
		return fmt.Errorf("the metadata nodes have not confirmed the delete of key %d of volume %d", key, volume)
	}
	r.disk.catalog.AddTombstones(volume, []uint32{key}) // A concurrent markDeleted may not have done so yet.
	if err := r.disk.tombstoneSyncs.waitForSync(ctx); vfs.ClassifyError(err) != vfs.ClassNoSpace {
		return err
	}
	// A rebuild also reads the tombstones of the store.
	_, err = async.Await(ctx, func(done func(struct{}, error)) {
		r.disk.Tasks().Go(func() { done(struct{}{}, r.store.PersistDelete(key)) })
	})
	return err
}

func (m *Manager) persistDrop(ctx context.Context, volume uint32) error {
	if _, err := m.session.WaitForBarrier(ctx, time.Now().Add(session.RequestTimeout)); err != nil {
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
