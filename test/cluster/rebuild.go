package cluster

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"
)

// WriteInventory returns the path of a new file with the addresses of all volume servers.
func (c *Cluster) WriteInventory() string {
	path := filepath.Join(c.t.TempDir(), "inventory.txt")
	require.NoError(c.t, os.WriteFile(path, []byte(strings.Join(ListAddresses(c.VolumeServers), "\n")+"\n"), 0o600))
	return path
}

// RebuildWithoutStoppedServers runs "admin recover --yes" with an inventory, and names the stopped volume servers as absent.
func (c *Cluster) RebuildWithoutStoppedServers() (output []byte) {
	c.t.Helper()
	arguments := []string{"admin", "recover", "--yes", "--inventory", c.WriteInventory()}
	for _, server := range c.VolumeServers {
		if !server.IsRunning() {
			arguments = append(arguments, "--absent", server.Address)
		}
	}
	return c.RunCommand(arguments...)
}
