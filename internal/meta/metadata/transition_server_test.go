package metadata_test

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
)

func TestDrainOfADiskOutlastsItsAbsence(t *testing.T) {
	c := metadatatest.New(t)
	require.Nil(t, c.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(version.Cluster3)}))
	register := func(address string, disks ...uint64) *metadata.Server {
		request := &protocol.RegisterRequest{
			Location: &protocol.Location{Address: address}, ProcessId: fmt.Append(nil, c.Index()), ObservedIndex: c.Index(),
			MaxClusterVersion: uint32(version.MaxCluster),
		}
		for _, disk := range disks {
			request.Disks = append(request.Disks, &protocol.DiskStatus{Disk: disk})
		}
		return c.Register(request)
	}
	register("v1", 1, 2, 3)
	require.Nil(t, c.Apply(&metadata.ConfigureServer{Action: metadata.ConfigureServer_DRAIN, Server: 1, Disk: 3}))
	register("v1", 1, 2)
	dumpState(t, c.State).restore(t, c.State).Install(c.Index(), maps.All(map[uint64][]byte{}))
	require.True(t, register("v1", 1, 2, 3).FindDisk(3).Draining)
	require.True(t, register("v2", 3, 4).FindDisk(3).Draining)
	require.Nil(t, c.Server(1).FindDisk(3))

	require.Nil(t, c.Apply(&metadata.ConfigureServer{Action: metadata.ConfigureServer_DRAIN, Server: 1}))
	require.False(t, register("v1", 5).Draining)
	require.True(t, register("v1", 1, 2).Draining)

	// The disk of a drained server does not drain the server that has replaced it.
	require.Nil(t, c.Apply(&metadata.ConfigureServer{Action: metadata.ConfigureServer_DRAIN, Server: register("v3", 6).ID}))
	replacementID := register("v3", 7).ID
	combined := register("v3", 6, 7)
	require.Equal(t, replacementID, combined.ID)
	require.False(t, combined.Draining)
}

// No earlier release reads a log with the command, so it must not fail.
func TestFinalizeRevokesAServerThatRegisteredAfterTheCheck(t *testing.T) {
	c := metadatatest.New(t)
	c.AddServers(2, 1<<40)
	command := &metadata.RaiseVersion{ClusterVersion: uint32(version.Cluster3), CheckedIndex: c.Index()}
	c.Restart(1, false)
	require.Nil(t, c.Apply(command))
	require.Equal(t, version.Cluster3, c.ClusterVersion())
	require.True(t, c.Server(1).IsRevoked())
	require.False(t, c.Server(2).IsRevoked())
}
