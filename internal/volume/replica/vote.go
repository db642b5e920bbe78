package replica

import (
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/copystate"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// Voter is the identity under which a replica has stored an upload.
type Voter struct {
	// Token is the fencing token that the commit must carry.
	Token uint64
	// Incarnation is what Manager.MarkSaved must get.
	Incarnation uint64
}

// GetVoter fails with storage.ErrClosed if the replica may no longer vote.
func (r *Replica) GetVoter() (Voter, error) {
	// A replica is closed before the incarnation changes.
	voter := Voter{Token: r.token, Incarnation: r.manager.incarnation.Load()}
	if r.isClosed.Load() {
		return Voter{}, storage.ErrClosed
	}
	return voter, nil
}

// CheckVote precedes an upload's access to the store. It fails with storage.ErrDeleted,
// or with storage.ErrNotFound for any other key that copystate.Table.CanVote refuses.
func (r *Replica) CheckVote(key uint32) error {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	switch {
	case r.states.CanVote(key, r.describeVoting()):
		return nil
	case r.states.Classify(key).IsDeleted:
		return storage.ErrDeleted
	}
	return storage.ErrNotFound
}

// GetUploadMode returns how an upload may write key.
func (r *Replica) GetUploadMode(key uint32) storage.Mode {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if r.states.CanClaim(key, r.describeVoting()) {
		return storage.Claim
	}
	return storage.Confirm
}

func (r *Replica) describeVoting() copystate.Volume {
	return copystate.Volume{
		IsSealed: r.Volume().State == protocol.VolumeState_VOLUME_STATE_SEALED, TakesCommits: r.takesCommits(),
		KeyFloor: r.getKeyFloor(), HasFencedVotes: r.hasFencedEarlierVotes(),
	}
}

func (r *Replica) takesCommits() bool {
	return r.Volume().State < protocol.VolumeState_VOLUME_STATE_SEALING
}

func (r *Replica) getKeyFloor() uint32 {
	for _, member := range r.Volume().Replicas {
		if member.Id == r.id {
			return member.KeyFloor
		}
	}
	return fileid.KeyLimit
}

// hasFencedEarlierVotes reports whether the replica may have voted under an earlier token,
// in a volume that takes commits. No such vote is committed after the states were first loaded.
func (r *Replica) hasFencedEarlierVotes() bool {
	keyFloor := r.getKeyFloor()
	return r.token != 0 && 0 < keyFloor && keyFloor < fileid.KeyLimit && r.takesCommits()
}

// StartCommit commits a file whose content the holders have fsynced. It calls done
// within a second, with SAVED, DELETED, SEALED or SUPERSEDED. done must not block.
func (r *Replica) StartCommit(key uint32, holders [replicaset.Quorum]metaclient.Holder, size int64, done func(protocol.FileState, error)) {
	r.origin.pendingCommitCount.Add(1)
	r.manager.session.StartCommit(metaclient.Commit{File: r.PackFile(key), Holders: holders, Size: size}, func(state protocol.FileState, err error) {
		if state == protocol.FileState_FILE_STATE_SAVED {
			r.markAcknowledged(key)
		}
		r.origin.pendingCommitCount.Add(-1)
		done(state, err)
	})
}

// MarkSaved is Replica.MarkSaved for the replica that voted with incarnation. If that
// may have been replaced since, a copy that the commit did not name is verified by a repair.
func (m *Manager) MarkSaved(incarnation, file uint64, isNamed bool) {
	volume, key := protocol.UnpackFile(file)
	switch replica := m.Get(volume); {
	case replica == nil:
	case m.incarnation.Load() == incarnation:
		replica.MarkSaved(key, isNamed)
	case !isNamed:
		replica.AddMissedKey(key)
	}
}
