package confirmation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func TestHeartbeatFromBeforeTheRestartIsNoWitness(t *testing.T) {
	const markerSlot = 100
	s := &Service{config: Config{State: metadata.New(replog.DefaultWindow)}}
	s.config.State.ApplyOrdered(1, replog.ProcessID{}, metadata.Encode(&metadata.RegisterServer{Request: &protocol.RegisterRequest{
		Location: &protocol.Location{Address: "volume.invalid:9400"}, ProcessId: []byte("first"), Disks: []*protocol.DiskStatus{{Disk: 1}},
	}}))
	for heardCount, cursor := range []uint64{markerSlot - 1, markerSlot} {
		heartbeat := &protocol.HeartbeatRequest{Server: 1, Registration: 1, Sequence: cursor, Cursor: cursor}
		s.config.State.ApplyCommutative(2*cursor, metadata.Encode(&metadata.Heartbeats{Heartbeats: []*protocol.HeartbeatRequest{heartbeat}}))
		require.Equal(t, heardCount, s.countWitnesses(markerSlot).heardCount)
	}
}

func TestRestartWithManyOpenVolumesFitsItsCommands(t *testing.T) {
	var expected, recorded []uint32
	for id := range uint32(300_000) {
		expected = append(expected, id+1)
	}
	command := &metadata.RecordRestart{Volumes: expected, SkippedVolumeCount: 7}
	require.Greater(t, len(metadata.Encode(command)), replog.MaxCommandSize)
	skippedCount := uint32(0)
	for _, part := range splitRestart(command) {
		require.LessOrEqual(t, len(metadata.Encode(part)), replog.MaxCommandSize)
		recorded, skippedCount = append(recorded, part.Volumes...), skippedCount+part.SkippedVolumeCount
	}
	require.Equal(t, expected, recorded)
	require.EqualValues(t, 7, skippedCount)
}
