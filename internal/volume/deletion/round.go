package deletion

import (
	"context"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// defaultRefusalDelay is how long the other replicas have to form a quorum, before a refusal causes further calls.
// Those are not batched, and a server that is starting or has lost a disk refuses every delete.
const defaultRefusalDelay = metaclient.RequestTimeout / 4

// tombstoneRound is the state of one call of ReplicateTombstone.
type tombstoneRound struct {
	service   *Service
	volume    *protocol.Volume
	tombstone pendingTombstone

	// pendingCount is the number of results that have yet to arrive, and safeCount
	// that of the servers that have synced the tombstone or never stored the file.
	pendingCount, safeCount int
	// voterCount and replicaIDs are the arguments of protocol.Volume.HasDeleteQuorum.
	voterCount int
	replicaIDs []uint32
	failures   []error

	// refusals await resolveRefusals. refusalTimeout is nil while there are none.
	refusals       []tombstoneResult
	refusalDelay   time.Duration
	refusalTimeout <-chan time.Time
	// movedVolumes is not nil while findMovedVolume is running.
	movedVolumes <-chan *protocol.Volume
}

func (r *tombstoneRound) addResult(result tombstoneResult) {
	r.pendingCount--
	if result.err == nil {
		r.safeCount, r.replicaIDs = r.safeCount+1, append(r.replicaIDs, result.replicaID)
		if r.service.isDeleteVoter(r.volume, result.target.address) {
			r.voterCount++
		}
		return
	}
	r.failures = append(r.failures, result.err)
	switch code := rpc.CodeOf(result.err); {
	case result.isBatchRefused || code == rpc.Misdirected:
		if r.refusals = append(r.refusals, result); r.refusalTimeout == nil {
			r.refusalTimeout = time.After(r.refusalDelay)
		}
	case code == rpc.NotFound:
		r.safeCount++
	}
}

// resolveRefusals sends the tombstone alone where the refusal may concern another file. After a refusal of
// this file it looks for a move that has ended: its source then refuses, and its learner is a voter.
func (r *tombstoneRound) resolveRefusals(ctx context.Context) {
	s, volume := r.service, r.volume
	for _, refusal := range r.refusals {
		if refusal.isBatchRefused {
			r.pendingCount++
			s.startUnbatchedCall(refusal.target, r.tombstone)
		} else {
			movedVolumes := make(chan *protocol.Volume, 1)
			r.movedVolumes = movedVolumes
			s.workers.Go(func() { movedVolumes <- s.findMovedVolume(ctx, volume) })
		}
	}
	r.refusals, r.refusalTimeout, r.refusalDelay = nil, nil, 0
}

// findMovedVolume returns the current state of volume if a move has ended since, and nil otherwise or after an error.
func (s *Service) findMovedVolume(ctx context.Context, volume *protocol.Volume) *protocol.Volume {
	if _, err := s.session.WaitForBarrier(ctx, time.Now().Add(metaclient.RequestTimeout)); err != nil {
		return nil
	}
	volumes, err := s.session.FindVolumes(ctx, []uint32{volume.GetId()})
	if err != nil {
		return nil
	}
	current := volumes[volume.GetId()]
	for _, member := range current.GetReplicas() {
		wasVoter := func(earlier *protocol.VolumeMember) bool { return earlier.Id == member.Id && earlier.IsVoter() }
		if member.IsVoter() && !slices.ContainsFunc(volume.GetReplicas(), wasVoter) {
			return current
		}
	}
	return nil
}
