package replica

import "sync"

// maxMissedKeyCount bounds the keys that wait for maintenance. A comparison finds the others.
const maxMissedKeyCount = 1024

// missedKeys are saved files that a replica did not confirm, as their coordinators have reported.
type missedKeys struct {
	mutex sync.Mutex
	keys  []uint32
}

// AddMissedKey notes that the upload of key was saved without a valid vote of this replica, so that no copy is in flight.
func (r *Replica) AddMissedKey(key uint32) {
	r.missed.mutex.Lock()
	if len(r.missed.keys) < maxMissedKeyCount {
		r.missed.keys = append(r.missed.keys, key)
	}
	r.missed.mutex.Unlock()
	r.SetRepairHint()
}

// TakeMissedKeys returns and forgets the keys of AddMissedKey.
func (r *Replica) TakeMissedKeys() (keys []uint32) {
	r.missed.mutex.Lock()
	defer r.missed.mutex.Unlock()
	keys, r.missed.keys = r.missed.keys, nil
	return keys
}
