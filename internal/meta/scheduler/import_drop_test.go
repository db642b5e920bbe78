package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func TestEmptyImportVolumeIsKeptAfterARestoreOrARebuild(t *testing.T) {
	f := newFixture(t, 3)
	const restoredNextKey, rebuiltNextKey = fileid.KeyLimit - 1, fileid.KeyLimit
	for nextKey, isKept := range map[uint32]bool{100: false, restoredNextKey: true, rebuiltNextKey: true} {
		volume := &metadata.Volume{NextKey: nextKey, Import: &protocol.ImportState{MapFile: 1}}
		planner := volumePlanner{Planner: f.newPlanner(), VolumeStatus: metadata.VolumeStatus{Volume: volume}}
		require.Equal(t, isKept, planner.mayLackImportedFiles(), "nextKey=%d", nextKey)
	}
}
