package scheduler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

const (
	encodeAfter = 30 * 24 * time.Hour
	indexSize   = 5000
)

// stripeFixture plays the volume servers. It has one sealed volume on the first three servers.
type stripeFixture struct {
	*fixture
	now    time.Time
	volume uint32
}

func newStripeFixture(t *testing.T, serverCount, rackCount int) *stripeFixture {
	f := &stripeFixture{fixture: newFixture(t, 0), now: time.Unix(1e9, 0)}
	f.config.EncodeAfter = encodeAfter
	for index := range serverCount {
		f.AddServer(fmt.Sprint("rack", index%rackCount), fmt.Sprint("host", index), diskSize)
	}
	f.RaiseVersion()
	f.volume = f.addSealedVolume(volumeSize, 1, 2, 3)
	return f
}

func (f *stripeFixture) newPlanner() *Planner {
	planner := f.fixture.newPlanner()
	planner.SetTime(f.now)
	return planner
}

// planVolume applies one plan, and returns its actions.
func (f *stripeFixture) planVolume() (actions []string) {
	status, _ := f.GetVolumeStatus(f.volume)
	plan := f.newPlanner().PlanVolume(status, Ages{State: time.Hour})
	for _, change := range plan.Changes {
		if actions = append(actions, change.Action.String()); change.Action == metadata.VolumeChange_BEGIN_STRIPE {
			change.Stripe.Id = f.NewStripeID(f.volume)
		}
	}
	f.applyChanges(plan.Changes)
	f.Apply(&metadata.ReportHeld{CompleteReplicas: plan.CompleteReplicas})
	return actions
}

// planGroups applies one plan, and returns its actions.
func (f *stripeFixture) planGroups() (actions []string) {
	if command := f.newPlanner().PlanGroups(); command != nil {
		for index, err := range f.Apply(command).([]error) {
			require.NoError(f.t, err)
			actions = append(actions, command.Changes[index].Action.String())
		}
	}
	return actions
}

func (f *stripeFixture) reportAllShards() {
	for _, server := range f.Servers() {
		if f.health[server.ID] == Reachable {
			f.ReportShards(server.ID)
		}
	}
}

// completeMoves lets every learner copy its files, until the plans have no change.
func (f *stripeFixture) completeMoves() {
	for idleCount, planCount := 0, 0; idleCount < 3; idleCount, planCount = idleCount+1, planCount+1 {
		for _, replica := range f.Volume(f.volume).Replicas {
			if replica.IsLearner() {
				f.Hold(f.volume, replica.ID, 0, 1)
				f.Report(&protocol.ReplicaStatus{Volume: f.volume, Replica: replica.ID, SizeBytes: map[bool]uint64{true: indexSize, false: volumeSize}[replica.IsIndex]})
			}
		}
		if len(f.planVolume()) > 0 {
			idleCount = -1
		}
		require.Less(f.t, planCount, 40, "the plans do not converge")
	}
}

func (f *stripeFixture) beginStripe() {
	require.Equal(f.t, []string{"START_COOLING"}, f.planVolume())
	f.now = f.now.Add(encodeAfter)
	require.Equal(f.t, []string{"BEGIN_STRIPE"}, f.planVolume())
}

func (f *stripeFixture) activateStripe() {
	require.NoError(f.t, f.TryActivate(f.volume, f.Volume(f.volume).PendingStripe, f.now.Unix()))
	f.reportAllShards()
}

// convert leaves one full replica, or none after its delay.
func (f *stripeFixture) convert(delay time.Duration) {
	f.beginStripe()
	f.activateStripe()
	f.now = f.now.Add(delay)
	f.completeMoves()
}

func (f *stripeFixture) countFullReplicas() int {
	return len(f.Volume(f.volume).Replicas) - f.Volume(f.volume).CountIndexReplicas()
}

// listShardOnlyServers returns the members that have no replica.
func (f *stripeFixture) listShardOnlyServers() (servers []uint32) {
	for _, member := range f.Volume(f.volume).Stripe.Group.ListVoters() {
		if !slices.Contains(f.ListServers(f.volume), member.Server) {
			servers = append(servers, member.Server)
		}
	}
	return servers
}

func (f *stripeFixture) countShardsByRack() map[string]int {
	counts := map[string]int{}
	for _, member := range f.Volume(f.volume).Stripe.Group.ListVoters() {
		counts[f.Server(member.Server).Rack]++
	}
	return counts
}

func (f *stripeFixture) reportReplicas(status *protocol.ReplicaStatus) {
	for _, replica := range f.Volume(f.volume).Replicas {
		status.Volume, status.Replica = f.volume, replica.ID
		f.Report(status)
	}
}

func TestCooledVolumeIsEncodedAndKeepsItsLastReplicaForADay(t *testing.T) {
	f := newStripeFixture(t, 18, 6)
	require.Equal(t, []string{"START_COOLING"}, f.planVolume())
	f.now = f.now.Add(encodeAfter - time.Second)
	require.Empty(t, f.planVolume())
	f.now = f.now.Add(time.Second)
	require.Equal(t, []string{"BEGIN_STRIPE"}, f.planVolume())
	require.NoError(t, f.TryActivate(f.volume, f.Volume(f.volume).PendingStripe, f.now.Unix()))
	require.Empty(t, f.planVolume(), "no member has reported its shard")
	f.reportAllShards()
	f.now = f.now.Add(24*time.Hour - time.Second)
	f.completeMoves()
	require.Equal(t, 1, f.countFullReplicas())
	f.now = f.now.Add(time.Second)
	f.completeMoves()
	require.Zero(t, f.countFullReplicas())

	var reservedBytes uint64
	for _, server := range f.Servers() {
		reservedBytes += server.Disks[0].ReservedBytes
	}
	require.InDelta(t, 1.41, float64(reservedBytes)/volumeSize, 0.01)
	require.Equal(t, 3, f.countRacks(f.Volume(f.volume)))
	for _, shardCount := range f.countShardsByRack() {
		require.LessOrEqual(t, shardCount, 3)
	}
}

func TestNothingIsEncodedWithoutACodeOrBeforeTheFinalize(t *testing.T) {
	require.Empty(t, newStripeFixture(t, 6, 1).planVolume())
	f := &stripeFixture{fixture: newFixture(t, 7), now: time.Unix(1e9, 0)}
	f.config.EncodeAfter, f.volume = encodeAfter, f.addSealedVolume(volumeSize, 1, 2, 3)
	require.Less(t, f.ClusterVersion(), version.Cluster4)
	require.Empty(t, f.planVolume())
}

func TestIndexReplicasAreNoCopiesWhileShardsAreDown(t *testing.T) {
	for downCount := 1; downCount <= 5; downCount++ {
		f := newStripeFixture(t, 18, 6)
		f.convert(0)
		f.now = f.now.Add(24 * time.Hour)
		require.Equal(t, []string{"ADD_REPLICA"}, f.planVolume())
		for _, server := range f.listShardOnlyServers()[:downCount] {
			f.health[server] = Unreachable
		}
		f.completeMoves()
		require.Equal(t, 1, f.countFullReplicas(), "%d shards are down", downCount)
		clear(f.health)
		f.completeMoves()
		require.Zero(t, f.countFullReplicas())
	}
}

func TestLastFullReplicaReplacesAStripeThatIsLost(t *testing.T) {
	f := newStripeFixture(t, 24, 6)
	f.convert(0)
	for _, server := range f.listShardOnlyServers()[:5] {
		f.health[server] = Dead
	}
	f.completeMoves()
	require.Nil(t, f.Volume(f.volume).Stripe)
	require.Equal(t, 3, f.countFullReplicas())
}

func TestStripeThatCannotBeRebuiltIsEncodedAgain(t *testing.T) {
	f := newStripeFixture(t, 18, 6)
	f.convert(24 * time.Hour)
	group := f.Volume(f.volume).Stripe.Group
	for _, member := range group.Members[:5] {
		require.Empty(t, f.planVolume())
		f.ReportShards(member.Server, &protocol.IncompleteMember{Group: group.ID, Disk: member.Disk, MissingCount: 1, Volumes: []uint32{f.volume}})
	}
	require.Equal(t, []string{"BEGIN_STRIPE"}, f.planVolume())
}

func TestEmptyVolumeThatMustStayLosesItsStripe(t *testing.T) {
	f := newStripeFixture(t, 18, 6)
	f.Report(&protocol.ReplicaStatus{Volume: f.volume, Replica: 1, SizeBytes: volumeSize, MayHaveUncommitted: true})
	f.convert(24 * time.Hour)
	f.Delete(f.volume, 0, 1)
	f.completeMoves()
	require.True(t, f.Volume(f.volume).KeepsUncommitted)
	require.Nil(t, f.Volume(f.volume).Stripe)
}

func TestPopularVolumeReturnsToFullReplicasOfFullSize(t *testing.T) {
	f := newStripeFixture(t, 18, 6)
	f.convert(24 * time.Hour)
	f.reportReplicas(&protocol.ReplicaStatus{SizeBytes: indexSize, ReadsPerHour: 1024})
	require.Empty(t, f.planVolume())
	f.reportReplicas(&protocol.ReplicaStatus{SizeBytes: indexSize, ReadsPerHour: 2048})
	require.Equal(t, []string{"RETIRE_STRIPE"}, f.planVolume())
	require.Equal(t, []string{"ADD_REPLICA"}, f.planVolume())
	f.planVolume()
	require.GreaterOrEqual(t, f.Volume(f.volume).Replicas[3].ReservedBytes, uint64(volumeSize), "the size of an index replica would overfill the disk")
	f.completeMoves()
	require.Nil(t, f.Volume(f.volume).Stripe)
	require.Empty(t, f.ListGroups())

	f.reportReplicas(&protocol.ReplicaStatus{SizeBytes: volumeSize, ReadsPerHour: 1024})
	f.now = f.now.Add(encodeAfter)
	require.Equal(t, []string{"START_COOLING"}, f.planVolume())
	require.Empty(t, f.planVolume())
}

func TestPopularVolumeIsNotEncodedBeforeItsNewReplicasHaveCountedReads(t *testing.T) {
	f := newStripeFixture(t, 18, 6)
	f.convert(24 * time.Hour)
	f.config.EncodeAfter = time.Minute
	f.reportReplicas(&protocol.ReplicaStatus{SizeBytes: indexSize, ReadsPerHour: 2048})
	require.Equal(t, []string{"RETIRE_STRIPE"}, f.planVolume())
	f.completeMoves()
	require.Nil(t, f.Volume(f.volume).Stripe)
	f.reportReplicas(&protocol.ReplicaStatus{SizeBytes: volumeSize})
	f.now = f.now.Add(2 * time.Hour)
	require.Empty(t, f.planVolume())
	f.now = f.now.Add(time.Hour)
	require.Equal(t, []string{"BEGIN_STRIPE"}, f.planVolume())
}

func TestGarbageOfTheActiveStripeStartsAnotherEncoding(t *testing.T) {
	f := newStripeFixture(t, 18, 6)
	f.convert(24 * time.Hour)
	f.reportReplicas(&protocol.ReplicaStatus{SizeBytes: indexSize, StripeNumber: 1, StripeGarbageBytes: volumeSize / 5})
	require.Empty(t, f.planVolume())
	f.reportReplicas(&protocol.ReplicaStatus{SizeBytes: indexSize, StripeNumber: 1, StripeGarbageBytes: volumeSize / 2})
	require.Equal(t, []string{"BEGIN_STRIPE"}, f.planVolume())
	f.activateStripe()
	require.InDelta(t, volumeSize/2, f.Volume(f.volume).Stripe.GetImageBytes(), volumeSize/100)
	require.Empty(t, f.planVolume(), "the reports are about the replaced stripe")
}

func TestFailedEncodingIsRemovedAndRetriedLater(t *testing.T) {
	f := newStripeFixture(t, 18, 6)
	f.beginStripe()
	first := f.Volume(f.volume).PendingStripe
	require.Empty(t, f.planVolume())
	f.health[first.Group.Members[0].Server] = Dead
	require.Equal(t, "REMOVE_STRIPE", f.planVolume()[0])
	clear(f.health)
	f.completeMoves()
	require.Nil(t, f.Volume(f.volume).PendingStripe)
	f.now = f.now.Add(time.Hour)
	require.Equal(t, []string{"BEGIN_STRIPE"}, f.planVolume())
	f.now = f.now.Add(48 * time.Hour)
	require.Equal(t, []string{"REMOVE_STRIPE"}, f.planVolume(), "a timeout")
}

func TestPauseStopsEncodingAndConversion(t *testing.T) {
	f := newStripeFixture(t, 18, 6)
	f.beginStripe()
	f.Apply(&metadata.ConfigureCluster{EncodingPaused: new(true)})
	f.activateStripe()
	f.completeMoves()
	require.Equal(t, 3, f.countFullReplicas())
}

func TestSilentMembersWaitWhileTwoSpareShardsRemain(t *testing.T) {
	f := newStripeFixture(t, 24, 6)
	f.convert(24 * time.Hour)
	servers := f.listShardOnlyServers()
	f.health[servers[0]], f.health[servers[1]] = Dead, Dead
	require.Empty(t, f.planGroups())
	f.health[servers[2]] = Dead
	require.Equal(t, []string{"ADD_LEARNER"}, f.planGroups())
	require.Empty(t, f.planGroups(), "the learner has not reported")
	f.reportAllShards()
	require.Equal(t, []string{"PROMOTE_LEARNER"}, f.planGroups())

	for _, server := range servers[:3] {
		f.observations[server] = Observation{Silence: time.Hour}
	}
	require.Equal(t, []string{"ADD_LEARNER", "ADD_LEARNER"}, f.planGroups())
	f.reportAllShards()
	f.planGroups()
	for _, shardCount := range f.countShardsByRack() {
		require.LessOrEqual(t, shardCount, 3)
	}
}

func TestLossOfAZoneMovesOnlyWhatRestoresASpareShard(t *testing.T) {
	f := newStripeFixture(t, 24, 3)
	f.convert(24 * time.Hour)
	var survivor uint32
	for _, member := range f.Volume(f.volume).Stripe.Group.Members {
		if f.Server(member.Server).Rack != "rack0" {
			survivor = member.Server
		}
	}
	for _, server := range f.Servers() {
		if server.Rack == "rack0" {
			f.health[server.ID], f.observations[server.ID] = Dead, Observation{IsReturnExpected: true, Silence: 5 * time.Hour}
		}
	}
	require.Empty(t, f.planGroups())
	f.health[survivor] = Dead
	require.Equal(t, []string{"ADD_LEARNER"}, f.planGroups())
}

func TestLearnerThatDiesOrStallsIsReplaced(t *testing.T) {
	f := newStripeFixture(t, 18, 6)
	f.convert(24 * time.Hour)
	f.Apply(&metadata.ConfigureServer{Action: metadata.ConfigureServer_DRAIN, Server: f.listShardOnlyServers()[0]})
	require.Equal(t, []string{"ADD_LEARNER"}, f.planGroups())
	group := f.Volume(f.volume).Stripe.Group
	learner := group.ListLearners()[0]
	f.ReportShards(learner.Server, &protocol.IncompleteMember{Group: group.ID, Disk: learner.Disk, MissingCount: 1})
	require.Empty(t, f.planGroups())
	f.observations[learner.Server] = Observation{ShardStall: 24 * time.Hour}
	require.Equal(t, []string{"REMOVE_LEARNER"}, f.planGroups())
	clear(f.observations)
	require.Equal(t, []string{"ADD_LEARNER"}, f.planGroups())
	f.health[f.Volume(f.volume).Stripe.Group.ListLearners()[0].Server] = Dead
	require.Equal(t, []string{"REMOVE_LEARNER"}, f.planGroups())
}

func TestDrainBelowTheHostsOfAStripeReturnsItToReplicas(t *testing.T) {
	f := newStripeFixture(t, 7, 1)
	f.convert(24 * time.Hour)
	for _, server := range f.listShardOnlyServers()[:2] {
		f.Apply(&metadata.ConfigureServer{Action: metadata.ConfigureServer_DRAIN, Server: server})
	}
	f.completeMoves()
	require.Nil(t, f.Volume(f.volume).Stripe)
	require.Equal(t, 3, f.countFullReplicas())
}

// settleGroups completes the moves of members until none starts, and returns their number.
func (f *stripeFixture) settleGroups() (moveCount int) {
	for actions := f.planGroups(); len(actions) > 0; actions = f.planGroups() {
		f.reportAllShards()
		moveCount += len(slices.DeleteFunc(actions, func(action string) bool { return action != "ADD_LEARNER" }))
		require.Less(f.t, moveCount, 200, "the moves do not end")
	}
	return moveCount
}

func TestRepairOverfillsARackUntilAnotherHasRoom(t *testing.T) {
	f := newStripeFixture(t, 20, 5)
	f.convert(24 * time.Hour)
	for _, server := range f.Servers() {
		if server.Rack == "rack0" {
			f.health[server.ID], f.observations[server.ID] = Dead, Observation{Silence: time.Hour}
		}
	}
	f.settleGroups()
	require.Zero(t, f.countShardsByRack()["rack0"])
	clear(f.health)
	clear(f.observations)
	f.reportAllShards()
	require.Equal(t, 2, f.settleGroups())
	for _, shardCount := range f.countShardsByRack() {
		require.LessOrEqual(t, shardCount, 3)
	}
}

func TestRebalanceMovesMembersToNewServersAndEnds(t *testing.T) {
	const added = 9
	f := newStripeFixture(t, added, 1)
	f.Apply(&metadata.ConfigureServer{Action: metadata.ConfigureServer_DRAIN, Server: added})
	for index := range uint32(20) {
		if index > 0 {
			f.volume = f.addSealedVolume(volumeSize, 1+index%8, 1+(index+1)%8, 1+(index+2)%8)
		}
		f.convert(24 * time.Hour)
	}
	f.Apply(&metadata.ConfigureServer{Action: metadata.ConfigureServer_UNDRAIN, Server: added})
	f.reportAllShards()
	dryRun := f.newPlanner()
	dryRun.IgnoreJobLimits()
	predicted := dryRun.PredictBalancingMoves()
	require.NotEmpty(t, predicted)
	require.EqualValues(t, added, predicted[0].TargetServer)
	f.Apply(&metadata.ConfigureCluster{Rebalancing: new(true)})
	require.InDelta(t, len(predicted), f.settleGroups(), 1)
	dryRun = f.newPlanner()
	dryRun.IgnoreJobLimits()
	require.Empty(t, dryRun.PredictBalancingMoves())
	require.InDelta(t, 20*6/9.0, f.Server(added).Disks[0].ShardCount, 2)
	_, isBalanced := f.newPlanner().PlanRebalance()
	require.True(t, isBalanced)
}
