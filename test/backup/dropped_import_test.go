package backup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/knownbug"
	"github.com/mosaic-lens/smalti/test/oldvolume"
)

// importAndDropFirstPart imports two files into two import volumes, and deletes the file of the first. It returns the source directory.
func (s *site) importAndDropFirstPart(t *testing.T) (directory string) {
	directory, needles := t.TempDir(), listNeedles(2)
	old := oldvolume.Create(t, directory, importedVolume, oldvolume.Options{})
	for _, needle := range needles {
		old.Put(oldvolume.File{Key: needle.Key, Cookie: needle.Cookie, Content: []byte("content")})
		s.runCommand(0, "import", "--source-stopped", directory)
		s.RunCommand("admin", "seal", fmt.Sprint(s.lookUpImport().Parts[0].Volume), "--immediate")
	}
	require.Len(t, s.lookUpImport().Parts, 2)
	require.NoError(t, s.store.Delete(t.Context(), needles[0].String()))
	cluster.WaitUntil(t, waitTimeout, "the empty import volume is dropped", func() bool { return len(s.lookUpImport().Parts) == 1 })
	return directory
}

func TestSourceIsRemovableAfterDeletesEmptyAnImportVolume(t *testing.T) {
	t.Parallel()
	s := startSite(t, cluster.Options{}, reservingFlag)
	output, _ := s.runCommand(0, "import", "--source-stopped", "--json", s.importAndDropFirstPart(t))
	const title = "A pass cannot tell a lost import volume from one whose files were all deleted"
	knownbug.ExpectFailure(t, title, "it is either deleted or lost", func(t require.TestingT) {
		require.Contains(t, output, `"isRemovable":true`)
	})
}

func TestPassSucceedsAfterADropARestoreAndARebuild(t *testing.T) {
	t.Parallel()
	s := startSite(t, cluster.Options{}, reservingFlag)
	directory := s.importAndDropFirstPart(t)
	source, restored := s.backUpTo(targettest.NewMemory(nil)), startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3}, restoreFlag)
	require.NoError(t, restored.restoreFrom(source, false))
	cluster.Kill(restored.MetadataNodes...)
	for _, node := range restored.MetadataNodes {
		node.WipeDisk()
	}
	cluster.Launch(restored.MetadataNodes...)
	rebuild := []string{"recover", "--inventory", restored.WriteInventory()}
	for _, arguments := range [][]string{rebuild, {"recover", "--declare-loss"}, {"accept-loss", "--imports"}} {
		cluster.WaitUntil(t, waitTimeout, fmt.Sprint(arguments, " succeeds"), func() bool {
			output, err := restored.NewCommand(append([]string{"admin"}, append(arguments, "--yes")...)...).CombinedOutput()
			t.Logf("%s", output)
			return err == nil
		})
	}
	cluster.WaitUntilReady(restored.VolumeServers...)
	output, err := restored.newCommand("import", "--source-stopped", directory).CombinedOutput()
	const title = "Passes are refused after a drop, a restore and a rebuild"
	knownbug.ExpectFailure(t, title, `import volume \d+ is lost`, func(t require.TestingT) {
		require.NoError(t, err, "%s", output)
	})
}
