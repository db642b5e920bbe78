package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// survivorID is that of the declaration in isDiskExcluded.
const survivorID = 7

// isDiskExcluded reports whether a rebuild leaves out a disk with position, beside a survivor of the declaration with epoch.
func isDiskExcluded(t *testing.T, position *history.Position, epoch uint64) bool {
	pool := rpc.NewPool(rpc.Dialer{})
	defer pool.Close()
	var servers []*source
	for index, stored := range []*history.Position{{LossEpoch: epoch, MinLossEpoch: epoch, LossId: survivorID, MinLossId: survivorID}, position} {
		disk := uint64(index + 1)
		servers = append(servers, &source{client: pool.Client("server:1"), RecoverySource: &protocol.RecoverySource{
			Positions: []*history.Position{stored}, Disks: []*protocol.DiskStatus{{Disk: disk}}, Offers: []*protocol.DiskOffer{{Disk: disk, Position: stored}},
		}})
	}
	survivor := servers[0]
	_, err := excludeLostSources(nil, &servers)
	require.NoError(t, err)
	require.Contains(t, servers, survivor)
	return len(servers) == 1
}

func TestRebuildExcludesADiskWithTheEpochOfADeclarationThatTheLogHasLost(t *testing.T) {
	declarationTime := time.Unix(1_800_000_000, 0)
	epoch, laterEpoch := new(history.Position).NewLossEpoch(declarationTime), new(history.Position).NewLossEpoch(declarationTime.Add(time.Hour))
	require.True(t, isDiskExcluded(t, &history.Position{LossEpoch: laterEpoch}, epoch), "the clock has stepped back")
	require.False(t, isDiskExcluded(t, &history.Position{LossEpoch: epoch}, epoch), "a survivor that has yet to sync the minimum")
	require.False(t, isDiskExcluded(t, &history.Position{LossEpoch: laterEpoch, MinLossEpoch: epoch}, epoch), "a survivor during the next declaration")

	require.False(t, isDiskExcluded(t, &history.Position{LossEpoch: epoch, LossId: survivorID}, epoch), "a survivor with the id")
	require.True(t, isDiskExcluded(t, &history.Position{LossEpoch: epoch, LossId: survivorID + 1}, epoch), "the clock has stepped back to the same second")
}

func TestRebuildRefusesTwoDeclarationsWithOneMinimumEpoch(t *testing.T) {
	pool := rpc.NewPool(rpc.Dialer{})
	defer pool.Close()
	var servers []*source
	for id, address := range map[uint64]string{1: "a:1", 2: "b:1"} {
		position := &history.Position{LossEpoch: 5, MinLossEpoch: 5, LossId: id, MinLossId: id}
		servers = append(servers, &source{client: pool.Client(address), RecoverySource: &protocol.RecoverySource{Positions: []*history.Position{position}}})
	}
	_, err := excludeLostSources(nil, &servers)
	require.ErrorContains(t, err, "[[a:1] [b:1]]")
}
