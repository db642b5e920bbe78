package changefeed

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
)

const startIndex = 5

// newTestFeed returns a feed at startIndex with four servers, and volume 1 on the
// first three. Later commands go through the feed; cluster only builds them.
func newTestFeed(t *testing.T) (feed *Feed, cluster *metadatatest.Cluster) {
	cluster = metadatatest.New(t)
	feed = New(cluster.State)
	cluster.AddServers(4, 1<<40)
	cluster.CreateVolume(1<<20, 1, 2, 3)
	feed.Advance(startIndex)
	return feed, cluster
}

func applyOrdered(feed *Feed, slot uint64, body metadata.Body) {
	feed.ApplyOrdered(slot, replog.ProcessID{}, metadata.Encode(body))
}

func encodeDelete(volume uint32, keys ...uint32) []byte {
	files := new(metadata.DeleteFiles)
	for _, key := range keys {
		files.Add(volume, key)
	}
	return metadata.Encode(files)
}

func changeVolume(feed *Feed, slot uint64, change *metadata.VolumeChange) {
	change.Volume, change.Epoch = 1, feed.Volume(1).Epoch
	applyOrdered(feed, slot, &metadata.ChangeVolumes{Changes: []*metadata.VolumeChange{change}})
}

func addReplica(feed *Feed, slot uint64, target *metadata.Placement) {
	changeVolume(feed, slot, &metadata.VolumeChange{Action: metadata.VolumeChange_ADD_REPLICA, Replica: 1, Target: target})
}

func TestTombstoneIsRepeatedUntilTheCursorCoversIt(t *testing.T) {
	feed, _ := newTestFeed(t)
	feed.ApplyCommutative(9, encodeDelete(1, 90))
	feed.ApplyCommutative(7, encodeDelete(1, 70))
	feed.Advance(7)
	response := feed.Read(1, startIndex, nil)
	require.Equal(t, []uint64{protocol.PackFile(1, 70), protocol.PackFile(1, 90)}, response.Tombstones)
	require.EqualValues(t, 7, response.Cursor)
	require.Equal(t, []uint64{protocol.PackFile(1, 90)}, feed.Read(1, 7, nil).Tombstones)
	require.Empty(t, feed.Read(4, startIndex, nil).Tombstones)
}

func TestTombstoneReachesAReplicaThatALowerSlotAddsLater(t *testing.T) {
	feed, cluster := newTestFeed(t)
	feed.ApplyCommutative(8, encodeDelete(1, 80))
	feed.ApplyCommutative(9, encodeDelete(2, 90))
	addReplica(feed, 6, cluster.Place(4))
	applyOrdered(feed, 7, &metadata.CreateVolumes{ExpectedNextVolume: 2, Volumes: []*metadata.NewVolume{cluster.NewVolume(1<<20, 2, 3, 4)}})
	feed.Advance(9)
	require.Equal(t, []uint64{protocol.PackFile(1, 80), protocol.PackFile(2, 90)}, feed.Read(4, 7, nil).Tombstones)
}

func TestDeletesOfOneSlotAndVolumeAreEachKeptOnce(t *testing.T) {
	feed, _ := newTestFeed(t)
	feed.ApplyCommutative(7, encodeDelete(1, 70, 71))
	feed.ApplyCommutative(7, encodeDelete(1, 70, 72))
	weight := feed.queues[1].weight
	feed.ApplyCommutative(7, encodeDelete(1, 70, 72))
	require.Equal(t, weight, feed.queues[1].weight)
	expected := []uint64{protocol.PackFile(1, 70), protocol.PackFile(1, 71), protocol.PackFile(1, 70), protocol.PackFile(1, 72)}
	require.Equal(t, expected, feed.Read(1, startIndex, nil).Tombstones)
}

// The tree operations of a delete, which run on the log's goroutine, do not grow with its keys.
func TestDeleteAddsOneElementForEachVolume(t *testing.T) {
	feed, cluster := newTestFeed(t)
	applyOrdered(feed, 6, &metadata.CreateVolumes{ExpectedNextVolume: 2, Volumes: []*metadata.NewVolume{cluster.NewVolume(1<<20, 1, 2, 3)}})
	feed.Advance(6)
	lengthBefore := feed.queues[1].Len()
	files := new(metadata.DeleteFiles)
	for key := range uint32(1000) {
		files.Add(1+key%2, 100*key)
	}
	feed.ApplyCommutative(7, metadata.Encode(files))
	require.Len(t, feed.Read(1, 6, nil).Tombstones, 1000)
	require.Equal(t, 2, feed.queues[1].Len()-lengthBefore)
	require.Equal(t, 2, feed.unsettled.bySlot.Len())
}

func TestAdditionWaitsForTheCursorAndRemovalDoesNot(t *testing.T) {
	feed, cluster := newTestFeed(t)
	addReplica(feed, 6, cluster.Place(4))
	require.Empty(t, feed.Read(4, startIndex, nil).Volumes)
	feed.Advance(6)
	require.Len(t, feed.Read(4, startIndex, nil).Volumes, 1)

	// The removed server no longer gets the volume's deletes, so it must learn why.
	changeVolume(feed, 7, &metadata.VolumeChange{Action: metadata.VolumeChange_REMOVE_REPLICA, Replica: 4})
	response := feed.Read(4, 6, []replog.Conflict{{Key: protocol.PackFile(1, 80), Slot: 8}})
	require.Empty(t, response.PendingDeletes)
	require.Len(t, response.Volumes[0].Replicas, replicaset.VoterCount)
}

func TestEpochsOfOneSlotStayInOrder(t *testing.T) {
	feed, cluster := newTestFeed(t)
	addReplica(feed, 6, cluster.Place(4))
	changeVolume(feed, 6, &metadata.VolumeChange{Action: metadata.VolumeChange_REMOVE_REPLICA, Replica: 4})
	feed.Advance(6)
	volumes := feed.Read(1, startIndex, nil).Volumes
	require.Len(t, volumes, 2)
	require.Less(t, volumes[0].Epoch, volumes[1].Epoch)
}

func TestPendingDeletesAreFilteredByServer(t *testing.T) {
	feed, _ := newTestFeed(t)
	conflicts := []replog.Conflict{{Key: protocol.PackFile(1, 70), Slot: 7}, {Key: metadata.VolumeConflictKey(1), Slot: 8}}
	require.Equal(t, []uint64{protocol.PackFile(1, 70)}, feed.Read(1, startIndex, conflicts).PendingDeletes)
	require.Empty(t, feed.Read(4, startIndex, conflicts).PendingDeletes)
}

// Another node has told server 4 of slots 6 and 7, which give it two replicas.
func TestLaggingNodeListsTheDeletesOfReplicasThatItDoesNotKnow(t *testing.T) {
	feed, _ := newTestFeed(t)
	feed.ApplyCommutative(10, encodeDelete(1, 100))
	response := feed.Read(4, 7, []replog.Conflict{
		{Key: protocol.PackFile(1, 80), Slot: 8}, {Key: metadata.VolumeConflictKey(1), Slot: 6}, {Key: protocol.PackFile(2, 90), Slot: 9},
	})
	require.EqualValues(t, 7, response.Cursor)
	require.ElementsMatch(t, []uint64{protocol.PackFile(1, 80), protocol.PackFile(2, 90), protocol.PackFile(1, 100)}, response.PendingDeletes)
}

func TestLaggingNodeListsTheDeletesOfADiskWhoseMoveItDoesNotKnow(t *testing.T) {
	feed, _ := newTestFeed(t)
	feed.ApplyCommutative(10, encodeDelete(1, 100))
	response := feed.Read(4, 7, []replog.Conflict{{Key: metadata.DiskConflictKey(1), Slot: 6}, {Key: protocol.PackFile(1, 80), Slot: 8}})
	require.ElementsMatch(t, []uint64{protocol.PackFile(1, 80), protocol.PackFile(1, 100)}, response.PendingDeletes)
}

func TestCursorBelowTheTrimmedChangesIsReset(t *testing.T) {
	feed, _ := newTestFeed(t)
	keys := make([]uint32, 4096)
	slot := uint64(startIndex)
	for feed.queues[1].trimmedSlot <= startIndex {
		for index := range keys {
			keys[index] = uint32(slot)*4096 + uint32(index)
		}
		slot++
		feed.ApplyCommutative(slot, encodeDelete(1, keys...))
		feed.Advance(slot)
	}
	require.Equal(t, totalWeightLimit/3/change{keys: keys}.getWeight(), feed.queues[1].Len())
	require.True(t, feed.Read(1, startIndex, nil).Reset_)
	require.Len(t, feed.Read(1, slot-1, nil).Tombstones, len(keys))
	require.False(t, feed.Read(4, startIndex, nil).Reset_, "a server without changes has lost none")
}

type recordMap map[uint64][]byte

func (m recordMap) Put(key uint64, value []byte) error {
	m[key] = append([]byte(nil), value...)
	return nil
}

func (m recordMap) Delete(key uint64) error {
	delete(m, key)
	return nil
}

func TestSnapshotResetsOlderCursorsAndKeepsLaterTombstones(t *testing.T) {
	records := make(recordMap)
	source, _ := newTestFeed(t)
	require.NoError(t, source.CaptureChanges().WriteTo(records))
	feed := New(metadata.New(metadatatest.Window))
	restorer := feed.NewRestorer()
	for key, value := range records {
		require.NoError(t, restorer.Put(key, value))
	}
	restorer.Install(startIndex, maps.All(map[uint64][]byte{9: encodeDelete(1, 90)}))
	require.True(t, feed.Read(1, startIndex-1, nil).Reset_)
	require.Equal(t, []uint64{protocol.PackFile(1, 90)}, feed.Read(1, startIndex, nil).Tombstones)
}

// A node that catches up learns the slots lane by lane, and applies the ordered commands last.
// With a cost per command that grows with the backlog, it never overtook the log.
func TestCatchUpTakesLinearTime(t *testing.T) {
	const laneCount, slotCount, slotsPerCreation = 5, 400_000, 40
	feed, cluster := newTestFeed(t)
	start := time.Now()
	for lane := range uint64(laneCount) {
		for offset := lane + 1; offset <= slotCount; offset += laneCount {
			feed.ApplyCommutative(startIndex+offset, encodeDelete(1, uint32(offset)))
		}
	}
	for offset := uint64(slotsPerCreation); offset <= slotCount; offset += slotsPerCreation {
		volumes := []*metadata.NewVolume{cluster.NewVolume(1<<20, 1, 2, 3)}
		applyOrdered(feed, startIndex+offset, &metadata.CreateVolumes{ExpectedNextVolume: feed.NextVolumeID(), Volumes: volumes})
		feed.Advance(startIndex + offset)
	}
	require.Less(t, time.Since(start), 30*time.Second, "about a second is expected; sorted slices took minutes")
	response := feed.Read(1, startIndex+slotCount-slotsPerCreation, nil)
	require.Len(t, response.Tombstones, slotsPerCreation)
	require.Len(t, response.Volumes, 1)
}
