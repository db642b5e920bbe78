package consensus

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeIsCatchingUpUntilItHasFetchedABacklog(t *testing.T) {
	c := newTestCluster(t, 3)
	core := c.nodes[2].core
	c.drop(matchCrossing(2))
	for range 8 {
		c.commitOrdered(0, strings.Repeat("x", core.limits.fetchBytes))
	}
	require.False(t, core.IsCatchingUp(), "it knows of no backlog")
	c.drop()
	c.runUntil("the node has found the backlog", core.IsCatchingUp)
	require.Less(t, core.applied, c.nodes[0].core.applied)
	c.runUntil("the node has fetched it", func() bool { return !core.IsCatchingUp() })
	require.Equal(t, c.nodes[0].core.lanes[0].firstUnchosen, core.lanes[0].firstUnchosen)
}
