package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func newDropEvidence(secret []byte) *protocol.Evidence {
	evidence := &protocol.Evidence{VolumeId: 7, Volume: metadata.EncodeDroppedVolume(7)}
	evidence.Volume.Secret = secret
	return evidence
}

func TestDropAppliesOnlyToTheVolumeWithItsSecret(t *testing.T) {
	const disks testDisks = "XXX"
	volume := disks.merge(t, append(disks.listEvidence(), newDropEvidence(nil), newDropEvidence(newTestVolume(2).Secret))...)
	require.False(t, volume.isDropped())
	require.Equal(t, "XXX", disks.describeOutcome(volume))
}

func TestDropWithoutASecretLeavesAVolumeWithFilesUnknown(t *testing.T) {
	const disks testDisks = "X--"
	all := append(disks.listEvidence(), newDropEvidence(nil))
	_, err := Merge(disks.collectEvidence(0, all...))
	require.ErrorIs(t, err, errAmbiguousDrop)
	all[1].Deleted = keyZero
	require.True(t, disks.merge(t, all...).isDropped())
}

func TestTombstoneWithoutASecretIsIgnoredIfTwoVolumesHaveTheID(t *testing.T) {
	const disks testDisks = "XXX"
	all := append(disks.listEvidence(), &protocol.Evidence{Deleted: keyZero})
	require.True(t, disks.merge(t, all...).deleted.Contains(0))
	require.False(t, disks.merge(t, append(all, &protocol.Evidence{Volume: newTestVolume(2)})...).deleted.Contains(0))
}

func TestVolumeThatOnlyAFormerHolderKnowsStaysUnknown(t *testing.T) {
	require.Nil(t, testDisks("???").merge(t, &protocol.Evidence{VolumeId: 7, Volume: newTestVolume(1)}))
}

func TestRecoveriesFromTheSameVolumeStartFarApart(t *testing.T) {
	for recoveryCount := uint32(1); recoveryCount < 100; recoveryCount++ {
		require.Greater(t, drawSkippedVolumeCount(recoveryCount+1), drawSkippedVolumeCount(recoveryCount)+skippedVolumeCount)
	}
}

func TestPositionSuppliesTheHighestVolumeAndTheClusterVersion(t *testing.T) {
	p, err := newPlanner(nil, []*source{{RecoverySource: &protocol.RecoverySource{Positions: []*history.Position{{Incarnation: 1, NextVolume: 900_000}}}}})
	require.NoError(t, err)
	require.EqualValues(t, 899_999, p.highestVolume)
	require.True(t, p.hasSyncedDeletes)
	require.Equal(t, version.MaxCluster, p.cluster.Version)
}
