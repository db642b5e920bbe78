package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestDeclarationOfLossFinalizesAnUpgradeThatALostServerBlocks(t *testing.T) {
	c := startArchive(t, "testdata/0.3.0.tar.gz")
	lost := c.VolumeServers[2]
	cluster.Kill(lost)
	require.Error(t, c.NewCommand("admin", "finalize").Run())
	require.Contains(t, string(c.RunCommand("admin", "recover", "--declare-loss", "--yes", "--absent", lost.Address)), "no node can be rolled back")
	require.Contains(t, string(c.RunCommand("admin", "finalize")), "already")
}
