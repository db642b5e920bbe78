package metaserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestAssignKeepsItsLifetimeWhileTheOrderStalls(t *testing.T) {
	c := startTestCluster(t, 0)
	read := linearizableRead{c.nodes[0].Server, &replog.ReadRound{Slots: []uint64{1 << 40}}, time.Now().Add(requestTimeout)}
	excessLag, err := read.limitLag(t.Context(), maxAssignLag)
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "An id can expire up to 9 s short of a minute", `but was 9s`, func(t require.TestingT) {
		require.Zero(t, excessLag, "assign subtracts this from expiresAt")
	})
}
