package confirmation

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/readstate"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// lastReplicaTimeout is how long a question about a key waits for a commit mark on the other replicas, once enough have denied the key.
const lastReplicaTimeout = timeouts.Ping

// IsVolumeConfirmed reports whether heartbeats have confirmed a volume. It is true of one that does not exist.
func (s *Service) IsVolumeConfirmed(id uint32) bool {
	if id >= s.config.State.GetLastRestart().GetNextVolume() {
		return true
	}
	status, found := s.config.State.GetVolumeStatus(id)
	return !found || s.config.State.IsVolumeConfirmed(status)
}

// replicaAnswers has what the replicas of a volume have reported or answered.
type replicaAnswers struct {
	volume *metadata.Volume
	// hasConfirmed is parallel to volume.Replicas.
	hasConfirmed []bool
	voters       [replicaset.VoterCount]readstate.Evidence
	// isCommitted is set if a replica other than an initial voter has shown readstate.CopyCommitted.
	isCommitted bool
}

func (a *replicaAnswers) hasQuorum() bool {
	return a.volume.HasConfirmationQuorum(func(index int) bool { return a.hasConfirmed[index] })
}

func (a *replicaAnswers) mayBeSaved() bool { return a.isCommitted || readstate.MayBeSaved(a.voters) }

func (a *replicaAnswers) addResponse(replicaIndex int, response *protocol.ConfirmResponse) {
	a.hasConfirmed[replicaIndex] = true
	evidence := readstate.Evidence{Copy: readstate.CopyAbsent, IsUnacknowledged: response.IsUnacknowledged}
	switch {
	case response.MayBeSaved && !response.LacksProof:
		evidence.Copy = readstate.CopyCommitted
	case response.MayBeSaved && !a.volume.IsRebuilt(): // A rebuild has judged the copies.
		evidence.Copy = readstate.CopyStored
	}
	if id := a.volume.Replicas[replicaIndex].ID; replicaset.IsInitial(id) {
		a.voters[id-1] = evidence
	} else if evidence.Copy == readstate.CopyCommitted {
		a.isCommitted = true
	}
}

// ConfirmVolume returns nil once enough replicas have confirmed a volume. It asks those whose heartbeats do not suffice. Unless key is nil,
// it also returns readstate.Key.MayBeSaved. Only a later read round has the commands that the replicas have repeated.
func (s *Service) ConfirmVolume(ctx context.Context, deadline time.Time, id uint32, key *uint32) (mayBeSaved bool, err error) {
	state := s.config.State
	restart := state.GetLastRestart()
	status, found := state.GetVolumeStatus(id)
	if !found || !state.MayLackCommits(status.Volume) {
		key = nil
	}
	if !found || id >= restart.GetNextVolume() && key == nil {
		return false, nil
	}
	if status.MayLackDeletes {
		return false, rpc.Errorf(rpc.Unavailable, "the last rebuild lacked two or more servers, which may have deleted files of volume %d; "+
			"start them, and run smalti admin recover again; %s", id, readstate.DescribeWaiver(id))
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(-timeouts.Ping)) // The caller gets the cause before its own timeout.
	defer cancel()
	type result struct {
		replicaIndex int
		response     *protocol.ConfirmResponse
		err          error
	}
	answers := replicaAnswers{volume: status.Volume, hasConfirmed: make([]bool, len(status.Replicas))}
	if key != nil {
		answers.voters = status.ListReportedKeyEvidence(*key)
	}
	results, pendingCount := make(chan result, len(status.Replicas)), 0
	for index, replica := range status.Replicas {
		request := &protocol.ConfirmRequest{Volume: id, Replica: replica.ID, RestartCount: restart.GetCount()}
		if replica.IsVoter() {
			request.Key = key
		}
		report, server := &status.Statuses[index], state.Server(replica.Server)
		answers.hasConfirmed[index] = report.RestartCount >= request.RestartCount
		if answers.hasConfirmed[index] && (request.Key == nil || !report.MayHaveUncommitted) || !server.HasDisk(replica.Disk) {
			continue
		}
		pendingCount++
		calls.Go(func() {
			response, err := protocol.ConfirmReplica.Call(ctx, s.config.Peers.Client(server.Location.Address), request)
			results <- result{index, response, err}
		})
	}
	for ; pendingCount > 0 && (key != nil || !answers.hasQuorum()); pendingCount-- {
		var timeout <-chan time.Time
		if answers.hasQuorum() && !answers.mayBeSaved() {
			timeout = time.After(lastReplicaTimeout)
		}
		select {
		case answer := <-results:
			if answer.err == nil {
				answers.addResponse(answer.replicaIndex, answer.response)
			}
		case <-timeout:
			return false, nil
		}
	}
	if !answers.hasQuorum() {
		addresses := s.listAddresses(status.Volume, func(index int) bool { return !answers.hasConfirmed[index] && !status.Replicas[index].IsWaived })
		return false, rpc.Errorf(rpc.Unavailable, "no confirmation from %s: %v", strings.Join(addresses, ", "), readstate.RefuseUnconfirmed.Refusal(id))
	}
	return key != nil && answers.mayBeSaved(), nil
}

// listAddresses returns the addresses of the replicas of volume for which isListed holds.
func (s *Service) listAddresses(volume *metadata.Volume, isListed replicaset.Predicate) (addresses []string) {
	for index, replica := range volume.Replicas {
		if isListed(index) {
			addresses = append(addresses, s.config.State.Server(replica.Server).Location.Address)
		}
	}
	return addresses
}
