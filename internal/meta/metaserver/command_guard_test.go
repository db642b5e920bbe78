package metaserver

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// sendCopy sends request unchanged to a node, until that answers.
func sendCopy[Request, Response any](c *testCluster, nodeIndex int, procedure rpc.Procedure[Request, Response], request *Request) (response *Response, err error) {
	c.waitUntil("the command is answered", func() bool {
		response, err = procedure.Call(c.t.Context(), c.nodes[nodeIndex].client, request)
		return rpc.CodeOf(err) != rpc.Unavailable
	})
	return response, err
}

// runCommand sends request to node 0, and leaves its guard set.
func runCommand[Request, Response any](c *testCluster, procedure rpc.Procedure[Request, Response], request *Request) (response *Response, err error) {
	err = protocol.CallGuardedAny(c.t.Context(), c.group, any(request).(protocol.GuardedRequest), func() error {
		response, err = sendCopy(c, 0, procedure, request)
		return err
	})
	return response, err
}

// checkLateCopies runs first and second. Neither a copy of first, nor such a command that was never delivered, may then change getValue.
func checkLateCopies[Request, Response any](c *testCluster, procedure rpc.Procedure[Request, Response], first, second *Request, getValue func(*metadata.State) any) {
	c.t.Helper()
	readValue := func() any {
		call(c, 1, protocol.ListCollections, new(protocol.Empty)) // It is linearizable.
		return getValue(c.nodes[1].state)
	}
	_, err := runCommand(c, procedure, first)
	require.NoError(c.t, err)
	firstValue := readValue()
	undelivered := proto.Clone(any(first).(proto.Message)).(protocol.GuardedRequest)
	undelivered.GetGuard().Id++
	undelivered.GetGuard().BaseRevision++
	_, err = runCommand(c, procedure, second)
	require.NoError(c.t, err)
	secondValue := readValue()
	require.NotEqual(c.t, firstValue, secondValue)

	_, err = sendCopy(c, 1, procedure, first)
	require.NoError(c.t, err)
	require.Equal(c.t, secondValue, readValue(), "after a late copy of %T", first)
	_, err = sendCopy(c, 2, procedure, any(undelivered).(*Request))
	require.ErrorContains(c.t, err, "has not taken effect")
	require.Equal(c.t, secondValue, readValue(), "after an overtaken %T", first)
}

func TestLateCopyOfAdminCommandChangesNothing(t *testing.T) {
	c := startTestCluster(t, 4)
	checkLateCopies(c, protocol.Pause, &protocol.PauseRequest{Repair: new(false)}, &protocol.PauseRequest{Repair: new(true)},
		func(state *metadata.State) any { return state.Settings().RepairPaused })
	checkLateCopies(c, protocol.DrainServer, &protocol.DrainServerRequest{Server: "1"}, &protocol.DrainServerRequest{Server: "1", Cancel: true},
		func(state *metadata.State) any { return state.Server(1).Draining })
	selector := &protocol.ServerSelector{Server: "2"}
	checkLateCopies(c, protocol.SetMaintenance, &protocol.MaintenanceRequest{Selector: selector, DurationSeconds: 3600}, &protocol.MaintenanceRequest{Selector: selector},
		func(state *metadata.State) any { return state.Server(2).IsInMaintenance() })
	checkLateCopies(c, protocol.ConfigureCollection,
		&protocol.ConfigureCollectionRequest{QuotaBytes: new(uint64(1))}, &protocol.ConfigureCollectionRequest{QuotaBytes: new(uint64(0))},
		func(state *metadata.State) any { return state.Collections().Find("").QuotaBytes })
	checkLateCopies(c, protocol.ConfigureImports,
		&protocol.ConfigureImportsRequest{EndReserved: new(uint32(100000)), SetsOldMasters: true, OldMasters: []string{"old.invalid:9333"}},
		&protocol.ConfigureImportsRequest{SetsOldMasters: true},
		func(state *metadata.State) any { return len(state.ImportSettings().OldMasters) })
}

func TestRepeatedMoveReportsItsFirstPlan(t *testing.T) {
	c := startTestCluster(t, 4)
	volume := c.nodes[0].state.Volume(c.assignFile(0).Volume)
	request := &protocol.MoveReplicaRequest{Volume: volume.ID, Source: fmt.Sprint(volume.Replicas[0].Server)}
	plan, err := runCommand(c, protocol.MoveReplica, request)
	require.NoError(t, err)
	require.Len(t, plan.Moves, 1)

	request.Source = "unknown.invalid:9400" // As after the end of the move, the handler would find no source.
	repeated, err := sendCopy(c, 1, protocol.MoveReplica, request)
	require.NoError(t, err)
	require.True(t, proto.Equal(plan, repeated), "first plan %v, repeated plan %v", plan, repeated)
}

func TestRefusedCommandStaysRefusedAndRemovalCanBeRepeated(t *testing.T) {
	c := startTestCluster(t, 1)
	refused := &protocol.RemoveServerRequest{Server: "1"}
	_, err := runCommand(c, protocol.RemoveServer, refused)
	require.ErrorContains(t, err, "is still running")

	c.servers[0].isSilent.Store(true)
	c.waitUntil("the server is unreachable", func() bool { return !c.nodes[0].controller.GetClusterStatus().Servers[0].Reachable })
	_, err = sendCopy(c, 0, protocol.RemoveServer, refused)
	require.ErrorContains(t, err, "is still running")
	require.Len(t, c.nodes[0].state.Servers(), 1)

	for range 2 {
		_, err = runCommand(c, protocol.RemoveServer, &protocol.RemoveServerRequest{Server: "1"})
		require.NoError(t, err)
		require.Empty(t, c.nodes[0].state.Servers())
	}
	_, err = runCommand(c, protocol.RemoveServer, &protocol.RemoveServerRequest{Server: "2"})
	require.Equal(t, rpc.NotFound, rpc.CodeOf(err))
}

func TestConcurrentAdminCommandsEachTakeEffectOnce(t *testing.T) {
	const commandCount = 20
	c := startTestCluster(t, 0)
	firstRevision := c.nodes[0].commands.GetRevision()
	var group errgroup.Group
	for range commandCount {
		group.Go(func() error {
			_, err := runCommand(c, protocol.Pause, &protocol.PauseRequest{Repair: new(true)})
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.Equal(t, firstRevision+commandCount, c.nodes[0].commands.GetRevision())
}
