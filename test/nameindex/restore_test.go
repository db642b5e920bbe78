package nameindex

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// waitUntilArchived returns a restore point that has all operations so far.
func (a *application) waitUntilArchived(c *cluster.Cluster) (point archive.Point) {
	result, err := a.index.RunQuery(a.ctx, &schema.Query{Kind: &schema.Query_GetState{GetState: &schema.GetState{}}})
	require.NoError(a.t, err)
	a.putObject("marker", "marker") // Clock reports alone are not archived.
	cluster.WaitUntil(a.t, waitTimeout, "the archive has the commands", func() bool {
		if points := listRestorePoints(a.t, c); len(points) > 0 {
			point, err = archive.ParsePoint(points[0])
			require.NoError(a.t, err)
		}
		return point.HistoryID == result.State.HistoryId && point.Sequence >= result.Sequence
	})
	return point
}

func listBootstrapArguments(node *cluster.Node, flags ...string) []string {
	return slices.Concat([]string{"bootstrap"}, node.Command[2:], flags)
}

func TestRestoreAfterTheLossOfAllDisks(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	a := newApplication(t, c, "")
	a.createBucket()
	a.putObject("in checkpoint", "1")
	a.waitUntilArchived(c)
	a.putObject("in journal", "2")
	c.RunCommand("admin", "access-key", "create", "--id", "revoked")
	a.waitUntilArchived(c)
	c.RunCommand("admin", "access-key", "delete", "revoked")
	point, err := archive.ParsePoint(listRestorePoints(t, c)[0])
	require.NoError(t, err)
	orphan := a.putObject("after the point", "3")

	requireFailure(t, c, "is a member of the running index", listBootstrapArguments(c.IndexNodes[0])...)
	requireFailure(t, c, "stop every index node", listBootstrapArguments(c.IndexNodes[0], "--accept-loss", "--restore-point", point.String())...)
	cluster.Kill(c.IndexNodes...)
	c.RunCommand("put", "restore_test.go")
	requireFailure(t, c, "No index node is ready", "status", "--check")
	for _, node := range c.IndexNodes {
		node.WipeDisk()
		requireFailure(t, c, "the archive has no restore point", listBootstrapArguments(node, "--accept-loss", "--restore-point", point.String()+"000")...)
		node.Command = append(node.Command, "--restore-point", point.String())
		requireFailure(t, c, "pass --accept-loss", listBootstrapArguments(node)...)
		c.RunCommand(listBootstrapArguments(node, "--accept-loss")...)
	}
	cluster.Restart(c.IndexNodes...)
	// A replacement needs a checkpoint, since the journals start after the restore point.
	cluster.Kill(c.IndexNodes[0])
	c.IndexNodes[0].WipeDisk()
	cluster.Restart(c.IndexNodes[0])
	cluster.Kill(c.IndexNodes[1])

	require.Equal(t, []string{"1", "2", ""}, []string{a.getObject("in checkpoint"), a.getObject("in journal"), a.getObject("after the point")})
	require.Contains(t, string(c.RunCommand("admin", "access-key", "list")), c.S3AccessKey)
	require.NotContains(t, string(c.RunCommand("admin", "access-key", "list")), "revoked")
	a.putObject("after the restore", "4")
	require.Greater(t, a.waitUntilArchived(c).HistoryID, point.HistoryID)

	report := runAudit(t, c)
	require.Zero(t, report.LostFileCount)
	require.NotZero(t, report.OrphanCount)
	requireFailure(t, c, "nothing was deleted", "admin", "index", "audit", "--delete-orphans", fmt.Sprint(report.OrphanCount))
	c.RunCommand("admin", "index", "audit", "--delete-orphans", report.OrphanConfirmation)
	a.waitUntilDeleted(orphan)
	report = runAudit(t, c)
	require.Zero(t, report.LostFileCount+report.OrphanCount)
}

func TestNodesHaltOnDisksThatAreOlderThanTheArchive(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	a := newApplication(t, c, "")
	a.createBucket()
	cluster.Kill(c.IndexNodes...)
	for _, node := range c.IndexNodes {
		node.BackUpDisk()
	}
	cluster.Restart(c.IndexNodes...)
	for number := range 200 {
		a.putObject(fmt.Sprint(number), "saved")
	}
	a.waitUntilArchived(c)
	cluster.Kill(c.IndexNodes...)
	for _, node := range c.IndexNodes {
		node.RollBackDisk()
	}
	cluster.Launch(c.IndexNodes...)
	cluster.WaitUntil(t, waitTimeout, "the status reports the halt", func() bool {
		status := string(c.RunCommand("status"))
		return strings.Contains(status, "the node has halted") && strings.Contains(status, "No index node is ready")
	})
}
