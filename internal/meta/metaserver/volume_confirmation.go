package metaserver

import (
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// lastReplicaTimeout is how long a question about a key waits for the other replicas after a quorum has answered.
const lastReplicaTimeout = timeouts.Ping

// isVolumeConfirmed is true of a volume that does not exist.
func (s *Server) isVolumeConfirmed(id uint32) bool {
	if id >= s.state.GetLastRestart().GetNextVolume() {
		return true
	}
	status, found := s.state.GetVolumeStatus(id)
	return !found || s.state.IsVolumeConfirmed(status)
}

// CountUnconfirmedVolumes returns the number of volumes whose confirmation needs an unreachable server.
func (s *Server) CountUnconfirmedVolumes() (volumeCount int) {
	candidates := map[uint32]*metadata.Volume{}
	for _, server := range s.state.Servers() {
		if !s.liveness.IsReachable(server.ID) {
			volumes, _ := s.state.ListServerVolumes(server.ID, 0, math.MaxInt32)
			for _, volume := range volumes {
				candidates[volume.ID] = volume
			}
		}
	}
	for _, volume := range candidates {
		if s.awaitsUnreachableServer(volume) {
			volumeCount++
		}
	}
	return volumeCount
}

func (s *Server) awaitsUnreachableServer(volume *metadata.Volume) bool {
	isReachable := func(replicaIndex int) bool { return s.liveness.IsReachable(volume.Replicas[replicaIndex].Server) }
	return !s.state.HasConfirmationQuorum(volume, isReachable) && !s.isVolumeConfirmed(volume.ID)
}

// isAwaitedAsWitness implements controller.Config.IsAwaitedAsWitness.
func (s *Server) isAwaitedAsWitness(server uint32) bool {
	if s.liveness.IsReachable(server) {
		return false
	}
	volumes, _ := s.state.ListServerVolumes(server, 0, math.MaxInt32)
	return !s.isConfirmed() || slices.ContainsFunc(volumes, s.awaitsUnreachableServer)
}

// mayLackCommits reports whether volume may have been open at a restart of a majority.
func (s *Server) mayLackCommits(volume *metadata.Volume) bool {
	return volume.KeepsUncommitted && volume.Import == nil && volume.ID < s.state.GetLastRestart().GetNextVolume()
}

func (s *Server) serveConfirmVolume(ctx context.Context, request *protocol.ConfirmRequest) (*protocol.ConfirmResponse, error) {
	read, err := s.runReadRound(ctx)
	if err != nil {
		return nil, err
	}
	mayBeSaved, err := read.confirmVolume(ctx, request.Volume, request.Key)
	return &protocol.ConfirmResponse{MayBeSaved: mayBeSaved}, err
}

// confirmVolume asks the replicas whose heartbeats have not answered a protocol.ConfirmRequest. key may be nil.
// Only a later read round has the commands that they have repeated.
func (r linearizableRead) confirmVolume(ctx context.Context, id uint32, key *uint32) (mayBeSaved bool, err error) {
	state := r.server.state
	restart := state.GetLastRestart()
	status, found := state.GetVolumeStatus(id)
	if !found || id >= restart.GetNextVolume() {
		return false, nil
	}
	ctx, cancel := context.WithDeadline(ctx, r.deadline.Add(-timeouts.Ping)) // The caller gets the cause before its own timeout.
	defer cancel()
	type result struct {
		replicaIndex int
		response     *protocol.ConfirmResponse
		err          error
	}
	hasAnswered, results, pendingCount := make([]bool, len(status.Replicas)), make(chan result, len(status.Replicas)), 0
	hasQuorum := func() bool {
		return state.HasConfirmationQuorum(status.Volume, func(replicaIndex int) bool { return hasAnswered[replicaIndex] })
	}
	for index, replica := range status.Replicas {
		report, key := &status.Statuses[index], key
		if replica.Replaces != 0 {
			key = nil // The target of a move takes no upload.
		}
		hasAnswered[index] = report.RestartCount >= restart.Count && (key == nil || !report.MayHaveUncommitted)
		if server := state.Server(replica.Server); !hasAnswered[index] && server.HasDisk(replica.Disk) {
			pendingCount++
			request := &protocol.ConfirmRequest{Volume: id, Key: key, Replica: replica.ID, RestartCount: restart.Count}
			go func() {
				response, err := protocol.ConfirmReplica.Call(ctx, r.server.environment.Peers.Client(server.Location.Address), request)
				results <- result{index, response, err}
			}()
		}
	}
	for ; pendingCount > 0 && (key != nil || !hasQuorum()); pendingCount-- {
		var timeout <-chan time.Time
		if hasQuorum() {
			timeout = time.After(lastReplicaTimeout)
		}
		select {
		case answer := <-results:
			hasAnswered[answer.replicaIndex], mayBeSaved = answer.err == nil, mayBeSaved || answer.response.GetMayBeSaved()
		case <-timeout:
			return mayBeSaved, nil
		}
	}
	if hasQuorum() {
		return mayBeSaved, nil
	}
	var addresses []string
	for index, replica := range status.Replicas {
		if !hasAnswered[index] {
			addresses = append(addresses, state.Server(replica.Server).Location.Address)
		}
	}
	return false, rpc.Errorf(rpc.Unavailable, "fewer than %d replicas have confirmed volume %d since the metadata nodes restarted; "+
		"start the servers %s; if they are lost, run smalti admin drain --no-wait for each, or smalti admin recover --declare-loss",
		metadata.ConfirmationQuorum, id, strings.Join(addresses, ", "))
}

// confirmLookup returns a read that has what the replicas know of the volume or file of l.
func (r linearizableRead) confirmLookup(ctx context.Context, l lookup) (confirmed linearizableRead, mayBeSaved bool, err error) {
	s := r.server
	var key *uint32
	if volume := s.state.Volume(l.Volume); l.isFile && !l.wasSaved && volume != nil && s.mayLackCommits(volume) &&
		verifyID(volume, l.ID) && s.state.FileState(l.Volume, l.Key()) == metadata.NotSaved {
		key = new(l.Key())
	} else if l.wasConfirmed {
		return r, false, nil
	}
	if mayBeSaved, err = r.confirmVolume(ctx, l.Volume, key); err != nil {
		return r, false, err
	}
	ctx, cancel := context.WithDeadline(ctx, r.deadline)
	defer cancel()
	r.round, err = s.log.Read(ctx)
	return r, mayBeSaved, err
}
