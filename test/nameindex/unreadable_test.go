package nameindex

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/index/schema"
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
	require.Regexp(t, `Unreadable files: [1-9]`, string(c.RunCommand("admin", "index", "delete-unreadable")), "without --yes it deletes nothing")
	require.Equal(t, []string{"photos/lost"}, runAudit(t, c).DamagedObjects, "the metadata still lists its file")

	// The silence of the last replica is no evidence.
	cluster.Kill(survivor)
	requireFailure(t, c, "Deleted 0 ", "admin", "index", "delete-unreadable", "--yes")
	lostID, err := schema.DecodeFileID(lost.ID)
	require.NoError(t, err)
	requireFailure(t, c, "is not known to be lost", "admin", "index", "delete-unreadable", "--yes", lostID.String())
	cluster.Restart(survivor)

	// A delete needs a second replica, which repair adds.
	cluster.WaitUntil(t, waitTimeout, "the command succeeds", func() bool { return c.NewCommand("admin", "index", "delete-unreadable", "--yes").Run() == nil })
	a.waitUntilDeleted(lost)
	require.Equal(t, []string{"photos/lost"}, runAudit(t, c).DamagedObjects)
	require.Equal(t, "1", a.getObject("kept"))
	require.Contains(t, string(c.RunCommand("admin", "index", "delete-unreadable")), "Unreadable files: 0.")
}
