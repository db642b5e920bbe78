package metaserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
)

func TestFullReportIsRequestedUntilAPageArrives(t *testing.T) {
	schedule, start := make(reportSchedule), time.Now()
	for _, step := range []struct {
		elapsed       time.Duration
		digestDiffers bool
		statusCount   int
		expected      bool
	}{
		{0, true, 0, false},
		{900 * time.Millisecond, false, 0, false},
		{1200 * time.Millisecond, true, 0, false},
		{2400 * time.Millisecond, true, 0, true},
		{2700 * time.Millisecond, true, 3, true},
		{3 * time.Second, true, 512, false},
		{time.Minute, true, 0, false},
		{64 * time.Second, true, 0, true},
	} {
		progress := reportProgress{step.digestDiffers, step.statusCount, 1500}
		require.Equal(t, step.expected, schedule.isDue(start.Add(step.elapsed), 1, progress), "after %v", step.elapsed)
	}
}

func TestHeartbeatQueueKeepsTheNewestOfEachServerAndBoundsTheStatuses(t *testing.T) {
	queue, start := newHeartbeatQueue(), time.Now()
	add := func(server uint32, sequence uint64, statusCount int) (supersededSequence uint64) {
		request := &protocol.HeartbeatRequest{Server: server, Sequence: sequence, Replicas: make([]*protocol.ReplicaStatus, statusCount)}
		superseded, _ := queue.add(heartbeatCall{request: request, arrivalTime: start.Add(time.Duration(server))})
		return superseded.request.GetSequence()
	}
	require.Zero(t, add(1, 6, 0))
	require.EqualValues(t, 6, add(1, 8, 512))
	require.EqualValues(t, 7, add(1, 7, 0))
	add(2, 1, 2000)
	add(3, 1, 512)
	add(4, 1, 512)
	add(5, 1, 1)
	add(6, 1, 0)

	requireBatch := func(elapsed time.Duration, expectedCounts map[uint32]int, expectedBacklog bool) {
		calls, hasBacklog := queue.takeBatch(start.Add(elapsed), minStatusLimit)
		statusCounts := make(map[uint32]int)
		for _, call := range calls {
			statusCounts[call.request.Server] = len(call.request.Replicas)
			require.Equal(t, call.request.Server == 4, call.deferredCount > 0)
		}
		require.Equal(t, expectedCounts, statusCounts)
		require.Equal(t, expectedBacklog, hasBacklog)
	}
	requireBatch(0, map[uint32]int{1: 512, 5: 1, 6: 0}, true)
	// The oldest heartbeat may exceed the limit, and holds back none that has no status.
	add(6, 2, 0)
	requireBatch(maxHeartbeatWait/2, map[uint32]int{2: 2000, 6: 0}, true)
	requireBatch(2*maxHeartbeatWait, map[uint32]int{3: 512, 4: 0}, false)
	requireBatch(2*maxHeartbeatWait, map[uint32]int{}, false)
}

func TestHeartbeatProposalOmitsAReplicaThatIsRetiredBeforeItsSlot(t *testing.T) {
	cluster := metadatatest.New(t)
	cluster.AddServers(4, 1<<40)
	volume := cluster.CreateVolume(1<<20, 1, 2, 3)
	cluster.Seal(volume)
	added := cluster.StartMove(volume, 1, 4)
	request := &protocol.HeartbeatRequest{Server: 4, Replicas: []*protocol.ReplicaStatus{{Volume: volume, Replica: added}}}
	proposal := newHeartbeatProposal(cluster.State, []heartbeatCall{{request: request}})
	require.Equal(t, metadata.Encode(&metadata.Heartbeats{Heartbeats: []*protocol.HeartbeatRequest{request}}), proposal.Command)
	replacement, err := proposal.Validate()
	require.NoError(t, err)
	require.Nil(t, replacement)

	cluster.Change(volume, metadata.VolumeChange_REMOVE_REPLICA, added)
	replacement, err = proposal.Validate()
	require.NoError(t, err)
	require.Equal(t, metadata.Encode(&metadata.Heartbeats{Heartbeats: []*protocol.HeartbeatRequest{{Server: 4}}}), replacement)
}
