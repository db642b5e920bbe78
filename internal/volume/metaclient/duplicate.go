package metaclient

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// A process that is cloned with its memory, or resumed from a snapshot of it, shares its registration and its
// tokens with the other copy. It recognizes that by a heartbeat in the log that it has not sent.

var errDuplicated = errors.New("the metadata has a heartbeat of this process that it did not send, so it was cloned or resumed from a " +
	"snapshot of its memory; stop every copy of it, and then start one")

// nonceLog has the nonces of the heartbeats from the last that was seen in the log.
type nonceLog struct {
	mutex sync.Mutex
	// nonces[i] is that of the sequence number droppedCount+i+1.
	nonces       []uint64
	droppedCount uint64
}

// drawNonce must be called once for each sequence number. The kernel reseeds its generator when a hypervisor signals a clone or a resume.
func (l *nonceLog) drawNonce() uint64 {
	var random [8]byte
	rand.Read(random[:])
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.nonces = append(l.nonces, binary.LittleEndian.Uint64(random[:]))
	return l.nonces[len(l.nonces)-1]
}

// isForeign reports whether another process has sent a heartbeat of this one's registration.
func (l *nonceLog) isForeign(sequence, nonce uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if sequence <= l.droppedCount {
		return false
	}
	index := sequence - l.droppedCount - 1
	if index >= uint64(len(l.nonces)) {
		return true
	}
	l.nonces, l.droppedCount = l.nonces[index:], sequence-1
	return nonce != 0 && nonce != l.nonces[0]
}

// checkDuplicate halts the session, and fails from then on, if changes shows another copy of this process.
func (s *Session) checkDuplicate(changes *protocol.SyncResponse) error {
	state := &s.heartbeats
	if changes.HeartbeatRegistration == s.registration.slot.Load() && state.nonces.isForeign(changes.HeartbeatSequence, changes.HeartbeatNonce) &&
		!state.isDuplicate.Swap(true) {
		s.inventory.MarkDisksOutdated()
		_ = s.halt(errDuplicated) // It returns its argument.
	}
	if state.isDuplicate.Load() {
		return rpc.Errorf(rpc.Unavailable, "%v", errDuplicated)
	}
	return nil
}
