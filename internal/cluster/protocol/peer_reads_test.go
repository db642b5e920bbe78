package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachChangeOfASetChangesItsFingerprint(t *testing.T) {
	fingerprints := map[uint64]bool{new(Volume).ComputeSetFingerprint(1): true}
	volumes := []*Volume{{}, {Secret: []byte{1}}, {Membership: &Membership{Slot: 1}}, {Replicas: []*VolumeMember{{Id: 1}}}}
	for _, volume := range volumes {
		fingerprints[volume.ComputeSetFingerprint(0)] = true
	}
	require.Len(t, fingerprints, 1+len(volumes))
	require.Equal(t, new(Volume).ComputeSetFingerprint(0), (&Volume{Epoch: 2, CompactingReplica: 1}).ComputeSetFingerprint(0),
		"an outage may begin before all replicas know of a compaction")
}
