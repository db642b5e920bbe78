//go:build npm

// Package npm runs SeaweedFS's npm clients, unchanged, against "smalti dev".
package npm

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestClients(t *testing.T) {
	c := cluster.Start(t, cluster.Options{})
	// node-seaweedfs never reads the reply to an upload, so its sockets would keep the process alive.
	command := exec.CommandContext(t.Context(), "node", "--test", "--test-force-exit", "clients.test.js")
	command.Env = append(os.Environ(), "SMALTI_METADATA="+c.MetadataNodes[0].Address)
	command.Stdout, command.Stderr = t.Output(), t.Output()
	require.NoError(t, command.Run())
}
