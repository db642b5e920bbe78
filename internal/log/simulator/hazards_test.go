package simulator

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// The tests in this file script races between the log and the state machine. Those
// inside the protocol are scripted in package consensus.

const scriptVolume = 1

var scriptFile = object{scriptVolume, 0}

// script is a five-node simulation with one volume and four granted keys.
type script struct {
	*simulation
	t *testing.T
}

// outcome is that of a proposal.
type outcome struct {
	isDone bool
	result replog.Result
	err    error
}

// runScript runs steps, and then all checks of the end of a simulation.
func runScript(t *testing.T, limits replog.Limits, steps func(script)) {
	s := script{newSimulation(rand.New(rand.NewPCG(1, 0)), parameters{
		nodeCount: 5, window: 200, limits: limits, networkDelay: meanNetworkDelay, diskLatency: meanDiskLatency,
	}, nil), t}
	require.NoError(t, s.catchViolation(func() {
		s.startAll()
		s.repair(s.hosts)
		for range serverCount {
			s.runRequest(0, s.workload.registerServer)
		}
		s.runRequest(0, s.workload.createVolume)
		s.runRequest(0, func(p *process) { s.workload.grantKeys(p, scriptVolume) })
		steps(s)
		s.runRepairedPhase()
	}))
}

func (s script) getMachine(node int) *checkedMachine { return s.hosts[node].process.machine }

func (s script) startRequest(node int, request func(*process)) {
	p := s.hosts[node].process
	p.handleInput(func() { request(p) })
}

// runRequest gives request the time that it takes without a fault.
func (s script) runRequest(node int, request func(*process)) {
	s.startRequest(node, request)
	s.runFor(20 * time.Millisecond)
}

func (s script) startProposal(node int, proposal replog.Proposal) *outcome {
	o := &outcome{}
	s.startRequest(node, func(p *process) {
		p.node.Propose(proposal, func(result replog.Result, err error) { *o = outcome{true, result, err} })
	})
	return o
}

func (s script) waitFor(o *outcome) *outcome {
	s.requireWithin(time.Second, "the proposal has completed", func() bool { return o.isDone })
	return o
}

// commit returns the slot of body.
func (s script) commit(node int, body metadata.Body) uint64 {
	o := s.waitFor(s.startProposal(node, metadata.NewProposal(body)))
	require.NoError(s.t, o.err)
	return o.result.Slot
}

func (s script) newChange(action metadata.VolumeChange_Action, replica uint32) metadata.Body {
	machine := s.getMachine(0)
	return &metadata.ChangeVolumes{Changes: []*metadata.VolumeChange{{
		Action: action, Volume: scriptVolume, Epoch: machine.Volume(scriptVolume).Epoch, Replica: replica,
		Target: newPlacement(machine.Server(serverCount)),
	}}}
}

func (s script) getFileState(node int) protocol.FileState {
	return s.getMachine(node).FileState(scriptFile.volume, scriptFile.key)
}

func newCommit() metadata.Body {
	command := &metadata.CommitFiles{}
	command.Add(scriptFile.volume, scriptFile.key, 1, 2)
	return command
}

func newDelete() metadata.Body {
	command := &metadata.DeleteFiles{}
	command.Add(scriptFile.volume, scriptFile.key)
	return command
}

func TestRemovalAndReportAgreeInEitherOrder(t *testing.T) {
	runScript(t, replog.Limits{}, func(s script) {
		const addedReplica = replicaset.VoterCount + 1
		s.commit(4, s.newChange(metadata.VolumeChange_ADD_REPLICA, 1))
		s.runFor(10 * time.Millisecond)
		var orders [5][]string
		for node := range orders {
			s.getMachine(node).AddObserver(metadata.Observer{
				VolumeChanged: func(uint64, *metadata.Volume, *metadata.Volume) { orders[node] = append(orders[node], "removal") },
				HeldReported:  func(uint64, *metadata.ReportHeld) { orders[node] = append(orders[node], "report") },
			})
		}
		s.network.setLink(1, 4, link{extraDelay: 10 * time.Millisecond})
		s.network.setLink(0, 3, link{extraDelay: 10 * time.Millisecond})
		removal := s.startProposal(0, metadata.NewProposal(s.newChange(metadata.VolumeChange_REMOVE_REPLICA, addedReplica)))
		reportSlot := s.commit(1, &metadata.ReportHeld{Replicas: []*protocol.HeldKeys{{Volume: scriptVolume, Replica: addedReplica, Keys: []uint32{0}}}})
		s.runFor(20 * time.Millisecond)
		require.Less(t, removal.result.Slot, reportSlot)
		require.Equal(t, []string{"removal", "report"}, orders[4])
		require.Equal(t, []string{"report", "removal"}, orders[3])
	})
}

func TestCommitDelayedPastSealIsValidatedAgain(t *testing.T) {
	runScript(t, replog.Limits{}, func(s script) {
		setLinks(link{isCut: true}, link{isCut: true})(s.hosts[1])
		proposal, validationCount := metadata.NewProposal(newCommit()), 0
		proposal.Validate = func() ([]byte, error) {
			validationCount++
			return nil, s.getMachine(1).CheckCommit(scriptFile.volume, scriptFile.key, 1, 2)
		}
		commit := s.startProposal(1, proposal)
		seal := metadata.NewProposal(s.newChange(metadata.VolumeChange_SEAL, 0))
		seal.AwaitFinality = true
		require.NoError(t, s.waitFor(s.startProposal(0, seal)).err)

		setLinks(link{}, link{})(s.hosts[1])
		require.ErrorIs(t, s.waitFor(commit).err, metadata.ErrVolumeSealed)
		require.Equal(t, 2, validationCount)
		require.Equal(t, metadata.NotSaved, s.getFileState(0))
	})
}

func TestTombstoneSurvivesOlderSnapshot(t *testing.T) {
	limits := replog.Limits{RevocationTimeout: 300 * time.Millisecond, SnapshotBytes: 1, SnapshotInterval: 1, RetentionTime: 1}
	runScript(t, limits, func(s script) {
		// Node 4 misses lane 0, which its peers truncate. The log moves by a step toward
		// finality, in which each leader announces its own skip.
		proposal := metadata.NewProposal(&metadata.ConfigureCluster{})
		proposal.AwaitFinality = true
		s.startProposal(0, proposal)
		s.runFor(maxRoundTrip)
		s.network.setLink(0, 4, link{isCut: true})
		s.runFor(60 * time.Millisecond)
		// Lane 2 stops the prefix, and with it the snapshots.
		s.hosts[2].pause()
		// A proxy skip of lane 0 would show node 4 its gap before it has the tombstone.
		s.network.setLink(1, 0, link{isCut: true})
		s.network.setLink(3, 0, link{isCut: true})
		s.commit(3, &metadata.Heartbeats{})
		deleteSlot := s.commit(1, newDelete())
		s.runFor(5 * time.Millisecond)
		node := s.hosts[4].process.node
		require.Zero(t, node.Status().Consensus.Counters.SnapshotsInstalled)

		s.network.setLink(1, 0, link{})
		s.network.setLink(3, 0, link{})
		s.network.setLink(0, 4, link{})
		s.commit(0, &metadata.Heartbeats{})
		s.requireWithin(100*time.Millisecond, "node 4 has installed a snapshot", func() bool {
			require.Equal(t, metadata.Deleted, s.getFileState(4))
			return node.Status().Consensus.Counters.SnapshotsInstalled > 0
		})
		require.Less(t, node.Status().SnapshotIndex, deleteSlot)
	})
}

func TestReplayedGrantIssuesNoKeys(t *testing.T) {
	for name, changeDisk := range map[string]func(h *host, backup *vfs.Memory){
		"intact":      func(*host, *vfs.Memory) {},
		"wiped":       func(h *host, _ *vfs.Memory) { h.disk = vfs.NewMemory(1) },
		"rolled back": func(h *host, backup *vfs.Memory) { h.disk = backup },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, replog.Limits{}, func(s script) {
				grantKeys := func(p *process) { s.workload.grantKeys(p, scriptVolume) }
				h := s.hosts[1]
				backup := h.disk.Clone()
				s.runRequest(1, grantKeys)
				h.crash(vfs.DropUnsynced)
				changeDisk(h, backup)
				h.start()
				s.startRequest(1, grantKeys) // waits while the node replays its earlier grant
				s.runFor(200 * time.Millisecond)
				require.Len(t, s.workload.grantedFiles, 12, "grantKeys checks that they are distinct")
			})
		})
	}
}

func TestLateHeartbeatKeepsItsChanges(t *testing.T) {
	runScript(t, replog.Limits{}, func(s script) {
		var sequences []uint64
		s.getMachine(4).AddObserver(metadata.Observer{
			HeartbeatApplied: func(_ uint64, heartbeat *protocol.HeartbeatRequest) {
				sequences = append(sequences, heartbeat.Sequence)
			},
		})
		s.network.setLink(0, 4, link{extraDelay: 10 * time.Millisecond})
		s.commit(0, &metadata.Heartbeats{Heartbeats: []*protocol.HeartbeatRequest{{
			Server: 1, Sequence: 6, Replicas: []*protocol.ReplicaStatus{{Volume: scriptVolume, Replica: 1, SizeBytes: 600}},
		}}})
		s.commit(1, &metadata.Heartbeats{Heartbeats: []*protocol.HeartbeatRequest{{Server: 1, Sequence: 7}}})
		s.runFor(20 * time.Millisecond)

		require.Equal(t, []uint64{7, 6}, sequences)
		status, _ := s.getMachine(4).GetVolumeStatus(scriptVolume)
		require.Equal(t, uint64(600), status.SizeBytes())
		require.Equal(t, uint64(7), s.getMachine(4).LastHeartbeat(1).Sequence)
	})
}

func TestCommitAfterAcknowledgedDeleteFails(t *testing.T) {
	runScript(t, replog.Limits{}, func(s script) {
		s.network.setLink(0, 4, link{isCut: true})
		s.commit(0, newDelete())
		s.runRequest(4, func(p *process) {
			require.Equal(t, metadata.NotSaved, s.getFileState(4))
			s.workload.commitFile(p, scriptFile)
		})
		s.runFor(100 * time.Millisecond)
		require.Equal(t, uint64(1), s.counters["reads that waited for a conflict"])
		require.Equal(t, effect{kind: effectCommitAttempt}, s.history.operations[scriptFile][0].Input)
	})
}

// The replies of a lookup's round are delayed. Meanwhile the file is deleted and
// then committed, and the commit arrives first. The file was never saved.
func TestLookupIgnoresCommitThatOvertookDelete(t *testing.T) {
	runScript(t, replog.Limits{}, func(s script) {
		s.network.setLink(0, 4, link{isCut: true})
		s.network.setLink(4, 1, link{isCut: true})
		s.network.setLink(2, 4, link{extraDelay: 15 * time.Millisecond})
		s.network.setLink(3, 4, link{extraDelay: 15 * time.Millisecond})
		var answer effect
		s.startRequest(4, func(p *process) { answerLookup(p, scriptFile, func(result effect) { answer = result }) })
		s.runFor(time.Millisecond)
		s.commit(0, newDelete())
		s.commit(1, newCommit())
		s.runFor(time.Millisecond)
		require.Equal(t, metadata.Saved, s.getFileState(4))
		s.runFor(200 * time.Millisecond)
		require.Equal(t, effect{effectRead, stateDeleted}, answer)
	})
}

// A node that can reach, or hear, only one peer must refuse in under a second.
func TestMinorityRefusesRequests(t *testing.T) {
	cut := link{isCut: true}
	for name, links := range map[string][2]link{"partition": {cut, cut}, "cannot send": {cut, {}}, "cannot receive": {{}, cut}} {
		t.Run(name, func(t *testing.T) {
			runScript(t, replog.Limits{}, func(s script) {
				for _, inside := range []int{3, 4} {
					for outside := range 3 {
						s.network.setLink(inside, outside, links[0])
						s.network.setLink(outside, inside, links[1])
					}
				}
				var readErr error
				s.startRequest(4, func(p *process) { p.node.Read(func(_ *replog.ReadRound, err error) { readErr = err }) })
				write := s.startProposal(4, metadata.NewProposal(newCommit()))
				s.commit(0, &metadata.ConfigureCluster{})
				require.ErrorIs(t, s.waitFor(write).err, replog.ErrUnavailable)
				require.ErrorIs(t, readErr, replog.ErrUnavailable)
			})
		})
	}
}

func TestHistoryCheckRejectsAnomalies(t *testing.T) {
	read := func(state int) effect { return effect{effectRead, state} }
	commit, deletion := effect{kind: effectCommit}, effect{kind: effectDelete}
	for name, effects := range map[string][]effect{
		"lost file":           {commit, read(stateNotSaved)},
		"resurrected file":    {commit, deletion, read(stateSaved)},
		"commit after delete": {deletion, commit},
		"stale replica set":   {{kind: effectChange}, read(0)},
	} {
		var h history
		for _, e := range effects {
			h.invoke(scriptFile, effectNone)(e)
		}
		require.Error(t, h.checkLinearizable(), name)
	}
}
