package collection_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// A rebuild creates a collection for the corrupt name of an import.
func TestImportClassIgnoresACollectionWithACorruptName(t *testing.T) {
	corrupt := collection.Class{Collection: "\x00\x00\x00\x00\x00\x00\x00"}
	collections := (*collection.Set)(nil).Merge(&protocol.Collection{Name: "stories", Revision: 1})
	class, _ := collections.ResolveImportClass(corrupt.Encode(), corrupt)
	require.Equal(t, "stories", class.Collection)
	class, _ = collections.Merge(&protocol.Collection{Name: corrupt.Collection, Revision: 1}).ResolveImportClass(corrupt.Encode(), corrupt)
	require.Equal(t, "stories", class.Collection)
}
