package scheduler

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
)

const (
	gibibyte   = 1 << 30
	diskSize   = 1000 * gibibyte
	volumeSize = DefaultVolumeSizeBytes
)

type fixture struct {
	*metadatatest.Cluster
	t        *testing.T
	config   Config
	copysets *CopysetIndex
	health   map[uint32]Health
	random   *rand.Rand
	// faultAge applies to every slow or failed disk.
	faultAge     time.Duration
	observations map[uint32]Observation
}

func newFixture(t *testing.T, serverCount int) *fixture {
	config, err := Config{}.Resolve()
	require.NoError(t, err)
	f := &fixture{Cluster: metadatatest.New(t), t: t, config: config, health: make(map[uint32]Health), random: rand.New(rand.NewPCG(1, 1))}
	f.observations, f.copysets = make(map[uint32]Observation), NewCopysetIndex(f.State)
	f.AddServers(serverCount, diskSize)
	return f
}

func (f *fixture) newPlanner() *Planner {
	planner := NewPlanner(f.config, f.State, f.copysets, func(server uint32) Health { return f.health[server] }, func(uint64) time.Duration { return f.faultAge }, f.random)
	planner.SetObservations(func(server uint32) Observation { return f.observations[server] })
	return planner
}

// createVolumes applies the planned creations, and returns the new volumes.
func (f *fixture) createVolumes(spareCount int, requiredRacks ...string) []*metadata.Volume {
	command := f.newPlanner().PlanCreations(spareCount, requiredRacks...)
	if command == nil {
		return nil
	}
	for _, volume := range command.Volumes {
		volume.Secret = make([]byte, fileid.SecretSize)
	}
	require.NoError(f.t, f.Apply(command).(metadata.CreateResult).Err)
	return f.ListVolumes(command.ExpectedNextVolume-1, len(command.Volumes))
}

// step applies the plan of a volume, and returns its actions.
func (f *fixture) step(volume uint32, ages Ages) (actions []string) {
	status, found := f.GetVolumeStatus(volume)
	require.True(f.t, found)
	plan := f.newPlanner().PlanVolume(status, ages)
	f.applyChanges(plan.Changes)
	f.Apply(&metadata.ReportHeld{CompleteReplicas: plan.CompleteReplicas})
	for _, change := range plan.Changes {
		actions = append(actions, change.Action.String())
	}
	return actions
}

// settle applies plans until there is none, and returns their actions.
func (f *fixture) settle(volume uint32) (actions []string) {
	for idleCount := 0; idleCount < 2 && f.Volume(volume) != nil; idleCount++ {
		if applied := f.step(volume, Ages{}); len(applied) > 0 {
			actions, idleCount = append(actions, applied...), -1
		}
		require.Less(f.t, len(actions), 20, "the plans do not converge: %v", actions)
	}
	return actions
}

func (f *fixture) applyChanges(changes []*metadata.VolumeChange) {
	for _, err := range f.Apply(&metadata.ChangeVolumes{Changes: changes}).([]error) {
		require.NoError(f.t, err)
	}
}

// addSealedVolume returns a settled volume with files 0 and 1, which all replicas hold.
func (f *fixture) addSealedVolume(sizeBytes uint64, servers ...uint32) uint32 {
	volume := f.CreateVolume(sizeBytes, servers...)
	f.Hold(volume, 3, f.Save(volume, 2)...)
	f.ReportSize(volume, sizeBytes, 0)
	f.Seal(volume)
	f.step(volume, Ages{})
	return volume
}

// copyFiles completes the copy to a replica of a volume from addSealedVolume.
func (f *fixture) copyFiles(volume, replica uint32) {
	f.Hold(volume, replica, 0, 1)
	f.Report(&protocol.ReplicaStatus{Volume: volume, Replica: replica, SizeBytes: f.Volume(volume).Replicas[0].ReservedBytes})
}

func (f *fixture) reportFreeBytes(server uint32, freeBytes uint64) {
	f.Heartbeat(&protocol.HeartbeatRequest{Server: server, Disks: []*protocol.DiskStatus{{Disk: uint64(server), FreeBytes: freeBytes}}})
}

func (f *fixture) countReplicas(server uint32) int { return f.Server(server).Disks[0].ReplicaCount }

func (f *fixture) countRacks(volume *metadata.Volume) int {
	racks := make(map[string]bool)
	for _, replica := range volume.Replicas {
		racks[f.Server(replica.Server).Rack] = true
	}
	return len(racks)
}
