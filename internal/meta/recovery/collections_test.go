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
