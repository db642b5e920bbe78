package imports

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/replog/snapshot"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// startImportAtRelease040 returns a cluster of release 0.4.0 whose volume 1 has the collection "stories", and a sealed import volume.
func startImportAtRelease040(t *testing.T) *site {
	directory := os.Getenv("SMALTI_TEST_RELEASES")
	if directory == "" {
		t.Skip(`needs the binaries of the earlier releases: run "make test-upgrade"`)
	}
	t.Parallel()
	s := newSite(t, cluster.Start(t, cluster.Options{
		MetadataNodeCount: 3, Binary: filepath.Join(directory, "0.4.0", "smalti"), ExtraArguments: []string{fmt.Sprint("--first-volume-id=", firstVolumeID)},
	}))
	session, err := s.importer.Open(t.Context(), 1, importclient.Options{Owner: "test", Collection: "stories"})
	require.NoError(t, err)
	s.save(session, newNeedle(1, 1), "first")
	s.commit(session, true)
	require.NoError(t, session.Close())
	s.sealParts(1)
	return s
}

func (s *site) upgradeNodes(nodes ...*cluster.Node) {
	for _, node := range nodes {
		cluster.Stop(node)
		node.Command[0] = cluster.BuildBinary(s.t)
		cluster.Restart(node)
	}
}

func (s *site) getNodeClient(node *cluster.Node) *rpc.Client {
	clients := s.store.MetadataNodes().Clients()
	return clients[slices.IndexFunc(clients, func(client *rpc.Client) bool { return client.Address() == node.Address })]
}

// addPart sends the request of an importer of release 0.4.0 to node.
func (s *site) addPart(node *cluster.Node) error {
	imported := s.lookUpImport(1)
	_, err := protocol.ChangeImport.Call(s.t.Context(), s.getNodeClient(node), &protocol.ChangeImportRequest{
		Action: protocol.ChangeImportRequest_ADD_PART, Source: 1, Session: imported.State.Session, Part: imported.Parts[0].Volume, PartSizeBytes: 1 << 20,
	})
	return err
}

// waitForSnapshot grows the log with long renewals of volume 1 until node has a snapshot that it has captured after the call.
func (s *site) waitForSnapshot(node *cluster.Node) {
	request := &protocol.ChangeImportRequest{
		Action: protocol.ChangeImportRequest_RENEW, Source: 1, Session: s.lookUpImport(1).State.Session, Owner: strings.Repeat("x", 128<<10),
	}
	indexes := map[uint64]bool{}
	cluster.WaitUntil(s.t, waitTimeout, "the node has written two snapshots", func() bool {
		_, _ = protocol.ChangeImport.Call(s.t.Context(), s.getNodeClient(s.MetadataNodes[0]), request) // The next call repeats a failed one.
		if manifest, err := (snapshot.Store{FS: vfs.OS{}, Directory: filepath.Join(node.DataDirectory, "generation-1")}).ReadManifest(); err == nil {
			indexes[manifest.Index] = true
		}
		return len(indexes) > 2
	})
}

func TestCollectionOfRelease040GetsNoImportVolumeBeforeTheFinalize(t *testing.T) {
	s := startImportAtRelease040(t)
	session := s.open(1)
	require.ErrorContains(t, s.trySave(session, newNeedle(1, 2), "second"), "smalti admin finalize")
	s.upgradeNodes(s.Nodes()...)
	cluster.WaitUntil(t, waitTimeout, "the node refuses the import volume", func() bool {
		err := s.addPart(s.MetadataNodes[0])
		require.Error(t, err)
		return strings.Contains(err.Error(), "smalti admin finalize")
	})
	s.RunCommand("admin", "finalize")
	s.importFiles(1, map[fileid.Needle]string{newNeedle(1, 2): "second"})
	s.requireContent(newNeedle(1, 2), "second")
}

func TestNodeThatDivergedAtRelease040Halts(t *testing.T) {
	s := startImportAtRelease040(t)
	intact, diverged := s.MetadataNodes[0], s.MetadataNodes[2]
	s.open(1)
	// The collections enlarge the first record of a snapshot, so that all later ones reuse its buffer. Those of the other leases overwrite the name.
	for index := range uint32(10) {
		s.RunCommand("admin", "collection", "create", fmt.Sprintf("%060d", index))
		session, err := s.importer.Open(t.Context(), 2+index, importclient.Options{Owner: strings.Repeat("\x01", 100)})
		require.NoError(t, err)
		t.Cleanup(func() { _ = session.Close() })
	}
	for name, attemptCount := "stories", 0; name == "stories"; attemptCount++ {
		require.Less(t, attemptCount, 5, "the load of a snapshot must corrupt the name")
		s.waitForSnapshot(diverged)
		cluster.Restart(diverged)
		cluster.WaitUntil(t, waitTimeout, "the node answers", func() bool {
			imported, err := protocol.LookupImport.Call(t.Context(), s.getNodeClient(diverged), &protocol.LookupImportRequest{Source: 1})
			name = imported.GetState().GetClass().GetCollection()
			return err == nil
		})
	}
	cluster.WaitUntil(t, waitTimeout, "the import volume is added", func() bool { return s.addPart(intact) == nil })
	s.waitForSnapshot(diverged)

	cluster.Stop(diverged)
	diverged.Command[0] = cluster.BuildBinary(t)
	cluster.Launch(diverged)
	cluster.WaitUntil(t, waitTimeout, "the node halts", func() bool {
		_, body := cluster.SendRequest(http.MethodGet, diverged.URL("/readyz"), nil, "")
		return strings.Contains(body, "disagree on an import volume")
	})
	cluster.Stop(diverged)
	diverged.WipeDisk()
	cluster.Restart(diverged)
	s.upgradeNodes(slices.Concat(s.MetadataNodes[:2], s.VolumeServers)...)
	s.RunCommand("admin", "finalize")
	s.requireContent(newNeedle(1, 1), "first")
}
