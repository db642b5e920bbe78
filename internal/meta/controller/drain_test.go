package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestDrainMayUseTheSourceOfARunningMove(t *testing.T) {
	s := newSimulation(t, 3)
	s.Save(1, 2)
	s.runFor(time.Second)
	s.AddServer("", "", diskSize)
	admin := s.controllers[0]
	_, err := admin.moveReplica(t.Context(), &protocol.MoveReplicaRequest{Volume: 1, Source: "1", Target: "4"})
	require.NoError(t, err)
	plan, err := admin.drainServer(t.Context(), &protocol.DrainServerRequest{Server: "2"})
	require.NoError(t, err)
	s.runFor(3 * assignLifetime)
	require.ElementsMatch(t, []uint32{1, 3, 4}, s.ListServers(1))
	require.Zero(t, plan.NoServerCount)
	require.Equal(t, "server1:9400", plan.Moves[0].Target)
}
