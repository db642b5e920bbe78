package nameindex

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/clusterfiles"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestNewestRestorePointIsRefusedAfterTheLossOfAnEarlierFile(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	a := newApplication(t, c, "")
	a.createBucket()
	a.waitUntilArchived(c)
	cluster.Kill(c.IndexNodes...)
	point := strings.TrimSpace(string(c.RunCommand("admin", "index", "restore-points", "--newest")))

	store, err := client.New(client.Config{Addresses: cluster.ListAddresses(c.MetadataNodes), TLS: c.TLS, Token: c.Token})
	require.NoError(t, err)
	defer store.Close()
	storage := clusterfiles.NewArchiveStorage(store)
	catalog, err := archive.LoadCatalog(t.Context(), storage)
	require.NoError(t, err)
	later := archive.Point{HistoryID: catalog[0].ID(), Sequence: catalog[0].GetLastSequence() + 2}
	require.NoError(t, archive.SaveSegment(t.Context(), storage, later.Sequence, later, []byte("a revocation")))

	requireFailure(t, c, "lacks an earlier file", "admin", "index", "restore-points", "--newest")
	require.Contains(t, string(c.RunCommand("admin", "index", "restore-points")), point)
}
