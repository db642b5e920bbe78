package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestRestoreKeepsAnImportPrivateWithoutItsImportVolume(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"absent volume", "damaged record of cluster version 4"} {
		t.Run(name, func(t *testing.T) {
			s, objects := startSite(t, cluster.Options{}, reservingFlag), targettest.NewMemory(nil)
			s.RunCommand("admin", "collection", "create", "stories", "--private")
			session, err := importclient.New(s.store).Open(t.Context(), importedVolume, importclient.Options{Owner: "test", Collection: "stories"})
			require.NoError(t, err)
			require.NoError(t, session.Commit(t.Context(), importclient.CommitOptions{}))
			require.NoError(t, session.Close())
			source := s.backUpTo(objects)
			if name == "absent volume" {
				source.Manifest.Volumes = nil
			} else {
				failReads(objects, source.Manifest.FindVolume(s.lookUpImport().Parts[0].Volume).Record.Name)
				for _, settings := range source.Manifest.Cluster.Collections {
					settings.ImportedVolumes = nil
				}
			}

			restored := startSite(t, cluster.Options{}, restoreFlag)
			require.NoError(t, restored.restoreFrom(source, true))
			imported := restored.lookUpImport()
			require.Empty(t, imported.Parts)
			require.Equal(t, "stories", imported.PrivateClass.GetCollection())
		})
	}
}
