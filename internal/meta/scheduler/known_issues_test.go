package scheduler

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// addCurrentServer registers a server that supports every cluster version.
func (f *fixture) addCurrentServer(zone, rack, host string) {
	f.Register(&protocol.RegisterRequest{
		Location: &protocol.Location{Address: host, Zone: zone}, Rack: rack, Host: host, ProcessId: []byte{1}, ObservedIndex: f.Index(),
		Disks: []*protocol.DiskStatus{{Disk: uint64(len(f.Servers()) + 1), CapacityBytes: diskSize}}, MaxClusterVersion: uint32(version.MaxCluster),
	})
}

func TestVolumesAreCreatedInTheSingleRackOfTheRemainingZone(t *testing.T) {
	const lostServerCount, remainingServerCount = 4, 3
	f := newFixture(t, 0)
	for index := range lostServerCount + remainingServerCount {
		zone := "remaining"
		if index < lostServerCount {
			zone = "lost"
		}
		f.addCurrentServer(zone, fmt.Sprint("rack", min(index, lostServerCount)), fmt.Sprint("host", index))
	}
	require.NotEmpty(t, f.newPlanner().PlanCreations(0).GetVolumes())
	for _, server := range f.Servers()[:lostServerCount] {
		f.health[server.ID] = Unreachable // No server becomes dead while over half are unreachable.
	}
	volumes := f.newPlanner().PlanCreations(0).GetVolumes()
	knownbug.ExpectFailure(t, "With two zones, the loss of one can stop all uploads", `Should NOT be empty`, func(t require.TestingT) {
		require.NotEmpty(t, volumes)
	})
}

func TestEmptyClusterHasVolumesForManyTTLs(t *testing.T) {
	const ttlCount = 200
	f := newFixture(t, 0)
	f.AddServers(4, 50*gibibyte)
	f.RaiseVersion()
	servedCount := 0
	for ; servedCount < ttlCount; servedCount++ {
		command := f.newPlanner().PlanClassCreations(nil, []ClassDemand{{Class: collection.Class{TTLSeconds: uint32(3600 + servedCount)}, VolumeCount: 1}})
		if command == nil {
			break
		}
		for _, volume := range command.Volumes {
			volume.Secret = make([]byte, fileid.SecretSize)
		}
		require.NoError(t, f.Apply(command).(metadata.CreateResult).Err)
	}
	require.Positive(t, servedCount)
	knownbug.ExpectFailure(t, "Many distinct ttls make an empty cluster answer 507", "ttls have a volume", func(t require.TestingT) {
		require.Equal(t, ttlCount, servedCount, "only %d ttls have a volume", servedCount)
	})
}
