package backup

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/restore"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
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

// backUpCorruptImport returns a backup of the private import "stories" as release 0.4.0 makes it with an overwritten name, and the imported file.
func (s *site) backUpCorruptImport(objects *targettest.Memory) (_ restore.Source, needle fileid.Needle) {
	ctx, needle := s.t.Context(), listNeedles(1)[0]
	s.RunCommand("admin", "collection", "create", "stories", "--private")
	session, err := importclient.New(s.store).Open(ctx, importedVolume, importclient.Options{Owner: "test", Collection: "stories"})
	require.NoError(s.t, err)
	_, err = session.Save(ctx, needle.Key, needle.Cookie, importclient.Stamp{}, io.NewSectionReader(strings.NewReader("content"), 0, 7), importclient.Attributes{}, nil)
	require.NoError(s.t, err)
	require.NoError(s.t, session.Commit(ctx, importclient.CommitOptions{Switch: true}))
	require.NoError(s.t, session.Close())
	source := s.backUpTo(objects)
	for _, settings := range source.Manifest.Cluster.Collections {
		settings.ImportedVolumes = nil
	}
	summary := source.Manifest.FindVolume(s.lookUpImport().Parts[0].Volume)
	volume, err := source.Repository.ReadVolume(ctx, summary)
	require.NoError(s.t, err)
	const corruptName = "\x00\x04\x08\x02\x18\x01\x1a"
	volume.Description.Class.Collection, volume.Description.Import.Class.Collection = corruptName, corruptName
	rewritten, err := source.Repository.WriteVolume(ctx, source.Manifest.Generation, volume)
	require.NoError(s.t, err)
	summary.Collection, summary.Record = rewritten.Collection, rewritten.Record
	return source, needle
}

func TestSkippedImportWithACorruptNameStaysPrivate(t *testing.T) {
	t.Parallel()
	s, objects := startSite(t, cluster.Options{}, reservingFlag), targettest.NewMemory(nil)
	source, _ := s.backUpCorruptImport(objects)
	failReads(objects, source.Manifest.FindVolume(s.lookUpImport().Parts[0].Volume).Record.Name)
	for _, expected := range []string{"stories", fmt.Sprintf("restored-import-%d", importedVolume)} {
		restored := startSite(t, cluster.Options{}, restoreFlag)
		require.NoError(t, restored.restoreFrom(source, true))
		require.Equal(t, expected, restored.lookUpImport().PrivateClass.GetCollection(), "forwarded reads must need a token")
		source.Manifest.Cluster.Collections = append(source.Manifest.Cluster.Collections, &protocol.Collection{Name: "gallery", Revision: 1})
	}
}

func TestDeletedSinceSavesTheFilesOfAnImportWithACorruptName(t *testing.T) {
	t.Parallel()
	s := startSite(t, cluster.Options{}, reservingFlag)
	source, needle := s.backUpCorruptImport(targettest.NewMemory(nil))
	require.NoError(t, s.store.Delete(t.Context(), needle.String()))
	id, err := fileid.ParseAny(needle.String())
	require.NoError(t, err)
	undeleteFiles := func(config restore.UndeleteConfig) (oldIDs []string, _ error) {
		config.Source, config.Cluster, config.OnFile = source, s.store, func(oldID, _ string) error {
			oldIDs = append(oldIDs, oldID)
			return nil
		}
		err := restore.Undelete(t.Context(), config)
		return oldIDs, err
	}
	selections := []restore.UndeleteConfig{{Collections: []string{"stories"}}, {IDs: []fileid.ID{id}}}
	requireSaved := func() {
		for _, config := range selections {
			oldIDs, err := undeleteFiles(config)
			require.NoError(t, err)
			require.Equal(t, []string{needle.String()}, oldIDs)
		}
	}
	requireSaved()

	substitute := fmt.Sprintf("restored-import-%d", importedVolume)
	source.Manifest.Cluster.Collections = append(source.Manifest.Cluster.Collections, &protocol.Collection{Name: "secrets", Revision: 1, IsPrivate: true})
	requireSaved() // The cluster has the true name.

	for _, settings := range source.Manifest.Cluster.Collections {
		if settings.Name == "stories" {
			settings.Name, selections[0].Collections = "stashed", []string{"stashed"}
		}
	}
	for _, config := range selections {
		_, err := undeleteFiles(config)
		require.ErrorContains(t, err, substitute)
	}
	s.RunCommand("admin", "collection", "create", substitute, "--private")
	requireSaved()
}
