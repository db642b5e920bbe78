package nameindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/index/clusterfiles"
)

// A gateway may have claimed ids of a volume that was lost with the metadata.
func TestGarbageInAVolumeThatDoesNotExistCountsAsDeleted(t *testing.T) {
	t.Parallel()
	a := newApplication(t, startCluster(t), "")
	require.NoError(t, clusterfiles.Content{Cluster: a.client}.DeleteFile(a.ctx, fileid.ID{Volume: 1 << 20, BatchCount: 1, MAC: 1}))
}
