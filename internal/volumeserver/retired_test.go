package volumeserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/rpc"
)

func TestRepeatedOldEpochDoesNotReopenARetiredReplica(t *testing.T) {
	c := startCluster(t)
	server := c.replicas[0]
	earlier := server.manager.Get(testVolume).Volume()
	c.metadata.update(func() { c.metadata.removeReplica(server.address) })
	c.waitUntil("the replica is retired", func() bool { return server.manager.Get(testVolume) == nil })

	server.manager.ApplyVolume(earlier)
	var err error
	c.waitUntil("the volume is resolved", func() bool {
		_, err = server.manager.Resolve(t.Context(), testVolume)
		return rpc.CodeOf(err) != rpc.Unavailable
	})
	require.Equal(t, rpc.Misdirected, rpc.CodeOf(err))
}
