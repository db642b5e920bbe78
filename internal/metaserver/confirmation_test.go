package metaserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/metadata"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/replog"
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
