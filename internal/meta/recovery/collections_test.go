package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestCollectionWithoutSettingsStaysPrivate(t *testing.T) {
	p := &planner{plan: &plan{recoveryCount: 2}}
	p.ensureCollection(nil)
	p.ensureCollection(&protocol.VolumeClass{Collection: protocol.ObjectCollection, IsPrivate: true})
	p.ensureCollection(&protocol.VolumeClass{Collection: "albums", IsPrivate: true})
	p.renewCollectionRevisions()
	require.Equal(t, 1, p.cluster.Collections.Len())
	albums := p.cluster.Collections.Get("albums")
	require.True(t, albums.IsPrivate)
	require.NotEmpty(t, albums.ReadKey)
	require.Greater(t, albums.Revision, uint64(2*protocol.EpochsPerRecovery))
}

func TestCredentialsAreReplacedOnlyIfAQuorumIsAbsent(t *testing.T) {
	for _, c := range []struct {
		serverCount, absentCount int
		isReplaced               bool
	}{{1, 1, false}, {3, 1, false}, {3, 2, true}, {600, 299, false}, {600, 300, true}} {
		p := &planner{plan: &plan{summary: &protocol.RecoveryPlan{AbsentServers: make([]string, c.absentCount)}}}
		p.cluster.Collections = p.cluster.Collections.Merge(
			&protocol.Collection{Revision: 1, NamedTokens: []*protocol.NamedToken{{Name: "a"}}},
			&protocol.Collection{Name: "albums", Revision: 2, IsPrivate: true, ReadKey: "previous"})
		p.replaceUnconfirmedCredentials(c.serverCount)
		tokens := p.cluster.Collections.Find("").NamedTokens
		actual := []bool{p.summary.ReplacesCredentials, len(tokens) == 0, p.cluster.Collections.Get("albums").ReadKey != "previous"}
		require.Equal(t, []bool{c.isReplaced, c.isReplaced, c.isReplaced}, actual, "%+v", c)
	}
}
