package diskset

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/descriptors"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

func TestDisksShareTheDescriptorsForCachedFiles(t *testing.T) {
	const diskCount = 12
	budget := descriptors.ComputeBudget(4096)
	require.LessOrEqual(t, diskCount*fitOpenFiles(0, diskCount, budget), budget.CacheCount)
	require.Equal(t, 1, fitOpenFiles(0, diskCount, descriptors.ComputeBudget(64)))
	require.Equal(t, storage.DefaultMaxOpenFiles, fitOpenFiles(0, diskCount, descriptors.ComputeBudget(1<<20)))
}
