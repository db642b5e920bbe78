package imports

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestWaiverUndoesNoDeleteOnDisksThatReturnedToRelease030(t *testing.T) {
	directory := os.Getenv("SMALTI_TEST_RELEASES")
	if directory == "" {
		t.Skip(`needs the binaries of the earlier releases: run "make test-upgrade"`)
	}
	previous := filepath.Join(directory, "0.3.0", "smalti")
	s := newSite(t, cluster.Start(t, cluster.Options{
		MetadataNodeCount: 3, VolumeServerCount: 6, Binary: previous, ExtraArguments: []string{fmt.Sprint("--first-volume-id=", firstVolumeID)},
	}))
	returning, present := s.VolumeServers[:3], s.VolumeServers[3:]
	deleted, kept := newNeedle(1, 1), newNeedle(1, 2)
	s.startForwarding(deleted, kept)
	s.stopServers(present...)
	s.importFiles(1, map[fileid.Needle]string{deleted: "content", kept: "content"})
	require.NoError(t, s.store.Delete(t.Context(), deleted.String()))
	cluster.Restart(present...)
	time.Sleep(3 * time.Second) // Their positions then count the import.
	cluster.Stop(returning...)
	cluster.Kill(s.MetadataNodes...)
	for _, node := range s.MetadataNodes {
		node.WipeDisk()
	}
	cluster.Launch(s.MetadataNodes...)
	cluster.WaitUntil(t, waitTimeout, "release 0.3.0 has rebuilt the metadata", func() bool {
		command := s.NewCommand("admin", "recover", "--yes", "--accept-loss")
		command.Path = previous
		return command.Run() == nil
	})
	cluster.Restart(returning...)
	time.Sleep(3 * time.Second) // They compare their catalogs with the metadata.

	cluster.Stop(s.Nodes()...)
	for _, node := range s.Nodes() {
		node.Command[0] = cluster.BuildBinary(t)
	}
	cluster.Restart(s.Nodes()...)
	s.RunCommand("admin", "finalize")
	s.declareLoss()
	output, err := s.NewCommand("admin", "accept-loss", "--imports", "--yes").CombinedOutput()
	s.requireRefusal(http.MethodGet, deleted, "accept-loss --imports")
	require.Error(t, err)
	require.Contains(t, string(output), returning[0].Address)
	require.Contains(t, string(output), "smalti admin recover")

	s.rebuildMetadata()
	s.declareLoss()
	s.resumeImport()
	s.requireAbsent(deleted)
	s.requireContent(kept, "content")
}
