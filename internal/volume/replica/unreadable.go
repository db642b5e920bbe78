package replica

import (
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// unreadableGracePeriod is how long a copy must stay unreadable, on a disk that passes its probes, before it counts as corrupt.
const unreadableGracePeriod = 5 * time.Minute

// readFaultSet has the copies whose read faults have delayed a decision.
type readFaultSet struct {
	mutex     sync.Mutex
	faults    map[copyID]readFault
	pruneTime time.Time
}

type copyID struct {
	store *storage.ReplicaStore // A disk that is opened again has new ones.
	key   uint32
}

type readFault struct{ firstTime, lastTime time.Time }

// IsCopyCorrupt reports whether err, the result of reading a copy, shows that its bytes are lost.
func (m *Manager) IsCopyCorrupt(store *storage.ReplicaStore, key uint32, err error) bool {
	if !errors.Is(err, storage.ErrUnreadable) {
		return errors.Is(err, storage.ErrCorrupt)
	}
	return m.readFaults.recordFault(copyID{store, key}) >= unreadableGracePeriod
}

// recordFault returns the time since the first fault of the copy. It forgets a copy that has had none for an hour.
func (s *readFaultSet) recordFault(id copyID) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if s.faults == nil {
		s.faults = map[copyID]readFault{}
	}
	if now.Sub(s.pruneTime) > unreadableGracePeriod {
		maps.DeleteFunc(s.faults, func(_ copyID, fault readFault) bool { return now.Sub(fault.lastTime) > time.Hour })
		s.pruneTime = now
	}
	fault, isKnown := s.faults[id]
	if !isKnown {
		fault.firstTime = now
	}
	s.faults[id] = readFault{fault.firstTime, now}
	return now.Sub(fault.firstTime)
}

// listEvidenceKeys returns the keys of store for a recovery, which takes any other key for one that the replica never had.
func listEvidenceKeys(store *storage.ReplicaStore) (stored, tombstones bitmap.Bitmap, err error) {
	if err = store.Disk().CheckJournalsReplayed(); err == nil {
		if stored, tombstones, err = store.ListAllKeys(); !errors.Is(err, storage.ErrUnscanned) {
			return stored, tombstones, err
		}
	}
	return nil, nil, rpc.Errorf(rpc.Unavailable, "the files of replica %v in %s cannot all be listed: %v; try again, or stop this server until the recovery is done",
		store.ID(), store.Disk().Directory(), err)
}

// QuarantineCopy makes the content of key durable outside the store, as far as it is intact. It fails while a read fault may still end.
func (m *Manager) QuarantineCopy(d *Disk, store *storage.ReplicaStore, scheme *digest.Scheme, key uint32) error {
	local, err := store.Open(key)
	if m.IsCopyCorrupt(store, key, err) {
		return nil
	} else if err != nil {
		return err
	}
	defer local.Close()
	path, err := d.quarantine.WriteCopy(store.ID().Volume, key, scheme, local, func(err error) bool { return m.IsCopyCorrupt(store, key, err) })
	if err != nil {
		return err
	}
	m.metrics.quarantinedFiles.Inc()
	m.config.Logger.Warn("a copy differs from the committed content; it is kept until its id is deleted",
		"volume", store.ID().Volume, "key", key, "path", path)
	return nil
}
