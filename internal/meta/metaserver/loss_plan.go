package metaserver

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// A plan waits up to reconnectionTime for running servers to reconnect, as after a rebuild, and for named ones to count as stopped.
const reconnectionTime, reconnectionPollInterval = 3 * time.Second, 100 * time.Millisecond

// lossPlan divides the disks of the state at checkedIndex into absent and surviving ones.
type lossPlan struct {
	summary      *protocol.LossPlan
	checkedIndex uint64
	// survivors are the running servers. Their disks survive, unless they are missing.
	survivors []*metadata.Server
	// hasSilentServers is set if a reconnection could shorten the list of absent disks.
	hasSilentServers bool
}

func (s *Server) planLoss(ctx context.Context, namedAddresses []string) (plan lossPlan, err error) {
	isUnlisted := func(address string) bool {
		return !slices.ContainsFunc(plan.summary.Disks, func(disk *protocol.AbsentDisk) bool { return disk.Address == address })
	}
	for deadline := time.Now().Add(reconnectionTime); ; async.Sleep(ctx, reconnectionPollInterval) {
		if err := s.catchUp(ctx); err != nil {
			return lossPlan{}, err
		}
		if plan = s.listAbsentDisks(namedAddresses); !plan.hasSilentServers && !slices.ContainsFunc(namedAddresses, isUnlisted) || time.Now().After(deadline) {
			break
		}
	}
	if plan.hasSilentServers && !s.liveness.AreAllKnown() {
		return lossPlan{}, rpc.Errorf(rpc.Unavailable, "this node does not know yet which volume servers are running")
	}
	s.assessVolumes(plan.summary)
	plan.summary.UnregisteredLocations = s.listUnregisteredLocations(plan)
	return plan, nil
}

// listAbsentDisks omits the disks that an earlier declaration has given up.
func (s *Server) listAbsentDisks(namedAddresses []string) lossPlan {
	plan := lossPlan{summary: &protocol.LossPlan{RaisesVersion: s.state.CheckFinalized() != nil}, checkedIndex: s.state.Index()}
	for _, server := range s.state.Servers() {
		isRunning, isNamed := s.liveness.IsRunning(server.ID), slices.Contains(namedAddresses, server.Location.Address)
		if isRunning {
			plan.survivors = append(plan.survivors, server)
		}
		for _, disk := range server.Disks {
			if isRunning && !disk.Missing {
				plan.summary.SurvivingDiskCount++
			} else if disk.Admission != metadata.DiskLost {
				s.addAbsentDisk(&plan, server, disk, isNamed)
			}
		}
	}
	slices.SortFunc(plan.summary.Disks, func(a, b *protocol.AbsentDisk) int {
		return cmp.Or(strings.Compare(a.Address, b.Address), strings.Compare(a.Path, b.Path), cmp.Compare(a.Disk, b.Disk))
	})
	return plan
}

// addAbsentDisk sets MayReturn unless the operator has named server, or this node has observed the absence for the repair grace period.
func (s *Server) addAbsentDisk(plan *lossPlan, server *metadata.Server, disk metadata.Disk, isNamed bool) {
	status := s.state.FindLastDiskStatus(server.ID, disk.ID)
	absent := &protocol.AbsentDisk{Disk: disk.ID, Address: server.Location.Address, Path: status.GetPath(), ReplicaCount: uint32(disk.ReplicaCount), ShardCount: uint32(disk.ShardCount)}
	plan.summary.Disks = append(plan.summary.Disks, absent)
	plan.hasSilentServers = plan.hasSilentServers || !disk.Missing && disk.Admission != metadata.DiskFenced
	switch {
	case isNamed:
	case disk.Missing && s.liveness.IsRunning(server.ID):
		// A server can start before its disks are mounted.
		absent.MayReturn = status.GetReason() == protocol.DiskOpeningReason || s.liveness.MeasureRegistrationAge(server.ID) < s.policy.RepairGracePeriod
	default:
		hasYetToRegister := disk.Admission == metadata.DiskRebuildSource && server.ProcessID == ""
		absent.MayReturn = hasYetToRegister || s.liveness.MeasureSilence(server.ID) < s.policy.RepairGracePeriod
	}
}

// assessVolumes lists the volumes that lose replicas or shards.
func (s *Server) assessVolumes(summary *protocol.LossPlan) {
	absentIDs := summary.ListDiskIDs()
	counter := s.state.NewShardCounter(func(member metadata.ShardMember) bool {
		_, isAbsent := slices.BinarySearch(absentIDs, member.Disk)
		return !isAbsent && !s.state.IsDiskLost(member.Server, member.Disk)
	})
	for _, volume := range s.state.ListVolumes(0, math.MaxInt) {
		survivorCount, losesInitialVoter, keepsFullReplica := 0, false, false
		for _, replica := range volume.Replicas {
			_, isAbsent := slices.BinarySearch(absentIDs, replica.Disk)
			if replica.IsVoter() && !isAbsent && !s.state.IsDiskLost(replica.Server, replica.Disk) {
				survivorCount, keepsFullReplica = survivorCount+1, keepsFullReplica || !replica.IsIndex
			}
			losesInitialVoter = losesInitialVoter || isAbsent && replicaset.IsInitial(replica.ID)
		}
		if losesInitialVoter && s.state.MayHaveMissedDrop(volume) {
			summary.PossiblyDroppedVolumes = append(summary.PossiblyDroppedVolumes, volume.ID)
		}
		switch shardCount := counter.CountShards(volume); {
		case survivorCount == 0 && shardCount == 0:
			summary.LostVolumes = append(summary.LostVolumes, volume.ID)
		case volume.Stripe != nil && !keepsFullReplica && !replicaset.CanDecode(shardCount, volume.Stripe.Group.Code.DataCount):
			summary.UndecodableVolumes = append(summary.UndecodableVolumes, volume.ID)
		case survivorCount == 1:
			summary.SingleReplicaVolumes = append(summary.SingleReplicaVolumes, volume.ID)
		}
	}
	summary.UnknownVolumeCount = s.state.CountUnseenVolumes()
}

// listUnregisteredLocations returns protocol.LossPlan.UnregisteredLocations. A rebuild records no disk of a volume whose replicas were all absent.
func (s *Server) listUnregisteredLocations(plan lossPlan) []string {
	refused := s.ListRefusedServers()
	for _, disk := range plan.summary.Disks {
		delete(refused, disk.Address)
	}
	locations := slices.Sorted(maps.Keys(refused))
	for _, server := range plan.survivors {
		for _, status := range s.state.ListLastDisks(server.ID) {
			if status.Health == metadata.DiskFailed && !slices.ContainsFunc(plan.summary.Disks, func(disk *protocol.AbsentDisk) bool { return disk.Disk == status.Disk }) {
				locations = append(locations, server.Location.Address+" "+status.Path)
			}
		}
	}
	return locations
}
