package changefeed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/metadata"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/replog"
)

func TestPendingVolumeIsReportedToItsServers(t *testing.T) {
	feed, _ := newTestFeed(t)
	pendingDelete := []replog.Conflict{{Key: protocol.PackFile(1, 70), Slot: 7}}
	pendingMove := []replog.Conflict{{Key: metadata.VolumeConflictKey(1), Slot: 8}}
	require.True(t, feed.Read(1, startIndex, pendingMove).HasPendingVolume)
	require.False(t, feed.Read(1, startIndex, pendingDelete).HasPendingVolume)
	require.False(t, feed.Read(4, startIndex, pendingMove).HasPendingVolume)
	require.True(t, feed.Read(4, 7, pendingMove).HasPendingVolume, "the node may not know this server's replicas")
}
