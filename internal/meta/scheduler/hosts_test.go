package scheduler

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func newHostFixture(t *testing.T, hosts ...string) *fixture {
	f := newFixture(t, 0)
	for _, host := range hosts {
		f.AddServer("", host, diskSize)
	}
	return f
}

// reportMachineIDs takes the ids of the servers 1, 2, ...
func (f *fixture) reportMachineIDs(machineIDs ...uint64) {
	for index, machineID := range machineIDs {
		f.Heartbeat(&protocol.HeartbeatRequest{Server: uint32(index + 1), MachineId: new(machineID)})
	}
}

func TestMachineWithSeveralAddressesGetsOneReplica(t *testing.T) {
	f := newHostFixture(t, "a1", "a2", "a3", "b", "c")
	confined, separated := f.addSealedVolume(volumeSize, 1, 2, 3), f.addSealedVolume(volumeSize, 3, 4, 5)
	f.reportMachineIDs(1, 1, 1, 2, 3)
	created := f.createVolumes(0)
	require.NotEmpty(t, created)
	for _, volume := range created {
		require.Subset(t, f.ListServers(volume.ID), []uint32{4, 5})
	}
	require.Empty(t, f.step(separated, Ages{}))
	require.NotEmpty(t, f.step(confined, Ages{}))
}

func TestRebootSplitsNoHost(t *testing.T) {
	f := newHostFixture(t, "a", "a", "a", "b")
	volume := f.addSealedVolume(volumeSize, 1, 2, 4)
	for _, machineIDs := range [][]uint64{{0, 0, 1, 0}, {1, 1, 1, 2}, {1, 1, 3, 2}} {
		f.reportMachineIDs(machineIDs...)
		require.Empty(t, f.step(volume, Ages{}), machineIDs)
	}
}

func TestFinalizeOnOneMachineStartsNoMove(t *testing.T) {
	f := newHostFixture(t, "a", "b", "c", "d")
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	for _, server := range f.Servers() {
		f.Heartbeat(&protocol.HeartbeatRequest{Server: server.ID})
	}
	for index := range f.Servers() {
		f.reportMachineIDs(slices.Repeat([]uint64{1}, index+1)...)
		require.Empty(t, f.step(volume, Ages{}), "%d servers have reported", index+1)
	}
	require.Equal(t, "server", GetFailureDomain(f.State, f.Servers()))
}

func TestNewServerStartsNoMoveBeforeItsMachineIsKnown(t *testing.T) {
	for _, newHosts := range [][]string{{"d"}, {"d", "e"}} {
		for _, machineID := range []uint64{1, 2} {
			f := newHostFixture(t, slices.Concat([]string{"a", "b", "c"}, newHosts)...)
			volume := f.addSealedVolume(volumeSize, 1, 2, 3)
			f.reportMachineIDs(1, 1, 1)
			status, _ := f.GetVolumeStatus(volume)
			require.Equal(t, VolumePlan{RevisitAfter: retryDelay}, f.newPlanner().PlanVolume(status, Ages{}), newHosts)

			f.reportMachineIDs(slices.Concat([]uint64{1, 1, 1}, slices.Repeat([]uint64{machineID}, len(newHosts)))...)
			require.Equal(t, machineID != 1, len(f.step(volume, Ages{})) > 0, "hosts %v on machine %d", newHosts, machineID)
		}
	}
}

// It tries all machine ids from 0 to 2 of five servers, against the transitive closure.
func TestMergedHostsAreTheConnectedComponents(t *testing.T) {
	hosts := []string{"d", "b", "c", "b", "a"}
	f := newHostFixture(t, hosts...)
	for combination := range uint64(3 * 3 * 3 * 3 * 3) {
		var machineIDs []uint64
		for rest := combination; len(machineIDs) < len(hosts); rest /= 3 {
			machineIDs = append(machineIDs, rest%3)
		}
		expected := slices.Clone(hosts)
		for step := range len(hosts) * len(hosts) * len(hosts) {
			if i, j := step%len(hosts), step/len(hosts)%len(hosts); hosts[i] == hosts[j] || machineIDs[i] != 0 && machineIDs[i] == machineIDs[j] {
				expected[i] = min(expected[i], expected[j])
			}
		}
		f.reportMachineIDs(machineIDs...)
		merged := MergeHosts(f.State, f.Servers())
		for index, host := range hosts {
			require.Equal(t, expected[index], merged.GetHost(host), machineIDs)
		}
	}
}
