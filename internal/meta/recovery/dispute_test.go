package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

func TestEmptiedNodeStartsNoSearchForDisputes(t *testing.T) {
	emptied := &source{RecoverySource: &protocol.RecoverySource{IsRecovering: true, Positions: []*history.Position{{Length: 1}}}}
	require.NoError(t, findDivergedSources(t.Context(), []*source{emptied}, nil))
	require.Nil(t, emptied.divergedSources)
}

func TestAbsentReplicaOfADisputedFileIsCopiedAgain(t *testing.T) {
	const disks testDisks = "XX?"
	deleter := &protocol.Evidence{Volume: newTestVolume(1), Deleted: keyZero}
	dispute := &protocol.Evidence{Volume: &protocol.Volume{Secret: deleter.Volume.Secret, DisputedKeys: []uint32{0}}}
	all := disks.listEvidence()
	all[0].Replicas[0].VerifiedKeys = keyZero
	volume := disks.merge(t, append(all, deleter, dispute)...)
	require.Equal(t, "XX-", disks.describeOutcome(volume))
	require.NotNil(t, findReplica(volume.members, 4, 3))
}
