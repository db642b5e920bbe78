package backup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// Renaming the collection in the manifest leaves the import with a name that no collection has, as in a backup of release 0.4.0.
func TestRestoreRepairsTheCollectionOfAnImport(t *testing.T) {
	t.Parallel()
	s, objects := startSite(t, cluster.Options{}, reservingFlag), targettest.NewMemory(nil)
	s.RunCommand("admin", "collection", "create", "stories", "--private")
	session, err := importclient.New(s.store).Open(t.Context(), importedVolume, importclient.Options{Owner: "test", Collection: "stories"})
	require.NoError(t, err)
	require.NoError(t, session.Commit(t.Context(), importclient.CommitOptions{}))
	require.NoError(t, session.Close())
	source := s.backUpTo(objects)
	for _, settings := range source.Manifest.Cluster.Collections {
		if settings.Name == "stories" {
			settings.Name, settings.ImportedVolumes = "secrets", nil
		}
	}
	summary := source.Manifest.FindVolume(s.lookUpImport().Parts[0].Volume)
	for volumeName, expected := range map[string]string{"secrets": "secrets", "stories": fmt.Sprintf("restored-import-%d", importedVolume)} {
		summary.Collection = volumeName
		restored := startSite(t, cluster.Options{}, restoreFlag)
		require.NoError(t, restored.restoreFrom(source, false))
		imported := restored.lookUpImport()
		require.Equal(t, expected, imported.State.Class.GetCollection())
		require.True(t, imported.State.Class.GetIsPrivate())
		require.Equal(t, expected, imported.PrivateClass.GetCollection())
	}
}

// A rebuild creates a collection for the corrupt name of an import.
func TestRestoreOmitsACollectionWithACorruptName(t *testing.T) {
	t.Parallel()
	const corruptName, sourceWithoutState = "\x00\x04\x08\x02\x18\x01\x1a", importedVolume + 1
	s, objects := startSite(t, cluster.Options{}, reservingFlag), targettest.NewMemory(nil)
	s.RunCommand("admin", "collection", "create", "stories", "--private")
	session, err := importclient.New(s.store).Open(t.Context(), importedVolume, importclient.Options{Owner: "test", Collection: "stories"})
	require.NoError(t, err)
	require.NoError(t, session.Commit(t.Context(), importclient.CommitOptions{}))
	require.NoError(t, session.Close())
	source := s.backUpTo(objects)
	for _, settings := range source.Manifest.Cluster.Collections {
		if settings.Name == "stories" {
			settings.Name, settings.ImportedVolumes = corruptName, []uint32{importedVolume, sourceWithoutState}
		}
	}
	source.Manifest.FindVolume(s.lookUpImport().Parts[0].Volume).Collection = corruptName
	restored := startSite(t, cluster.Options{}, restoreFlag)
	require.NoError(t, restored.restoreFrom(source, false))
	require.Equal(t, fmt.Sprintf("restored-import-%d", importedVolume), restored.lookUpImport().State.Class.GetCollection())
	require.True(t, restored.lookUpImport().State.Class.GetIsPrivate())
	description, err := clusterclient.Call(t.Context(), restored.store, protocol.DescribeCluster, new(protocol.DescribeClusterRequest))
	require.NoError(t, err)
	for _, id := range []uint32{importedVolume, sourceWithoutState} {
		class := (*collection.Set)(nil).Merge(description.Collections...).FindImportClass(id)
		require.Equal(t, fmt.Sprintf("restored-import-%d", id), class.GetCollection(), "forwarded reads must need a token")
	}
}
