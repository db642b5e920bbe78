package nameindex

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestDeleteUnreadableGivesUpOnlyTheFilesOfLostDisks(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	a := newApplication(t, c, "")
	a.createBucket()
	lostServers, survivor := c.VolumeServers[:2], c.VolumeServers[2]
	cluster.Kill(lostServers[0])
	a.putObject("kept", "1")
	cluster.Restart(lostServers[0])
	cluster.Kill(survivor)
	lost := a.putObject("lost", "2")
	require.Contains(t, string(c.RunCommand("admin", "index", "delete-unreadable", "--yes")), "Deleted 0 ")

	cluster.Kill(lostServers...)
	for _, server := range lostServers {
		server.WipeDisk()
	}
	cluster.Restart(c.VolumeServers...)
	c.RunCommand("admin", "recover", "--declare-loss", "--yes", "--absent", strings.Join(cluster.ListAddresses(lostServers), ","))
	require.Empty(t, c.RunCommand("ls", "--without-holder"), "it omits the reserved collections")
	require.Regexp(t, `Unreadable files: [1-9]`, string(c.RunCommand("admin", "index", "delete-unreadable")))
	require.Zero(t, runAudit(t, c).LostFileCount, "without --yes it deletes nothing")

	// A delete needs a second replica, which repair adds.
	cluster.WaitUntil(t, waitTimeout, "the command succeeds", func() bool { return c.NewCommand("admin", "index", "delete-unreadable", "--yes").Run() == nil })
	a.waitUntilDeleted(lost)
	require.Equal(t, []string{"photos/lost"}, runAudit(t, c).DamagedObjects)
	require.Equal(t, "1", a.getObject("kept"))
	require.Contains(t, string(c.RunCommand("admin", "index", "delete-unreadable")), "Unreadable files: 0.")
}
