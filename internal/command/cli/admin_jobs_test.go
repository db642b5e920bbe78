package cli

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestDrainFollowsTheServerThatHasTheAddressNow(t *testing.T) {
	location := &protocol.Location{Address: "v1:9400"}
	current := &protocol.ServerStatus{Id: 2, Location: location, Draining: true, Disks: []*protocol.DiskDetail{{Id: 2, ReplicaCount: 7}}}
	status := &protocol.ClusterStatus{MoveCount: 1, Servers: []*protocol.ServerStatus{{Id: 1, Location: location, Draining: true}, current}}
	command, followed := &drainCommand{Server: location.Address}, make(map[uint32]bool)
	for _, stuckReason := range []string{"", "its moves make no progress"} {
		current.Drain = &protocol.DrainStatus{StuckReason: stuckReason}
		progress, err := command.getProgress(status, followed)
		require.NoError(t, err)
		require.Equal(t, 7, progress.remainingCount)
		require.Equal(t, stuckReason != "", progress.isIdle)
		current.Location = &protocol.Location{Address: "v9:9400"}
	}
}

func TestMoveEndsAlthoughAnotherReplicaHasTheAddressOfItsSource(t *testing.T) {
	follower := moveFollower{plan: &protocol.Plan{Moves: []*protocol.Move{{Source: "v1", Target: "v4"}}}}
	progress, err := follower.getProgress([]*protocol.ReplicaDetail{{Id: 1, Address: "v1"}, {Id: 2, Address: "v1"}, {Id: 4, Address: "v4", Replaces: 2}})
	require.NoError(t, err)
	require.Positive(t, progress.remainingCount)
	progress, err = follower.getProgress([]*protocol.ReplicaDetail{{Id: 1, Address: "v1"}, {Id: 4, Address: "v4"}})
	require.NoError(t, err)
	require.Zero(t, progress.remainingCount)
}

// startFakeNode returns a session with a metadata node that has no procedures yet.
func startFakeNode(t *testing.T) (*rpc.Server, *adminSession) {
	procedures := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleNode}, nil })
	server, pool := httptest.NewServer(procedures), rpc.NewPool(rpc.Dialer{})
	t.Cleanup(func() {
		pool.Close()
		procedures.Close()
		server.Close()
	})
	return procedures, &adminSession{session: &session{pool: pool, addresses: []string{server.Listener.Addr().String()}}}
}

func stubProcedure[Request, Response any](server *rpc.Server, procedure rpc.Procedure[Request, Response], response *Response, err error) {
	procedure.Handle(server, func(context.Context, *Request) (*Response, error) { return response, err })
}

func TestWaitingCommandsRefuseTheStatusOfANodeWithoutAMajority(t *testing.T) {
	node, s := startFakeNode(t)
	stubProcedure(node, protocol.GetClusterStatus, new(protocol.ClusterStatus), nil)
	stubProcedure(node, protocol.ListVolumeDetails, nil, rpc.Errorf(rpc.Unavailable, "no majority"))
	_, err := s.getCurrentStatus(t.Context())
	require.ErrorContains(t, err, "no majority")
}

func TestFinalizeRefusesAnOlderMetadataNode(t *testing.T) {
	node, s := startFakeNode(t)
	const older = uint32(version.Cluster2)
	stubProcedure(node, protocol.GetNodeVersion, &protocol.NodeVersion{MaxClusterVersion: older}, nil)
	stubProcedure(node, protocol.Finalize, &protocol.FinalizeResponse{PreviousClusterVersion: older, ClusterVersion: older}, nil)
	require.ErrorContains(t, finalizeCommand{}.Run(t.Context(), s), s.addresses[0]+" supports cluster versions up to 2")
}
