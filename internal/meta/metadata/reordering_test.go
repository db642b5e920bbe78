package metadata_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
)

// Each test is an execution in which commands reach a node out of slot order.

func TestRemovalAndLaterReportCommute(t *testing.T) {
	var outcomes []records
	for _, reportFirst := range []bool{false, true} {
		c := newCluster(t)
		keys := c.Save(1, 3)
		c.StartMove(1, 3, 4)
		c.Seal(1)
		slot := c.Index() + 1
		report := metadata.Encode(&metadata.ReportHeld{Replicas: []*protocol.HeldKeys{{Volume: 1, Replica: 3, Keys: keys}}})
		if reportFirst {
			c.ApplyCommutative(slot+3, report)
		}
		c.Change(1, metadata.VolumeChange_REMOVE_REPLICA, 3)
		if !reportFirst {
			c.ApplyCommutative(slot+3, report)
		}
		require.Len(t, c.LookUpFile(1, 0).Holders, 2, "a removed replica is not a holder")
		outcomes = append(outcomes, dumpState(t, c.State))
		c.Finalize()
		outcomes = append(outcomes, dumpState(t, c.State))
		require.Equal(t, 3, c.CountUnheldFiles(1, 3), "its held set is discarded")
	}
	require.Equal(t, outcomes[:2], outcomes[2:])
}

func TestOlderHeartbeatLosesNoChange(t *testing.T) {
	c := newCluster(t)
	second := c.CreateVolume(volumeSize, 1, 2, 3)
	apply := func(registration, sequence uint64, volumes ...uint32) {
		heartbeat := &protocol.HeartbeatRequest{Server: 1, Registration: registration, Sequence: sequence}
		for _, volume := range volumes {
			heartbeat.Replicas = append(heartbeat.Replicas, &protocol.ReplicaStatus{Volume: volume, Replica: 1, SizeBytes: sequence})
		}
		c.Apply(&metadata.Heartbeats{Heartbeats: []*protocol.HeartbeatRequest{heartbeat}})
	}
	getSize := func(volume uint32) uint64 {
		status, _ := c.GetVolumeStatus(volume)
		return status.SizeBytes()
	}
	apply(1, 7, 1)
	apply(1, 6, 1, second)
	require.EqualValues(t, 7, c.LastHeartbeat(1).Sequence)
	require.EqualValues(t, 7, getSize(1))
	require.EqualValues(t, 6, getSize(second))
	apply(2, 1, 1)
	require.EqualValues(t, 1, getSize(1), "a new process starts its sequence again")
}

// Compaction and moves trust the committed set only of a volume that is Sealed.
func TestSealIsNotFinalWhileACommitCanStillArrive(t *testing.T) {
	c := newCluster(t)
	key := c.Grant(1, 1)
	require.NoError(t, c.CheckCommit(1, key, 1, 2))
	c.Change(1, metadata.VolumeChange_SEAL, 0)
	require.ErrorIs(t, c.CheckCommit(1, key, 1, 2), metadata.ErrVolumeSealed)
	finalSlot := c.Index() + metadatatest.Window

	require.Equal(t, finalSlot, c.Advance(finalSlot-2))
	states, err := c.GetFileStates(1, 1)
	require.NoError(t, err)
	require.Equal(t, metadata.Sealing, states.Volume.State)

	commit := new(metadata.CommitFiles)
	commit.Add(1, key, 1, 2)
	c.Apply(commit)
	require.Zero(t, c.Advance(finalSlot))
	states, err = c.GetFileStates(1, 1)
	require.NoError(t, err)
	require.Equal(t, metadata.Sealed, states.Volume.State)
	require.EqualValues(t, 1, states.Committed[0])
}

func TestFinalityDoesNotDependOnAdvanceCalls(t *testing.T) {
	c := newCluster(t)
	c.Change(1, metadata.VolumeChange_SEAL, 0)
	finalSlot, epoch := c.Index()+metadatatest.Window, c.Volume(1).Epoch
	drop := func(slot, epoch uint64) error {
		command := &metadata.ChangeVolumes{Changes: []*metadata.VolumeChange{{Action: metadata.VolumeChange_DROP, Volume: 1, Epoch: epoch}}}
		return c.ApplyOrdered(slot, replog.ProcessID{}, metadata.Encode(command)).([]error)[0]
	}
	require.ErrorIs(t, drop(finalSlot, epoch), metadata.ErrInvalid)
	require.NoError(t, drop(finalSlot+1, epoch+1))
}

func TestTombstoneSurvivesAnOlderSnapshot(t *testing.T) {
	c := newCluster(t)
	key := c.Save(1, 1)[0]
	snapshot := dumpState(t, c.State)
	tombstone := new(metadata.DeleteFiles)
	tombstone.Add(1, key)

	node := metadata.New(metadatatest.Window)
	var events []string
	node.AddObserver(metadata.Observer{
		Restored: func(uint64) {
			events = append(events, "restored")
			require.Equal(t, metadata.Deleted, node.FileState(1, key))
		},
		FilesDeleted: func(uint64, *metadata.DeleteFiles) { events = append(events, "deleted") },
	})
	node.ApplyCommutative(900, metadata.Encode(tombstone))
	require.Equal(t, metadata.Deleted, node.FileState(1, key), "a delete may precede the creation of its volume")
	snapshot.restore(t, node).Install(800, maps.All(map[uint64][]byte{900: metadata.Encode(tombstone)}))
	require.Equal(t, []string{"deleted", "restored", "deleted"}, events)

	require.NoError(t, node.CaptureChanges().WriteTo(snapshot))
	restarted := metadata.New(metadatatest.Window)
	snapshot.restore(t, restarted).Install(800, maps.All(map[uint64][]byte{}))
	require.Equal(t, dumpState(t, node), dumpState(t, restarted), "the next snapshot includes the tombstone")
}

func TestDeleteWinsOverCommitInEitherOrder(t *testing.T) {
	c := newCluster(t)
	c.Delete(1, 0)
	c.Delete(1, c.Save(1, 3)[1])
	require.Equal(t, metadata.Deleted, c.FileState(1, 0))
	require.Equal(t, metadata.Deleted, c.FileState(1, 1))
	require.Equal(t, metadata.Saved, c.FileState(1, 2))
	require.Equal(t, metadata.NotSaved, c.FileState(1, 3))
	require.EqualValues(t, 1, c.Totals().LiveFileCount)
}

func TestPinnedDigestOutlivesTheHeldBitmap(t *testing.T) {
	c := newCluster(t)
	key := c.Save(1, 1)[0]
	c.Apply(&metadata.ReportHeld{Replicas: []*protocol.HeldKeys{
		{Volume: 1, Replica: 3, PinnedDigests: []*protocol.PinnedDigest{{Key: key, Digest: []byte("winner")}}},
	}})
	require.Len(t, c.LookUpFile(1, key).Holders, 2, "a pin does not make a holder")
	c.Hold(1, 3, key)
	c.Seal(1)
	c.Apply(&metadata.ReportHeld{CompleteReplicas: []*metadata.ReplicaName{{Volume: 1, Replica: 3}}})
	record := c.LookUpFile(1, key)
	require.Len(t, record.Holders, 3)
	require.Equal(t, []byte("winner"), record.PinnedDigest)
	states, err := c.GetFileStates(1, 3)
	require.NoError(t, err)
	require.Equal(t, states.Committed, states.Held)
	require.Len(t, states.PinnedDigests, 1)
}
