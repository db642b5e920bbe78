package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

func TestRebuiltVolumesNeedAConfirmationBeforeAnyRestartIsRecorded(t *testing.T) {
	c := restoreEarlierRebuild(t, version.Cluster4)
	require.Positive(t, c.GetLastRestart().GetCount())
	require.Equal(t, c.NextVolumeID(), c.GetLastRestart().GetNextVolume())
}
