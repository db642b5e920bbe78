package simulator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// serverCount leaves one volume server for a replica to move to.
const serverCount = replicaset.VoterCount + 1

// workload simulates the clients, the volume servers and the schedulers. Like them, it
// builds each command from one node's possibly stale state.
type workload struct {
	*simulation
	createdVolumes []uint32
	grantedFiles   []object
	openFiles      []object // the granted files whose history is not full
	sequence       uint64
}

func (w *workload) submitRandomRequest(h *host) {
	p := h.process
	if p == nil {
		return
	}
	p.handleInput(func() {
		switch choice := w.random.IntN(100); {
		case len(p.machine.Servers()) < serverCount || choice < 2:
			w.registerServer(p)
		case len(p.machine.WritableVolumes()) == 0 || choice < 4:
			w.createVolume(p)
		case len(w.openFiles) == 0 || choice < 10:
			w.grantKeys(p, pick(w.random, p.machine.WritableVolumes()...).ID)
		case choice < 16 && !p.machine.KeepsHistory():
			w.raiseVersion(p)
		case choice < 16:
			w.checkWitness(p, func(error) {})
		case choice < 74:
			w.submitFileRequest(p)
		default:
			w.submitVolumeRequest(p, pick(w.random, p.machine.ListVolumes(0, 100)...))
		}
	})
}

// submitFileRequest concentrates the requests on a few files, so that they race.
func (w *workload) submitFileRequest(p *process) {
	file := pick(w.random, w.openFiles[max(0, len(w.openFiles)-2):]...)
	switch choice := w.random.IntN(100); {
	case choice < 35:
		w.commitFile(p, file)
	case choice < 47:
		w.deleteFile(p, file)
	default:
		w.lookUpFile(p, file)
	}
	w.openFiles = slices.DeleteFunc(w.openFiles, w.history.isFull)
}

func (w *workload) submitVolumeRequest(p *process, volume *metadata.Volume) {
	switch choice := w.random.IntN(3); {
	case choice == 0 || w.history.isFull(object{volume.ID, replicaSetKey}):
		w.reportReplica(p, volume)
	case choice == 1:
		w.changeVolume(p, volume)
	default:
		w.lookUpReplicas(p, volume.ID)
	}
}

// retryUntilServed calls done once h has committed an ordered command and then
// completed a read round.
func (w *workload) retryUntilServed(h *host, done func()) {
	isServed := false
	var attempt func()
	attempt = func() {
		if isServed {
			return
		}
		p := h.process
		p.handleInput(func() {
			p.propose(&metadata.ConfigureCluster{}, nil, func(replog.Result) {
				p.read(nil, func(*replog.ReadRound) {
					if !isServed {
						isServed = true
						done()
					}
				})
			})
		})
		w.schedule(100*time.Millisecond, attempt)
	}
	attempt()
}

func (w *workload) registerServer(p *process) {
	disk := 1 + w.random.Uint64N(serverCount)
	if registeredCount := uint64(len(p.machine.Servers())); registeredCount < serverCount {
		disk = registeredCount + 1
	}
	w.sequence++
	p.propose(&metadata.RegisterServer{Request: &protocol.RegisterRequest{
		Location:  &protocol.Location{Address: fmt.Sprint("server", disk)},
		ProcessId: fmt.Append(nil, w.sequence),
		Disks:     []*protocol.DiskStatus{{Disk: disk, CapacityBytes: 1 << 40}},

		MaxClusterVersion: uint32(version.MaxCluster),
	}}, nil, func(replog.Result) {})
}

func newPlacement(server *metadata.Server) *metadata.Placement {
	return &metadata.Placement{Server: server.ID, Disk: server.Disks[0].ID}
}

func (w *workload) createVolume(p *process) {
	volume := &metadata.NewVolume{Secret: make([]byte, fileid.SecretSize), SizeLimitBytes: 1 << 20}
	for _, server := range p.machine.Servers()[:replicaset.VoterCount] {
		volume.Replicas = append(volume.Replicas, newPlacement(server))
	}
	command := &metadata.CreateVolumes{ExpectedNextVolume: p.machine.NextVolumeID(), Volumes: []*metadata.NewVolume{volume}}
	p.propose(command, nil, func(result replog.Result) {
		if created := result.Value.(metadata.CreateResult); created.CreatedCount > 0 {
			if slices.Contains(w.createdVolumes, created.FirstVolume) {
				w.failf("uniqueness: volume id %d was issued twice", created.FirstVolume)
			}
			w.createdVolumes = append(w.createdVolumes, created.FirstVolume)
		}
	})
}

func (w *workload) grantKeys(p *process, volume uint32) {
	p.propose(&metadata.GrantKeyRanges{Requests: []*metadata.KeyRequest{{Volume: volume, Count: 4}}}, nil, func(result replog.Result) {
		for _, granted := range result.Value.([]metadata.KeyRange) {
			for offset := range granted.Count {
				file := object{granted.Volume, granted.FirstKey + offset}
				if slices.Contains(w.grantedFiles, file) {
					w.failf("uniqueness: key %d of volume %d was issued twice", file.key, file.volume)
				}
				w.grantedFiles, w.openFiles = append(w.grantedFiles, file), append(w.openFiles, file)
			}
		}
	})
}

// readFile returns the local state of file. The history does not model the files
// of a dropped volume, so reading one has no effect.
func readFile(p *process, file object) effect {
	if _, err := p.machine.LookUpVolume(file.volume); errors.Is(err, metadata.ErrVolumeDropped) {
		return effect{kind: effectNone}
	}
	states := []protocol.FileState{stateNotSaved: metadata.NotSaved, stateSaved: metadata.Saved, stateDeleted: metadata.Deleted}
	return effect{effectRead, slices.Index(states, p.machine.FileState(file.volume, file.key))}
}

// commitFile runs the proposal and a read round in parallel, and reports success
// only if the file has not been deleted.
func (w *workload) commitFile(p *process, file object) {
	command := &metadata.CommitFiles{}
	command.Add(file.volume, file.key, 1, 2)
	complete := w.history.invoke(file, effectCommitAttempt)
	remainingCount := 2
	finishStep := func() {
		remainingCount--
		if remainingCount == 0 && readFile(p, file) == (effect{effectRead, stateSaved}) {
			complete(effect{kind: effectCommit})
		}
	}
	p.propose(command, func() error { return p.machine.CheckCommit(file.volume, file.key, 1, 2) }, func(replog.Result) { finishStep() })
	p.read([]uint64{protocol.PackFile(file.volume, file.key)}, func(*replog.ReadRound) { finishStep() })
}

func (w *workload) deleteFile(p *process, file object) {
	command := &metadata.DeleteFiles{}
	command.Add(file.volume, file.key)
	complete := w.history.invoke(file, effectDelete)
	p.propose(command, func() error { return p.machine.CheckDelete(file.volume, file.key) },
		func(replog.Result) { complete(effect{kind: effectDelete}) })
}

func (w *workload) lookUpFile(p *process, file object) {
	answerLookup(p, file, w.history.invoke(file, effectNone))
}

// answerLookup answers "deleted" from local state, and "never saved" after all the
// slots that a read round reports. "Saved" needs a round that started after the
// commit was applied, because a commit can overtake a delete that preceded it.
func answerLookup(p *process, file object, complete func(effect)) {
	before := readFile(p, file)
	if before.kind == effectNone || before.observed == stateDeleted {
		complete(before)
		return
	}
	p.read([]uint64{protocol.PackFile(file.volume, file.key)}, func(round *replog.ReadRound) {
		if before.observed == stateSaved {
			complete(readFile(p, file))
			return
		}
		p.waitForSlots(round.Slots, func() {
			if after := readFile(p, file); after == before {
				complete(after)
			} else {
				answerLookup(p, file, complete)
			}
		})
	})
}

func (w *workload) lookUpReplicas(p *process, id uint32) {
	complete := w.history.invoke(object{id, replicaSetKey}, effectNone)
	p.read([]uint64{metadata.VolumeConflictKey(id)}, func(*replog.ReadRound) {
		if volume := p.machine.Volume(id); volume != nil {
			addedCount := int(volume.NextReplica) - 1 - replicaset.VoterCount
			removedCount := replicaset.VoterCount + addedCount - len(volume.Replicas)
			complete(effect{effectRead, addedCount + removedCount})
		}
	})
}

// changeVolume takes a volume one step through a seal, moves of its replicas, and a drop.
func (w *workload) changeVolume(p *process, volume *metadata.Volume) {
	change := &metadata.VolumeChange{Volume: volume.ID, Epoch: volume.Epoch, Replica: volume.Replicas[0].ID}
	complete := func(effect) {}
	switch {
	case volume.State < metadata.Sealing:
		change.Action = metadata.VolumeChange_SEAL
	case w.drawChance(0.2):
		change.Action = metadata.VolumeChange_DROP
	case len(volume.Replicas) > replicaset.VoterCount:
		change.Action = metadata.VolumeChange_REMOVE_REPLICA
		complete = w.history.invoke(object{volume.ID, replicaSetKey}, effectChange)
	default:
		change.Action, change.Target = metadata.VolumeChange_ADD_REPLICA, newPlacement(pick(w.random, p.machine.Servers()...))
		complete = w.history.invoke(object{volume.ID, replicaSetKey}, effectChange)
	}
	proposal := metadata.NewProposal(&metadata.ChangeVolumes{Changes: []*metadata.VolumeChange{change}})
	proposal.AwaitFinality = w.drawChance(0.5)
	p.submit(proposal, func(result replog.Result) {
		if result.Value.([]error)[0] == nil {
			complete(effect{kind: effectChange})
		} else {
			complete(effect{kind: effectNone})
		}
	})
}

// reportReplica sends a location change or a heartbeat, which race with the
// removal of their replica.
func (w *workload) reportReplica(p *process, volume *metadata.Volume) {
	replica := pick(w.random, volume.Replicas...)
	w.sequence++
	if volume.NextKey > 0 && w.drawChance(0.5) {
		held := &protocol.HeldKeys{Volume: volume.ID, Replica: replica.ID, Keys: []uint32{w.random.Uint32N(volume.NextKey)}}
		p.propose(&metadata.ReportHeld{Replicas: []*protocol.HeldKeys{held}},
			func() error { return p.machine.CheckHeld(held) }, func(replog.Result) {})
		return
	}
	heartbeat := &protocol.HeartbeatRequest{
		Server: replica.Server, Registration: p.machine.Server(replica.Server).Registration, Sequence: w.sequence,
		Replicas: []*protocol.ReplicaStatus{{Volume: volume.ID, Replica: replica.ID, SizeBytes: w.sequence}},
	}
	p.propose(&metadata.Heartbeats{Heartbeats: []*protocol.HeartbeatRequest{heartbeat}},
		func() error { return p.machine.CheckReplica(volume.ID, replica.ID) }, func(replog.Result) {})
}
