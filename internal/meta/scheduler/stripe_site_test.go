package scheduler

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

const (
	encodedSiteServerCount = 600
	encodedSiteVolumeCount = 300_000
	encodedSiteFileCount   = 13_334
)

// siteCost is what the state of a site costs a metadata node.
type siteCost struct {
	heapBytes, reportBytes, listingBytes int
	reportTime, listingTime, groupTime   time.Duration
}

func newEncodedSite(t *testing.T) *stripeFixture {
	f := &stripeFixture{fixture: newFixture(t, 0), now: time.Unix(1e9, 0)}
	f.config.EncodeAfter = time.Second
	for index := range uint64(encodedSiteServerCount) {
		request := &protocol.RegisterRequest{
			Location: &protocol.Location{Address: fmt.Sprintf("10.1.%d.%d:9400", index%30, index/30)}, Rack: fmt.Sprint(index % 30), Host: fmt.Sprint(index), ProcessId: []byte{1},
		}
		for disk := range uint64(12) {
			request.Disks = append(request.Disks, &protocol.DiskStatus{Disk: 1 + 12*index + disk, CapacityBytes: 8 << 40})
		}
		f.Register(request)
	}
	f.RaiseVersion()
	for index := range uint32(encodedSiteVolumeCount) {
		volume := f.NewVolume(volumeSize)
		for replica := range uint32(3) {
			volume.Replicas = append(volume.Replicas, f.placeOn(index+replica, index/encodedSiteServerCount))
		}
		id := f.Apply(&metadata.CreateVolumes{ExpectedNextVolume: f.NextVolumeID(), Volumes: []*metadata.NewVolume{volume}}).(metadata.CreateResult).FirstVolume
		f.Grant(id, encodedSiteFileCount)
		commits, deletes := new(metadata.CommitFiles), new(metadata.DeleteFiles)
		for word := range uint32(encodedSiteFileCount / 64) {
			commits.Add(id, 64*word, 1, 2)
			deletes.Add(id, 64*word)
			commits.Words[word] = math.MaxUint64
		}
		f.Apply(commits)
		f.Apply(deletes)
		f.Seal(id)
		f.completeReplicas(id)
	}
	return f
}

func (f *stripeFixture) placeOn(serverIndex, diskIndex uint32) *metadata.Placement {
	server := f.Server(1 + serverIndex%encodedSiteServerCount)
	return &metadata.Placement{Server: server.ID, Disk: server.Disks[diskIndex%12].ID}
}

func (f *stripeFixture) completeReplicas(id uint32) {
	report := new(metadata.ReportHeld)
	for _, replica := range f.Volume(id).Replicas {
		report.CompleteReplicas = append(report.CompleteReplicas, &metadata.ReplicaName{Volume: id, Replica: replica.ID})
	}
	f.Apply(report)
}

// measureCost applies a full report of every server, as after a partition, and lists what every server lists after a restart.
func (f *stripeFixture) measureCost() (cost siteCost) {
	for _, server := range f.Servers() {
		startTime := time.Now()
		volumes, _ := f.ListServerVolumes(server.ID, 0, math.MaxInt)
		heartbeat, listing := &protocol.HeartbeatRequest{Server: server.ID}, new(protocol.ListVolumesResponse)
		for _, volume := range volumes {
			listing.Volumes = append(listing.Volumes, f.EncodeVolume(volume))
		}
		encoded, _ := listing.MarshalVT()
		groups, _ := f.ListShardGroups(&protocol.ListShardGroupsRequest{Server: server.ID}).MarshalVT()
		cost.listingBytes, cost.listingTime = cost.listingBytes+len(encoded)+len(groups), cost.listingTime+time.Since(startTime)
		for _, volume := range volumes {
			replica := volume.Replicas[slices.IndexFunc(volume.Replicas, func(replica metadata.ReplicaPlacement) bool { return replica.Server == server.ID })]
			status := &protocol.ReplicaStatus{Volume: volume.ID, Replica: replica.ID, SizeBytes: volumeSize, FileCount: encodedSiteFileCount}
			if replica.IsIndex {
				status.SizeBytes, status.StripeNumber, status.StripeGarbageBytes = indexSize, 1, volumeSize/100
				heartbeat.ShardReport = &protocol.ShardReport{Index: f.Index()}
			}
			heartbeat.Replicas = append(heartbeat.Replicas, status)
		}
		startTime = time.Now()
		f.Heartbeat(heartbeat)
		cost.reportBytes, cost.reportTime = cost.reportBytes+heartbeat.SizeVT(), cost.reportTime+time.Since(startTime)
	}
	startTime := time.Now()
	f.newPlanner().PlanGroups()
	cost.groupTime = time.Since(startTime)
	f.CaptureChanges()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	cost.heapBytes = int(statistics.HeapAlloc)
	return cost
}

// encodeVolumes lets the planner place the stripes of the volumes up to lastID, within its limits. It moves their replicas itself.
func (f *stripeFixture) encodeVolumes(lastID uint32) (longestRound time.Duration) {
	var waiting []uint32
	for nextID := uint32(1); nextID <= lastID || len(waiting) > 0; {
		for ; nextID <= lastID && len(waiting) < 400; nextID++ {
			// Consecutive volumes would share their servers.
			id := 1 + uint32(uint64(nextID)*7919%uint64(lastID))
			require.NoError(f.t, f.TryChange(id, &metadata.VolumeChange{Action: metadata.VolumeChange_START_COOLING, Stripe: &metadata.StripeChange{TimeUnix: 1}}))
			waiting = append(waiting, id)
		}
		startTime, planner := time.Now(), f.newPlanner()
		var changes []*metadata.VolumeChange
		waiting = slices.DeleteFunc(waiting, func(id uint32) bool {
			status, _ := f.GetVolumeStatus(id)
			v := &volumePlanner{Planner: planner, VolumeStatus: status}
			v.planEncoding()
			changes = append(changes, v.Changes...)
			return len(v.Changes) > 0
		})
		longestRound = max(longestRound, time.Since(startTime))
		require.NotEmpty(f.t, changes)
		for _, change := range changes {
			change.Stripe.Id = f.NewStripeID(change.Volume)
			f.applyChanges([]*metadata.VolumeChange{change})
			require.NoError(f.t, f.TryActivate(change.Volume, f.Volume(change.Volume).PendingStripe, 1))
			for replica := range uint32(3) {
				target := f.placeOn(change.Volume+2+replica, change.Volume/encodedSiteServerCount)
				require.NoError(f.t, f.TryChange(change.Volume, &metadata.VolumeChange{Action: metadata.VolumeChange_ADD_REPLICA, Replica: 1 + replica, Target: target, IsIndex: true}))
				f.Change(change.Volume, metadata.VolumeChange_REMOVE_REPLICA, 1+replica)
			}
			f.Finalize()
			f.completeReplicas(change.Volume)
		}
	}
	return longestRound
}

func TestEncodedSiteNeedsLittleMoreMemory(t *testing.T) {
	if !*runsFullSite {
		t.Skip(`run "make test-erasure-scale"`)
	}
	f := newEncodedSite(t)
	before := f.measureCost()
	longestRound := f.encodeVolumes(encodedSiteVolumeCount * 9 / 10)
	after := f.measureCost()
	var shardCounts []int
	for _, server := range f.Servers() {
		for _, disk := range server.Disks {
			shardCounts = append(shardCounts, disk.ShardCount)
		}
	}
	t.Logf("replicas: %+v\nencoded:  %+v", before, after)
	t.Logf("%d groups, %d to %d shards a disk, longest round %v", len(f.ListGroups()), slices.Min(shardCounts), slices.Max(shardCounts), longestRound)
	require.Less(t, float64(after.heapBytes), 1.1*float64(before.heapBytes))
	require.Less(t, len(f.ListGroups()), 2*len(shardCounts))
}
