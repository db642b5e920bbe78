package metaserver

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func TestHeartbeatFromBeforeTheRestartIsNoWitness(t *testing.T) {
	const markerSlot = 100
	s := &Server{state: metadata.New(replog.DefaultWindow)}
	s.state.ApplyOrdered(1, replog.ProcessID{}, metadata.Encode(&metadata.RegisterServer{Request: &protocol.RegisterRequest{
		Location: &protocol.Location{Address: "volume.invalid:9400"}, ProcessId: []byte("first"), Disks: []*protocol.DiskStatus{{Disk: 1}},
	}}))
	for heardCount, cursor := range []uint64{markerSlot - 1, markerSlot} {
		heartbeat := &protocol.HeartbeatRequest{Server: 1, Registration: 1, Sequence: cursor, Cursor: cursor}
		s.state.ApplyCommutative(2*cursor, metadata.Encode(&metadata.Heartbeats{Heartbeats: []*protocol.HeartbeatRequest{heartbeat}}))
		require.Equal(t, heardCount, s.countWitnesses(markerSlot).heardCount)
	}
}

func TestClusterVersion1WaitsForAWitness(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config := Config{ClusterID: testClusterID, Directory: t.TempDir(), Addresses: []string{listener.Addr().String()}}
	require.NoError(t, replog.Bootstrap(config.newLogConfig())) // No snapshot stands for version 1.
	server, _ := startTestNode(t, config, listener)
	require.Eventually(t, func() bool { return server.CheckReady(t.Context()) == nil }, testTimeout, pollInterval)
	require.ErrorIs(t, server.waitUntilConfirmed(t.Context(), time.Now().Add(2*witnessTimeout)), errUnconfirmed)
}
