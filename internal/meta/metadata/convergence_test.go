package metadata_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

const (
	randomWindow      = 12
	randomServerCount = 5
	// The logs of this and later seeds raise the cluster version, and then move disks.
	firstUpgradeSeed = 60
)

// records is a snapshot. It implements replog.RecordWriter.
type records map[uint64][]byte

func (r records) Put(key uint64, value []byte) error {
	r[key] = bytes.Clone(value)
	return nil
}

func (r records) Delete(key uint64) error {
	delete(r, key)
	return nil
}

func (r records) restore(t testing.TB, state *metadata.State) replog.Restorer {
	restorer := state.NewRestorer()
	for key, value := range r {
		// The restorer must not keep value.
		value = bytes.Clone(value)
		require.NoError(t, restorer.Put(key, value))
		clear(value)
	}
	return restorer
}

func dumpState(t testing.TB, state *metadata.State) records {
	dump := make(records)
	require.NoError(t, state.WriteAll(dump))
	return dump
}

// describeDerivedState returns what a snapshot does not store.
func describeDerivedState(state *metadata.State) []any {
	derived := []any{state.Totals(), state.WritableVolumes(), state.BusyVolumes()}
	for _, server := range state.Servers() {
		volumes, _ := state.ListServerVolumes(server.ID, 0, 1000)
		derived = append(derived, fmt.Sprint(server.Disks), volumes)
	}
	for _, volume := range state.ListVolumes(0, 1000) {
		status, _ := state.GetVolumeStatus(volume.ID)
		derived = append(derived, status)
	}
	return derived
}

// generator produces a random log that obeys the window rule, and executes it in slot order.
type generator struct {
	*rand.Rand
	state *metadata.State
	// slots[s] holds the commands of slot s.
	slots [][]replog.Proposal
}

func generateLog(seed uint64, slotCount int) *generator {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0)), state: metadata.New(randomWindow)}
	g.slots = make([][]replog.Proposal, slotCount+randomWindow+1)
	for slot := 1; slot < len(g.slots); slot++ {
		if slot == 100 && seed >= firstUpgradeSeed {
			g.slots[slot] = append(g.slots[slot], metadata.NewProposal(&metadata.RaiseVersion{ClusterVersion: 2, CheckedIndex: g.state.Index()}))
		}
		if slot <= slotCount {
			// Validation sees slot-1, so the last permitted slot is slot-1+window.
			delayed := slot + g.IntN(randomWindow)
			g.slots[delayed] = append(g.slots[delayed], metadata.NewProposal(g.newCommutativeCommand(uint64(slot))))
			g.slots[slot] = append(g.slots[slot], metadata.NewProposal(g.newOrderedCommand()))
		}
		for _, proposal := range g.slots[slot] {
			g.state.ApplyOrdered(uint64(slot), replog.ProcessID{}, proposal.Command)
		}
		g.state.Advance(uint64(slot))
	}
	return g
}

func (g *generator) pickVolume() uint32 {
	return g.state.NextVolumeID() - 1 - g.Uint32N(min(4, g.state.NextVolumeID()))
}

func (g *generator) pickPlacement() *metadata.Placement {
	server := g.state.Server(1 + g.Uint32N(randomServerCount))
	if servers := g.state.Servers(); g.state.ClusterVersion() > 1 {
		server = servers[g.IntN(len(servers))]
	}
	if server == nil {
		return new(metadata.Placement)
	}
	return &metadata.Placement{Server: server.ID, Disk: server.Disks[g.IntN(len(server.Disks))].ID}
}

func (g *generator) newOrderedCommand() metadata.Body {
	volume := g.state.Volume(g.pickVolume())
	switch choice := g.IntN(20); {
	case choice == 0 && g.state.ClusterVersion() > 1:
		request := newRegistration(fmt.Sprint("server", g.IntN(2*randomServerCount)), byte(g.IntN(3)))
		request.ObservedIndex, request.MaxClusterVersion = g.state.Index()-g.Uint64N(20), 2
		for _, disk := range g.Perm(4 * randomServerCount)[:1+g.IntN(3)] {
			request.Disks = append(request.Disks, &protocol.DiskStatus{Disk: uint64(1 + disk), CapacityBytes: diskSize})
			request.Offers = append(request.Offers, &protocol.DiskOffer{Disk: uint64(1 + disk), Generations: []uint64{1 + g.Uint64N(3)}})
		}
		return &metadata.RegisterServer{Request: request}
	case choice == 0 || g.state.ClusterVersion() == 1 && len(g.state.Servers()) < randomServerCount:
		server := g.Uint64N(randomServerCount)
		request := newRegistration(fmt.Sprint("server", server), byte(g.IntN(3)), 1+2*server+g.Uint64N(8)/7)
		return &metadata.RegisterServer{Request: request}
	case choice == 1 || volume == nil:
		return &metadata.CreateVolumes{ExpectedNextVolume: g.state.NextVolumeID(), Volumes: []*metadata.NewVolume{{
			Secret: make([]byte, fileid.SecretSize), SizeLimitBytes: 10,
			Replicas: []*metadata.Placement{g.pickPlacement(), g.pickPlacement(), g.pickPlacement()},
		}}}
	case choice == 2:
		return &metadata.ConfigureCluster{RepairPaused: new(g.IntN(2) == 0)}
	case choice == 3:
		return &metadata.ConfigureServer{Action: metadata.ConfigureServer_Action(1 + g.IntN(2)), Server: 1 + g.Uint32N(randomServerCount)}
	case choice < 8 || volume.State == metadata.Writable && volume.NextKey == 0:
		return &metadata.GrantKeyRanges{Requests: []*metadata.KeyRequest{{Volume: volume.ID, Count: 1 + g.Uint32N(2000)}}}
	}
	return &metadata.ChangeVolumes{Changes: []*metadata.VolumeChange{{
		Action: metadata.VolumeChange_Action(1 + g.IntN(8)), Volume: volume.ID, Epoch: volume.Epoch,
		Replica: volume.Replicas[g.IntN(len(volume.Replicas))].ID, SizeBytes: g.Uint64N(20), Target: g.pickPlacement(),
	}}}
}

func (g *generator) newCommutativeCommand(sequence uint64) metadata.Body {
	commits, deletes, report := new(metadata.CommitFiles), new(metadata.DeleteFiles), new(metadata.ReportHeld)
	heartbeat := &protocol.HeartbeatRequest{Server: 1 + g.Uint32N(randomServerCount), Sequence: sequence}
	for range 10 {
		volume, key, replica := g.pickVolume(), g.Uint32N(30)*50, 1+g.Uint32N(5)
		if g.state.CheckCommit(volume, key, 1, replica) == nil {
			commits.Add(volume, key, 1, replica)
		}
		if g.state.CheckDelete(volume, key) == nil && g.IntN(3) == 0 {
			deletes.Add(volume, key)
		}
		held := &protocol.HeldKeys{Volume: volume, Replica: replica, Keys: []uint32{key}}
		if g.IntN(10) == 0 {
			held.PinnedDigests = []*protocol.PinnedDigest{{Key: key, Digest: fmt.Append(nil, sequence)}}
		}
		if g.state.CheckHeld(held) == nil {
			report.Replicas = append(report.Replicas, held)
			if g.IntN(20) == 0 {
				report.CompleteReplicas = append(report.CompleteReplicas, &metadata.ReplicaName{Volume: volume, Replica: replica})
			}
		}
		heartbeat.Replicas = append(heartbeat.Replicas, &protocol.ReplicaStatus{Volume: volume, Replica: replica, SizeBytes: sequence})
	}
	heartbeats := &metadata.Heartbeats{Heartbeats: []*protocol.HeartbeatRequest{g.state.FilterHeartbeat(heartbeat)}}
	return []metadata.Body{commits, deletes, report, heartbeats}[g.IntN(4)]
}

// replayLog applies a log as a real node may: commutative commands early and
// repeatedly, Advance at arbitrary indexes, snapshots that are written late, and
// restarts from the last snapshot.
func replayLog(t *testing.T, g *generator, state *metadata.State) {
	applySlot := func(slot int, class replog.Class) {
		for _, proposal := range g.slots[slot] {
			if proposal.Class == class && class == replog.Commutative {
				state.ApplyCommutative(uint64(slot), proposal.Command)
			} else if proposal.Class == class {
				state.ApplyOrdered(uint64(slot), replog.ProcessID{}, proposal.Command)
			}
		}
	}
	snapshot := make(records)
	var unwritten replog.Changes
	var snapshotIndex, capturedIndex int
	for slot := 1; slot < len(g.slots); slot++ {
		applySlot(min(slot+g.IntN(50), len(g.slots)-1), replog.Commutative)
		applySlot(slot, replog.Ordered)
		applySlot(slot, replog.Commutative)
		switch choice := g.IntN(100); {
		case choice < 5 && unwritten == nil:
			state.Advance(uint64(slot))
			unwritten, capturedIndex = state.CaptureChanges(), slot
		case choice < 10 && unwritten != nil:
			require.NoError(t, unwritten.WriteTo(snapshot))
			unwritten, snapshotIndex = nil, capturedIndex
		case choice == 10:
			snapshot.restore(t, state).Install(uint64(snapshotIndex), maps.All(map[uint64][]byte{}))
			unwritten, slot = nil, snapshotIndex
		case choice < 40:
			state.Advance(uint64(slot))
		}
	}
	state.Advance(uint64(len(g.slots) - 1))
}

func TestEveryReplayEqualsSequentialExecution(t *testing.T) {
	var droppedCount, movedCount, liveCount, revokedCount int64
	for seed := range uint64(firstUpgradeSeed + 30) {
		g := generateLog(seed, 600)
		state := metadata.New(randomWindow)
		replayLog(t, g, state)
		require.Equal(t, dumpState(t, g.state), dumpState(t, state), "seed %d", seed)
		require.Equal(t, describeDerivedState(g.state), describeDerivedState(state), "seed %d", seed)

		volumes := state.ListVolumes(0, 1000)
		droppedCount += int64(state.NextVolumeID()) - 1 - int64(len(volumes))
		for _, server := range state.Servers() {
			if server.IsRevoked() {
				revokedCount++
			}
		}
		liveCount += state.Totals().LiveFileCount
		for _, volume := range volumes {
			if volume.FindReplica(1) == nil {
				movedCount++
			}
		}
	}
	require.Positive(t, min(droppedCount, movedCount, liveCount, revokedCount), "the logs must drop volumes, move replicas and disks, and commit files")
}

// TestReadersRunDuringApply is meant for the race detector, and checks that no
// reader sees a volume as dropped before it is.
func TestReadersRunDuringApply(t *testing.T) {
	g := generateLog(1, 2000)
	state := metadata.New(randomWindow)
	var stopped atomic.Bool
	var readers sync.WaitGroup
	readers.Go(func() {
		for !stopped.Load() {
			for _, volume := range append(state.WritableVolumes(), state.BusyVolumes()...) {
				state.EncodeVolume(volume)
			}
			state.ListServerVolumes(1, 0, 10)
			id := state.NextVolumeID() - 1
			state.LookUpFile(id, 0)
			if _, err := state.GetFileStates(id, 1); err != nil && g.state.Volume(id) != nil {
				t.Errorf("volume %d: %v", id, err)
			}
		}
	})
	for slot, proposals := range g.slots {
		for _, proposal := range proposals {
			state.ApplyOrdered(uint64(slot), replog.ProcessID{}, proposal.Command)
		}
	}
	stopped.Store(true)
	readers.Wait()
}
