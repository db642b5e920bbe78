package metaserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// The round reports a slot that the node never applies. Only a change of the same volume makes the lookup wait for it.
func TestLookupDoesNotReturnAVolumeWithAnUnappliedMove(t *testing.T) {
	const slot = 1 << 40
	c := startTestCluster(t, 3)
	node, volume := c.nodes[0], c.assignFile(0).Volume
	call(c, 0, protocol.Lookup, &protocol.LookupRequest{Volume: volume})
	lookUpDuring := func(change *metadata.VolumeChange) error {
		round := &replog.ReadRound{Slots: []uint64{slot}}
		for _, key := range node.state.AppendConflictKeys(nil, metadata.Encode(&metadata.ChangeVolumes{Changes: []*metadata.VolumeChange{change}})) {
			round.Conflicts = append(round.Conflicts, replog.Conflict{Key: key, Slot: slot})
		}
		l, err := node.parseLookup(&protocol.LookupRequest{Volume: volume})
		require.NoError(t, err)
		_, err = linearizableRead{node.Server, round, time.Now()}.finishLookup(t.Context(), l)
		return err
	}
	for _, action := range []metadata.VolumeChange_Action{metadata.VolumeChange_ADD_REPLICA, metadata.VolumeChange_REMOVE_REPLICA} {
		require.ErrorContains(t, lookUpDuring(&metadata.VolumeChange{Action: action, Volume: volume}), "pending slots")
		require.NoError(t, lookUpDuring(&metadata.VolumeChange{Action: action, Volume: volume + 1}))
	}
}
