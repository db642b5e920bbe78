package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestDrainIsDoneOnlyOnceTheServerStoresNoFile(t *testing.T) {
	c, id, server := startWithSmallFile(t, 4)
	requireRefusal := func(expected string) {
		output, err := c.NewCommand("admin", "drain", server.Address).CombinedOutput()
		require.Error(t, err, "%s", output)
		require.Contains(t, string(output), expected)
		require.NotContains(t, string(output), "Done.")
	}
	path := filepath.Join(server.DataDirectory, fmt.Sprintf("displaced-%d-%d-00", id.Volume, id.Key()))
	require.NoError(t, os.WriteFile(path, []byte("other content"), 0o600))
	requireRefusal(filepath.Base(path))

	require.NoError(t, os.Remove(path))
	cluster.Stop(server)
	requireRefusal("smalti admin remove-server")

	cluster.Restart(server)
	require.Contains(t, string(c.RunCommand("admin", "drain", server.Address)), "Done.")
	require.Equal(t, 3, countDeletedCopies(t, c))

	cluster.Stop(server)
	var output []byte
	cluster.WaitUntil(t, time.Minute, "the server is removed", func() bool {
		var err error
		output, err = c.NewCommand("admin", "remove-server", server.Address).CombinedOutput()
		return err == nil
	})
	require.Contains(t, string(output), "Wipe or destroy")

	require.Contains(t, string(c.RunCommand("status")), "1 disk removed, see smalti admin confirm-wiped")
	listing := strings.Fields(string(c.RunCommand("admin", "confirm-wiped")))
	require.Equal(t, server.Address, listing[len(listing)-1])
	disk := listing[len(listing)-2]
	for _, invalid := range []string{"/mnt/disk1", "0123456789abcdef"} {
		output, err := c.NewCommand("admin", "confirm-wiped", disk, invalid).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), invalid)
	}
	require.Contains(t, string(c.RunCommand("admin", "confirm-wiped", "0x"+strings.ToUpper(disk))), "No removed disk")
	cluster.WaitUntil(t, time.Minute, "the status reports an erasure", func() bool { return strings.Contains(string(c.RunCommand("status")), "erased up to") })
}
