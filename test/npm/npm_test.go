//go:build npm

// Package npm runs SeaweedFS's npm clients, unchanged, against "smalti dev".
package npm

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestClients(t *testing.T) {
	c := cluster.Start(t, cluster.Options{ExtraArguments: []string{"--shared-batch-signatures"}})
	var manifest struct{ Gateways []*cluster.Node }
	content, err := os.ReadFile(filepath.Join(c.Directory, "cluster.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &manifest))
	for node, peerCount := range map[*cluster.Node]int{c.MetadataNodes[0]: 4, manifest.Gateways[0]: 0} {
		t.Run(node.Role, func(t *testing.T) {
			// node-seaweedfs never reads the reply to an upload, so its sockets would keep the process alive.
			command := exec.CommandContext(t.Context(), "node", "--test", "--test-force-exit", "clients.test.js")
			command.Env = append(os.Environ(), "SMALTI_METADATA="+node.Address, fmt.Sprint("PEER_COUNT=", peerCount))
			command.Stdout, command.Stderr = t.Output(), t.Output()
			require.NoError(t, command.Run())
		})
	}
}
