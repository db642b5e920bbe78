package metadata_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
)

func TestNoOlderServerRegistersAcrossAFinalize(t *testing.T) {
	c := metadatatest.New(t)
	c.AddServers(3, 1<<40)
	volume := c.CreateVolume(1<<20, 1, 2, 3)
	command := &metadata.RaiseVersion{ClusterVersion: uint32(version.Cluster2), CheckedIndex: c.Index()}
	c.Restart(1, false)
	require.Equal(t, metadata.ErrConflict, c.Apply(command), "the server may have been rolled back")
	command.CheckedIndex = c.Index()
	require.Nil(t, c.Apply(command))

	dumpState(t, c.State).restore(t, c.State).Install(c.Index(), maps.All(map[uint64][]byte{}))
	require.Equal(t, version.Cluster1, c.Volume(volume).Format)
	require.Equal(t, version.Cluster2, c.Volume(c.CreateVolume(1<<20, 1, 2, 3)).Format)
	result := c.Apply(&metadata.RegisterServer{Request: &protocol.RegisterRequest{Location: c.Server(1).Location, ProcessId: []byte("0.1.0")}})
	require.ErrorContains(t, result.(error), "supports up to 1; upgrade it")
}
