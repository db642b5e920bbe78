package metaserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// The round reports a change of every volume in a slot that the node never
// applies, as a node sees it that reaches a majority but lags behind a move.
func TestAssignDoesNotReturnAVolumeWithAnUnappliedMove(t *testing.T) {
	c := startTestCluster(t, 3)
	node := c.nodes[0]
	const slot = 1 << 40
	round := &replog.ReadRound{Slots: []uint64{slot}}
	for id := range uint32(1000) {
		round.Conflicts = append(round.Conflicts, replog.Conflict{Key: metadata.VolumeConflictKey(id), Slot: slot})
	}
	read := linearizableRead{node.Server, round, time.Now().Add(requestTimeout)}
	_, err := read.takeCurrentKeys(t.Context(), nil, assignRequest{idCount: 1, batchCount: 1})
	require.Equal(t, rpc.Unavailable, rpc.CodeOf(err))
	require.ErrorContains(t, err, "pending slots")
}

// The lookup's round has ended before a delete and then a commit, of which this
// node has applied only the commit. It must not answer from that round alone.
func TestLookupRepeatsItsRoundForAFileThatBecameSaved(t *testing.T) {
	c := startTestCluster(t, 3)
	node, id := c.nodes[0], c.assignFile(0)
	l, err := node.parseLookup(&protocol.LookupRequest{FileId: id.String()})
	require.NoError(t, err)
	require.Equal(t, metadata.Saved, c.commitFile(0, id))
	c.nodes[1].stop()
	c.nodes[2].stop()
	read := linearizableRead{node.Server, new(replog.ReadRound), time.Now().Add(requestTimeout)}
	_, err = read.finishLookup(t.Context(), l)
	require.Equal(t, rpc.Unavailable, rpc.CodeOf(err))
}
