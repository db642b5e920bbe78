package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// isDiskExcluded reports whether a rebuild leaves out a disk with position, beside a survivor of the declaration with epoch.
func isDiskExcluded(t *testing.T, position *history.Position, epoch uint64) bool {
	pool := rpc.NewPool(rpc.Dialer{})
	defer pool.Close()
	var servers []*source
	for index, stored := range []*history.Position{{LossEpoch: epoch, MinLossEpoch: epoch}, position} {
		disk := uint64(index + 1)
		servers = append(servers, &source{client: pool.Client("server:1"), RecoverySource: &protocol.RecoverySource{
			Positions: []*history.Position{stored}, Disks: []*protocol.DiskStatus{{Disk: disk}}, Offers: []*protocol.DiskOffer{{Disk: disk, Position: stored}},
		}})
	}
	survivor := servers[0]
	excludeLostSources(nil, &servers)
	require.Contains(t, servers, survivor)
	return len(servers) == 1
}

func TestRebuildExcludesADiskWithTheEpochOfADeclarationThatTheLogHasLost(t *testing.T) {
	declarationTime := time.Unix(1_800_000_000, 0)
	epoch, laterEpoch := new(history.Position).NewLossEpoch(declarationTime), new(history.Position).NewLossEpoch(declarationTime.Add(time.Hour))
	require.True(t, isDiskExcluded(t, &history.Position{LossEpoch: laterEpoch}, epoch), "the clock has stepped back")
	require.False(t, isDiskExcluded(t, &history.Position{LossEpoch: epoch}, epoch), "a survivor that has yet to sync the minimum")
	require.False(t, isDiskExcluded(t, &history.Position{LossEpoch: laterEpoch, MinLossEpoch: epoch}, epoch), "a survivor during the next declaration")

	isExcluded := isDiskExcluded(t, &history.Position{LossEpoch: new(history.Position).NewLossEpoch(declarationTime)}, epoch)
	knownbug.ExpectFailure(t, "A repeated loss epoch admits a lost disk to a rebuild", "Should be true", func(t require.TestingT) {
		require.True(t, isExcluded, "the clock has stepped back to the same second")
	})
}
