package controller

import (
	"log/slog"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/node"
)

const (
	fileSize       = 1000
	filesPerVolume = 10
	diskSize       = 1 << 30
	gracePeriod    = 10 * time.Second
	assignLifetime = 3 * time.Second
)

// simulation runs five controllers in virtual time against a model of the volume
// servers. The controllers run at the same instant, so they race in every round.
type simulation struct {
	*metadatatest.Cluster
	t              *testing.T
	controllers    []*Controller
	registry       *prometheus.Registry // of the first controller
	now            time.Time
	unreachable    map[uint32]bool
	fullServer     uint32 // its disk was filled by another program
	isolatedServer uint32 // it can fetch no file
	tombstoneBytes uint64 // in each target on isolatedServer
	replicas       map[[2]uint32]*replicaModel
}

type replicaModel struct {
	stored        map[uint32]bool
	finishedGrant uint64
	reported      *protocol.ReplicaStatus
}

func newSimulation(t *testing.T, serverCount int) *simulation {
	s := &simulation{
		Cluster: metadatatest.New(t), t: t, now: time.Unix(0, 0),
		unreachable: make(map[uint32]bool), replicas: make(map[[2]uint32]*replicaModel),
	}
	s.restartControllers()
	s.AddServers(serverCount, diskSize)
	s.runFor(roundPeriod)
	return s
}

func (s *simulation) restartControllers() {
	s.controllers = nil
	policy := scheduler.Config{VolumeSizeBytes: filesPerVolume * fileSize, RepairGracePeriod: gracePeriod, AssignLifetime: assignLifetime}
	for index := range 5 {
		registry := prometheus.NewRegistry()
		controller, err := New(Config{NodeIndex: index, NodeCount: 5, Policy: policy}, s.State, s.Cluster,
			func(server uint32) bool { return !s.unreachable[server] },
			node.Environment{Version: new(version.Active), Logger: slog.New(slog.DiscardHandler), Metrics: registry, RPC: rpc.NewServer("test", nil)})
		require.NoError(s.t, err)
		if s.controllers = append(s.controllers, controller); index == 0 {
			s.registry = registry
		}
	}
}

func (s *simulation) runFor(duration time.Duration) {
	for end := s.now.Add(duration); s.now.Before(end); s.now = s.now.Add(roundPeriod) {
		for _, volume := range s.ListVolumes(0, math.MaxInt) {
			for _, replica := range volume.Replicas {
				if !s.unreachable[replica.Server] && s.Server(replica.Server).HasDisk(replica.Disk) {
					s.runReplica(volume, replica.ID)
				}
			}
		}
		s.reportFreeBytes()
		var rounds sync.WaitGroup
		for _, controller := range s.controllers {
			rounds.Go(func() {
				controller.lag.takeSample(s.now) // In real time it has expired, so the status counts every unheld file.
				controller.runRound(s.t.Context(), s.now)
			})
		}
		rounds.Wait()
		s.Finalize()
	}
}

// reportFreeBytes reports the space that the replicas leave on the disk of each reachable server.
func (s *simulation) reportFreeBytes() {
	for _, server := range s.Servers() {
		disk := server.Disks[len(server.Disks)-1]
		freeBytes := disk.CapacityBytes
		for _, volume := range s.controllers[0].listServerVolumes(server.ID) {
			for _, replica := range volume.Replicas {
				if model := s.replicas[[2]uint32{volume.ID, replica.ID}]; replica.Disk == disk.ID && model != nil {
					freeBytes -= min(freeBytes, model.reported.SizeBytes)
				}
			}
		}
		if server.ID == s.fullServer {
			freeBytes = 0
		}
		if !s.unreachable[server.ID] {
			s.Heartbeat(&protocol.HeartbeatRequest{Server: server.ID, Disks: []*protocol.DiskStatus{{Disk: disk.ID, FreeBytes: freeBytes}}})
		}
	}
}

// runReplica fetches the live files, uses a compaction grant, and reports changes.
func (s *simulation) runReplica(volume *metadata.Volume, id uint32) {
	model := s.replicas[[2]uint32{volume.ID, id}]
	if model == nil {
		model = &replicaModel{stored: make(map[uint32]bool)}
		s.replicas[[2]uint32{volume.ID, id}] = model
	}
	compacting := volume.CompactingReplica == id && model.finishedGrant < volume.CompactionGrant
	if compacting {
		model.finishedGrant = volume.CompactionGrant
	}
	status := &protocol.ReplicaStatus{Volume: volume.ID, Replica: id, FinishedCompactionGrant: model.finishedGrant}
	for key := range volume.NextKey {
		switch saved := s.FileState(volume.ID, key) == metadata.Saved; {
		case saved && !model.stored[key] && volume.FindReplica(id).Server == s.isolatedServer:
			status.MissingCount++
		case saved && !model.stored[key]:
			model.stored[key] = true
			s.Hold(volume.ID, id, key)
		case !saved && compacting:
			delete(model.stored, key)
		case !saved && model.stored[key]:
			status.GarbageBytes += fileSize
		}
	}
	status.FileCount, status.SizeBytes = uint32(len(model.stored)), uint64(len(model.stored))*fileSize
	if replica := volume.FindReplica(id); replica.Server == s.isolatedServer && replica.IsLearner() {
		status.SizeBytes += s.tombstoneBytes
	}
	if model.reported == nil || model.reported.String() != status.String() {
		model.reported = status
		s.Report(status)
	}
}

// fillVolumes fills up to volumeCount writable volumes, and returns them.
func (s *simulation) fillVolumes(volumeCount int) (filled []uint32) {
	for _, volume := range s.WritableVolumes() {
		if len(filled) < volumeCount && volume.NextKey == 0 {
			s.Save(volume.ID, filesPerVolume)
			filled = append(filled, volume.ID)
		}
	}
	return filled
}

// addSealedVolumes returns at least volumeCount full volumes that need no more work.
func (s *simulation) addSealedVolumes(volumeCount int) (volumes []uint32) {
	for len(volumes) < volumeCount {
		volumes = append(volumes, s.fillVolumes(volumeCount-len(volumes))...)
		s.runFor(roundPeriod)
	}
	s.runFor(2 * assignLifetime)
	return volumes
}

func (s *simulation) countReplicas(server uint32) int {
	return len(s.controllers[0].listServerVolumes(server))
}

func (s *simulation) getStatus() *protocol.ClusterStatus { return s.controllers[0].GetClusterStatus() }

func (s *simulation) countAddedReplicas() (replicaCount int) {
	for _, volume := range s.ListVolumes(0, math.MaxInt) {
		replicaCount += int(volume.NextReplica) - 1 - replicaset.VoterCount
	}
	return replicaCount
}

func (s *simulation) raiseVersion() {
	require.Nil(s.t, s.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(version.Cluster2), CheckedIndex: s.Index()}))
}
