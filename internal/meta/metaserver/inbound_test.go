package metaserver

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestInboundCheckFailsOnlyIfAnotherServerAnswers(t *testing.T) {
	c := startTestCluster(t, 0)
	register := func(address string, disk uint64) *protocol.RegisterResponse {
		return call(c, 0, protocol.Register, &protocol.RegisterRequest{
			Location: &protocol.Location{Address: address}, ProcessId: []byte("first"), MaxClusterVersion: uint32(version.MaxCluster),
			Disks: []*protocol.DiskStatus{{Disk: disk}},
		})
	}
	checkInbound := func(server *protocol.RegisterResponse) string {
		return call(c, 0, protocol.CheckInbound, &protocol.CheckInboundRequest{Server: server.Server}).Failure
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_ = connection.Close()
		}
	}()
	blocked := register(listener.Addr().String(), 1)
	require.Empty(t, checkInbound(blocked))

	procedures := rpc.NewServer(testClusterID, func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleNode}, nil })
	protocol.Echo.Handle(procedures, protocol.ServeEcho)
	volumeServer := httptest.NewServer(procedures)
	defer volumeServer.Close()
	defer procedures.Close()
	working := register(volumeServer.Listener.Addr().String(), 2)
	heartbeat := &protocol.HeartbeatRequest{Server: working.Server, Registration: working.Registration}
	c.waitUntil("the check fails", func() bool {
		heartbeat.Sequence++
		call(c, 0, protocol.Heartbeat, heartbeat)
		return checkInbound(blocked) != ""
	})
	require.Empty(t, checkInbound(working))
}

func TestLaggingNodeShortensOrRefusesAssigns(t *testing.T) {
	c := startTestCluster(t, 0)
	read := linearizableRead{c.nodes[0].Server, &replog.ReadRound{Slots: []uint64{1 << 40}}, time.Now().Add(requestTimeout)}
	for lag, expected := range map[time.Duration]time.Duration{maxCoveredLag: 0, 6 * time.Second: 5 * time.Second} {
		excessLag, err := read.limitLag(t.Context(), lag)
		require.NoError(t, err)
		require.Equal(t, expected, excessLag)
	}
	_, err := read.limitLag(t.Context(), time.Minute)
	require.Equal(t, rpc.Unavailable, rpc.CodeOf(err))
}
