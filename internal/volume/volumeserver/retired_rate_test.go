package volumeserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestComparisonForARetiredTargetKeepsTheRepairRate(t *testing.T) {
	const bytesPerSecond, fileSize = 1 << 10, 60 << 10
	c := startCluster(t, func(config *Config) { config.Maintenance.RepairRate = bytesPerSecond })
	id := c.assign()
	c.a.plant(id, makeContent(1, fileSize))
	start := time.Now()
	response, err := protocol.ListStoredDigests.Call(t.Context(), c.a.getClient(), &protocol.ListStoredDigestsRequest{
		Disk: c.a.getStore().Disk().ID(), Volume: testVolume, Replica: 1, Keys: []uint32{id.Key()},
		Format: uint32(c.metadata.format), Secret: testSecret, VerifiesContent: true,
	})
	require.NoError(t, err)
	require.NotEmpty(t, response.Digests[0])
	knownbug.ExpectFailure(t, "The check before a moved replica is erased ignores `repair-rate`", `is not greater than "30s"`, func(t require.TestingT) {
		require.Greater(t, time.Since(start), fileSize/bytesPerSecond*time.Second/2)
	})
}
