package nameindex

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestGarbageIsDeletedWhileANodeIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	a := newApplication(t, c, "")
	a.createBucket()
	cluster.Kill(c.IndexNodes[0])
	requireFailure(t, c, "Index nodes that do not answer: "+c.IndexNodes[0].Address, "status", "--check")

	rules := &schema.BucketConfig{LifecycleRules: []*schema.LifecycleRule{{IsEnabled: true, Prefix: "tmp/", ExpireDays: 1}}}
	a.applyOperation(&schema.Operation{Kind: &schema.Operation_ConfigureBucket{ConfigureBucket: &schema.ConfigureBucket{BucketId: a.bucketID, ReplacesLifecycleRules: true, Config: rules}}})
	expired, released, claimed := a.putObject("tmp/a", "expires"), a.saveFile("released"), a.saveFile("claimed")
	a.files.ReleaseFile(released)
	var writers sync.WaitGroup
	for writer := range 16 { // Enough for ids to be prefetched.
		writers.Go(func() {
			for version := range 50 {
				a.putObject(fmt.Sprint("kept/", writer), fmt.Sprint("version ", version))
			}
		})
	}
	writers.Wait()
	replaced := a.putObject("kept/0", "replaced")
	a.putObject("kept/0", "final")
	a.waitUntilDeleted(expired)
	a.waitUntilDeleted(released)
	a.waitUntilDeleted(replaced)
	require.Empty(t, a.getObject("tmp/a"))
	require.Equal(t, "final", a.getObject("kept/0"))
	require.Equal(t, "version 49", a.getObject("kept/15"))
	_, err := a.files.OpenRange(a.ctx, claimed.ID, 1, claimed.Size)
	require.ErrorContains(t, err, "is outside a file of 7 bytes")
	report := runAudit(t, c)
	require.Zero(t, report.LostFileCount+report.OrphanCount)
}

func TestAuditNamesAnObjectWhoseFileIsLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	a := newApplication(t, c, "")
	a.createBucket()
	a.putObject("intact", "intact")
	id, err := schema.DecodeFileID(a.putObject("damaged", "damaged").ID)
	require.NoError(t, err)
	require.NoError(t, a.client.WithCollection(protocol.ObjectCollection).Delete(a.ctx, id.String()))
	require.Equal(t, []string{"photos/damaged"}, runAudit(t, c).DamagedObjects)
}
