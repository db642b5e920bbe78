package metadata_test

import (
	"bytes"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

const corruptName = "\x1a\x04\x08\x02\x18\x01\x1a"

var storiesClass = collection.Class{Collection: "stories", IsPrivate: true}

func openStoriesImport(c *metadatatest.Cluster) (part uint32) {
	return c.Import(2, &importRequest{Action: protocol.ChangeImportRequest_OPEN, PreviousSession: getImportSession(c), Collection: "stories", PartSizeBytes: volumeSize})
}

func getImportSession(c *metadatatest.Cluster) uint64 {
	state, _ := c.GetImport(2)
	return state.GetSession()
}

// newClusterWithStoriesImport returns a cluster of version 4 with the private collections "stories" and otherName, and the public "gallery".
func newClusterWithStoriesImport(t *testing.T, otherName string) (_ *metadatatest.Cluster, part uint32) {
	c := newClusterForRestore(t)
	for _, name := range []string{"stories", otherName, "gallery"} {
		request := &protocol.ConfigureCollectionRequest{Name: name, Creates: true}
		if name != "gallery" {
			request.IsPrivate, request.ReadKey = true, collection.GenerateReadKey()
		}
		require.Nil(t, c.Apply(&metadata.ConfigureCollection{Request: request}))
	}
	return c, openStoriesImport(c)
}

// corruptImportClass loads a snapshot in which release 0.4.0 has replaced the name in the import's state.
func corruptImportClass(t *testing.T, c *metadatatest.Cluster, part uint32, name string) {
	snapshot, key := dumpState(t, c.State), 2<<32|uint64(part)
	var record metadata.VolumeRecord
	require.NoError(t, record.UnmarshalVT(snapshot[key]))
	record.Ordered.Import.Class.Collection = name
	value, err := record.MarshalVT()
	require.NoError(t, err)
	require.False(t, bytes.Equal(value, snapshot[key]))
	snapshot[key] = value
	snapshot.restore(t, c.State).Install(c.Index(), maps.All(map[uint64][]byte{}))
}

func raiseToVersion5(t *testing.T, c *metadatatest.Cluster) {
	require.Nil(t, c.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(version.Cluster5), CheckedIndex: c.Index()}))
}

func requireStoriesClass(t require.TestingT, c *metadatatest.Cluster, part uint32) {
	require.Equal(t, storiesClass, collection.DecodeClass(c.Volume(part).Import.Class), "class of the import")
	require.Equal(t, storiesClass, c.Volume(part).Class)
}

func recordImportedDelete(c *metadatatest.Cluster) {
	c.Import(2, &importRequest{Action: protocol.ChangeImportRequest_RECORD_DELETE, NeedleKey: 5, Cookie: 6})
}

func TestFinalizeRepairsTheCollectionOfAnImport(t *testing.T) {
	for name, test := range map[string]struct {
		otherName, storedName string
		isCopiedToVolume      bool
	}{
		"intact volume":                   {"secrets", corruptName, false},
		"name of a private collection":    {"secrets", "secrets", false},
		"name of a public collection":     {"secrets", "gallery", false},
		"one collection with that length": {"other", corruptName, true},
	} {
		t.Run(name, func(t *testing.T) {
			intact, _ := newClusterWithStoriesImport(t, test.otherName)
			c, part := newClusterWithStoriesImport(t, test.otherName)
			corruptImportClass(t, c, part, test.storedName)
			if test.isCopiedToVolume {
				recordImportedDelete(c)
				recordImportedDelete(intact)
			}
			epoch := c.Volume(part).Epoch
			raiseToVersion5(t, c)
			raiseToVersion5(t, intact)
			requireStoriesClass(t, c, part)
			require.Greater(t, c.Volume(part).Epoch, epoch, "the catalogs must get the name")
			require.Equal(t, intact.Volume(part).Epoch, c.Volume(part).Epoch)
		})
	}
}

func TestPassRepairsAnAmbiguousCollectionOfAnImport(t *testing.T) {
	c, part := newClusterWithStoriesImport(t, "secrets")
	corruptImportClass(t, c, part, corruptName)
	recordImportedDelete(c)
	raiseToVersion5(t, c)
	knownbug.ExpectFailure(t, "Release 0.4.0 has overwritten the collection of an import", "class of the import", func(t require.TestingT) {
		requireStoriesClass(t, c, part)
	})
	added := c.Import(2, &importRequest{Action: protocol.ChangeImportRequest_ADD_PART, Part: part, PartSizeBytes: volumeSize})
	require.Equal(t, collection.Class{Collection: corruptName, IsPrivate: true}, c.Volume(added).Class, "a node with the true name creates this volume too")
	openStoriesImport(c)
	requireStoriesClass(t, c, part)
	requireStoriesClass(t, c, added)
}

// addCorruptCollection loads a snapshot with the private collection that a rebuild creates for corruptName.
func addCorruptCollection(t *testing.T, c *metadatatest.Cluster) {
	snapshot := dumpState(t, c.State)
	for key, value := range snapshot {
		snapshot[key] = bytes.ReplaceAll(value, []byte("rebuilt"), []byte(corruptName))
	}
	snapshot.restore(t, c.State).Install(c.Index(), maps.All(map[uint64][]byte{}))
	require.NotNil(t, c.Collections().Get(corruptName))
}

func TestCollectionOfARebuildPreventsNoRepair(t *testing.T) {
	for otherName, needsPass := range map[string]bool{"other": false, "secrets": true} {
		c, part := newClusterWithStoriesImport(t, otherName)
		request := &protocol.ConfigureCollectionRequest{Name: "rebuilt", Creates: true, IsPrivate: true, ReadKey: collection.GenerateReadKey()}
		require.Nil(t, c.Apply(&metadata.ConfigureCollection{Request: request}))
		addCorruptCollection(t, c)
		corruptImportClass(t, c, part, corruptName)
		recordImportedDelete(c)
		if raiseToVersion5(t, c); needsPass {
			openStoriesImport(c)
		}
		requireStoriesClass(t, c, part)
	}
}

// The log does not record whether a node of release 0.4.0 had a corrupt name when it applied a command.
func TestReplayKeepsTheRefusalOfAnImportVolume(t *testing.T) {
	var partCounts []int
	for _, isCorrupt := range []bool{true, false} {
		c, part := newClusterWithStoriesImport(t, "other")
		if isCorrupt {
			corruptImportClass(t, c, part, corruptName)
		}
		c.TryImport(&importRequest{Action: protocol.ChangeImportRequest_ADD_PART, Source: 2, Session: metadatatest.Session, Part: part, PartSizeBytes: volumeSize})
		_, parts := c.GetImport(2)
		partCounts = append(partCounts, len(parts))
	}
	knownbug.ExpectFailure(t, "Metadata nodes of release 0.4.0 disagree on an import volume", "number of import volumes", func(t require.TestingT) {
		require.Equal(t, partCounts[0], partCounts[1], "number of import volumes")
	})
}
