package metaserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// takeKeyDuringStall takes a key at a node that lags by maxAssignLag, and has not applied the drain of volumes.
func (c *testCluster) takeKeyDuringStall(volumes ...uint32) (volume uint32, lifetimeReduction time.Duration) {
	const slot = 1 << 40
	node, round := c.nodes[0], &replog.ReadRound{Slots: []uint64{slot}}
	for _, volume := range volumes {
		drain := &metadata.ChangeVolumes{Changes: []*metadata.VolumeChange{{Action: metadata.VolumeChange_DRAIN, Volume: volume}}}
		for _, key := range node.state.AppendConflictKeys(nil, metadata.Encode(drain)) {
			round.Conflicts = append(round.Conflicts, replog.Conflict{Key: key, Slot: slot})
		}
	}
	read := linearizableRead{node.Server, round, time.Now().Add(time.Minute)}
	excessLag, err := read.limitLag(c.t.Context(), maxAssignLag)
	require.NoError(c.t, err)
	runs, lifetimeReduction, err := read.takeUndrainedKeys(c.t.Context(), nil, assignRequest{idCount: 1, batchCount: 1}, excessLag)
	require.NoError(c.t, err)
	return runs[0].Volume, lifetimeReduction
}

func TestAssignKeepsItsLifetimeWhileTheOrderStalls(t *testing.T) {
	c := startTestCluster(t, 3)
	drainedVolume, lifetimeReduction := c.takeKeyDuringStall()
	require.Zero(t, lifetimeReduction)
	c.waitUntil("the node has keys of two volumes", func() bool {
		volume, _ := c.takeKeyDuringStall(drainedVolume)
		return volume != drainedVolume
	})
	for range 10 {
		volume, lifetimeReduction := c.takeKeyDuringStall(drainedVolume)
		require.NotEqual(t, drainedVolume, volume)
		require.Zero(t, lifetimeReduction)
	}

	var allVolumes []uint32
	for id := range c.nodes[0].state.NextVolumeID() + 100 { // The scheduler may still create some.
		allVolumes = append(allVolumes, id)
	}
	_, lifetimeReduction = c.takeKeyDuringStall(allVolumes...)
	knownbug.ExpectFailure(t, "An id can expire up to 9 s short of a minute", `but was 9s`, func(t require.TestingT) {
		require.Zero(t, lifetimeReduction, "assign subtracts this from expiresAt")
	})
}
