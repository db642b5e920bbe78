package metadatascale

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/test/metadataload"
)

// These values are those of a real volume server.
const (
	maxHeartbeatLength  = 512
	bulkHedgeDelay      = 500 * time.Millisecond
	heartbeatHedgeDelay = 120 * time.Millisecond
	callTimeout         = time.Second
)

const rackCount = 10

// simulatedServer is a volume server without files. It registers, lists its
// volumes, follows its change feed, sends heartbeats and reports, and after a
// listing reads the bitmaps of every replica, all over its own connections.
type simulatedServer struct {
	id       uint32
	size     size
	identity *protocol.RegisterRequest
	group    *rpc.Group
	tokens   *fencingTokens
	// isCurrent is set while the metadata has every replica status of this server,
	// and the server has every volume change that it was told of.
	isCurrent atomic.Bool

	registration *protocol.RegisterResponse
	sequence     uint64
	cursor       uint64
	restartCount uint32
	needsListing bool
	replicas     map[uint32]uint32 // by volume
	digest       uint64
	unreported   []uint32
	unchecked    []uint32
	wasDeferred  bool
	shardReport  *protocol.ShardReport
	// hasWrongDigest makes the metadata nodes ask for a full report.
	hasWrongDigest bool
}

// fencingTokens has the token of each replica that a simulated server has opened.
type fencingTokens struct{ byReplica sync.Map }

func (f *fencingTokens) set(volume, replica uint32, token uint64) {
	f.byReplica.Store([2]uint32{volume, replica}, token)
}

func (f *fencingTokens) get(volume, replica uint32) uint64 {
	value, _ := f.byReplica.Load([2]uint32{volume, replica})
	token, _ := value.(uint64)
	return token
}

// waitForVolumes fails unless the first two replicas of each assigned volume open it within callTimeout.
// A real replica cannot vote before that either.
func (f *fencingTokens) waitForVolumes(response *protocol.AssignResponse) error {
	deadline := time.Now().Add(callTimeout)
	for _, run := range response.Runs {
		for f.get(run.Volume, 1) == 0 || f.get(run.Volume, 2) == 0 {
			if time.Now().After(deadline) {
				return fmt.Errorf("the servers of volume %d have not opened it", run.Volume)
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
	return nil
}

func newRegistration(server uint32) *protocol.RegisterRequest {
	request := metadataload.NewRegistration(uint64(server))
	request.Rack = getRack(server)
	return request
}

func getRack(server uint32) string { return fmt.Sprint("rack-", (server-1)%rackCount) }

// run sends heartbeats until ctx ends. A later call continues the same process.
func (s *simulatedServer) run(ctx context.Context, group *rpc.Group) {
	defer s.isCurrent.Store(false)
	var checks sync.WaitGroup
	defer checks.Wait()
	for ctx.Err() == nil {
		start := time.Now()
		err := s.exchange(ctx, group)
		if volumes := s.unchecked; len(volumes) > 0 {
			s.unchecked = nil
			checks.Go(func() { s.checkReplicas(ctx, group, volumes) })
		}
		s.isCurrent.Store(err == nil && !s.needsListing && len(s.unreported) == 0 && !s.hasWrongDigest)
		select {
		case <-time.After(metaclient.DrawHeartbeatInterval(s.wasDeferred) - time.Since(start)):
		case <-ctx.Done():
		}
	}
}

func call[Request, Response any](ctx context.Context, group *rpc.Group, procedure rpc.Procedure[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return procedure.CallAny(ctx, group, request)
}

// callHedged is call with a lower bound on the delay before it is hedged.
func callHedged[Request, Response any](
	ctx context.Context, group *rpc.Group, hedgeDelay time.Duration, procedure rpc.Procedure[Request, Response], request *Request,
) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return procedure.CallHedged(ctx, &rpc.Hedger{MinDelay: hedgeDelay}, group.Clients(), request)
}

func (s *simulatedServer) exchange(ctx context.Context, group *rpc.Group) error {
	if s.registration == nil {
		if err := s.register(ctx, group); err != nil {
			return err
		}
	}
	if s.needsListing {
		if err := s.listVolumes(ctx, group); err != nil {
			return err
		}
	}
	if s.size.hasStripes && s.shardReport == nil {
		if err := s.listShardGroups(ctx, group); err != nil {
			return err
		}
	}
	return s.sendHeartbeat(ctx, group)
}

func (s *simulatedServer) register(ctx context.Context, group *rpc.Group) error {
	response, err := call(ctx, group, protocol.Register, s.identity)
	for err == nil && response.RetryIndex != 0 {
		s.identity.ObservedIndex = response.RetryIndex
		response, err = call(ctx, group, protocol.Register, s.identity)
	}
	if err != nil {
		return err
	}
	s.registration, s.cursor, s.needsListing, s.replicas = response, response.Registration, true, make(map[uint32]uint32)
	return nil
}

func (s *simulatedServer) listVolumes(ctx context.Context, group *rpc.Group) error {
	request := &protocol.ListVolumesRequest{Server: s.id, MinIndex: s.cursor}
	var volumes []*protocol.Volume
	for more := true; more; {
		page, err := callHedged(ctx, group, bulkHedgeDelay, protocol.ListVolumes, request)
		if err != nil {
			return err
		}
		if volumes, more = append(volumes, page.Volumes...), page.More; more {
			request.AfterVolume = volumes[len(volumes)-1].Id
		}
	}
	s.addVolumes(volumes)
	s.needsListing, s.unchecked = false, slices.Collect(maps.Keys(s.replicas))
	return nil
}

// addVolumes opens new replicas. The tests retire none.
func (s *simulatedServer) addVolumes(volumes []*protocol.Volume) {
	for _, volume := range volumes {
		for _, listed := range volume.Replicas {
			if listed.Server == s.id && s.replicas[volume.Id] == 0 {
				s.replicas[volume.Id] = listed.Id
				s.tokens.set(volume.Id, listed.Id, s.registration.Grants[0].Token)
				s.digest ^= protocol.HashReplica(volume.Id, listed.Id)
				s.unreported = append(s.unreported, volume.Id)
			}
		}
	}
}

func (s *simulatedServer) sendHeartbeat(ctx context.Context, group *rpc.Group) error {
	s.sequence++
	request := &protocol.HeartbeatRequest{
		Server: s.id, Registration: s.registration.Registration, Sequence: s.sequence,
		Disks: s.identity.Disks, Cursor: s.cursor, ReplicaDigest: s.digest, ShardReport: s.shardReport,
	}
	if s.hasWrongDigest {
		request.ReplicaDigest++
	}
	for _, volume := range s.unreported[:min(len(s.unreported), maxHeartbeatLength)] {
		status := &protocol.ReplicaStatus{Volume: volume, Replica: s.replicas[volume], RestartCount: s.restartCount}
		if volume <= s.size.volumeCount {
			status.SizeBytes, status.FileCount = s.size.getVolumeBytes(), s.size.filesPerVolume/4*3
		}
		if s.size.isEncoded(volume) {
			status.SizeBytes, status.StripeNumber = indexReplicaBytes, 1
		}
		request.Replicas = append(request.Replicas, status)
	}
	response, err := callHedged(ctx, group, heartbeatHedgeDelay, protocol.Heartbeat, request)
	if s.wasDeferred = response.GetStatusesDeferred(); err != nil {
		return err
	}
	if !response.StatusesDeferred {
		s.unreported = s.unreported[len(request.Replicas):]
	}
	if (response.ReportAll || response.Changes.RestartCount > s.restartCount) && len(s.unreported) == 0 {
		s.hasWrongDigest, s.restartCount = false, max(s.restartCount, response.Changes.RestartCount)
		for volume := range s.replicas {
			s.unreported = append(s.unreported, volume)
		}
	}
	s.cursor, s.needsListing = max(s.cursor, response.Changes.Cursor), response.Changes.Reset_
	s.addVolumes(response.Changes.Volumes)
	return nil
}

// checkReplicas reads the bitmaps that a real server compares with its disk.
func (s *simulatedServer) checkReplicas(ctx context.Context, group *rpc.Group, volumes []uint32) {
	limiter := rate.NewLimiter(rate.Limit(*checkRate), 1)
	for len(volumes) > 0 && limiter.Wait(ctx) == nil {
		request := &protocol.GetFileStatesRequest{Volume: volumes[0], Replica: 1}
		if s.size.isEncoded(request.Volume) {
			request.Replica += replicaset.VoterCount
		}
		if _, err := call(ctx, group, protocol.GetFileStates, request); err == nil {
			volumes = volumes[1:]
		}
	}
}
