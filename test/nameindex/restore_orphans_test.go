package nameindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestRestoreDeletesTheFileOfAnUploadAfterItsPoint(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	a := newApplication(t, c, "")
	a.createBucket()
	point := a.waitUntilArchived(c)
	a.putObject("after the point", "1")
	require.Zero(t, runAudit(t, c).OrphanCount)

	cluster.Kill(c.IndexNodes...)
	for _, node := range c.IndexNodes {
		node.WipeDisk()
		node.Command = append(node.Command, "--restore-point", point.String())
		c.RunCommand(listBootstrapArguments(node, "--accept-loss")...)
	}
	cluster.Restart(c.IndexNodes...)
	require.Empty(t, a.getObject("after the point"))
	// The delete of a replaced file shows that the restored index has collected its garbage.
	replaced := a.putObject("after the restore", "2")
	a.putObject("after the restore", "3")
	a.waitUntilDeleted(replaced)

	report := runAudit(t, c)
	require.Zero(t, report.LostFileCount)
	knownbug.ExpectFailure(t, "A restore of the index leaves orphaned files", "Should be zero", func(t require.TestingT) {
		require.Zero(t, report.OrphanCount)
	})
}
