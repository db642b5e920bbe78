package readstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	notSaved = protocol.FileState_FILE_STATE_NOT_SAVED
	saved    = protocol.FileState_FILE_STATE_SAVED
	deleted  = protocol.FileState_FILE_STATE_DELETED
)

func hasBit(bits, index int) bool { return bits>>index&1 == 1 }

func TestEveryKeyIsAnsweredIfAndOnlyIfItsRecordIsProven(t *testing.T) {
	for bits := range 1 << 7 {
		for _, recorded := range []protocol.FileState{notSaved, saved, deleted} {
			volume := Volume{HasQuorum: hasBit(bits, 0), MayLackFiles: hasBit(bits, 1), IsWaived: hasBit(bits, 2), HasDisputedFiles: hasBit(bits, 3)}
			volume.LacksAllDisks = hasBit(bits, 6)
			isUnproven := !volume.HasQuorum || volume.LacksAllDisks
			key := Key{Recorded: recorded, IsDisputed: hasBit(bits, 4), MayBeSaved: hasBit(bits, 5)}
			if volume.IsWaived && volume.MayLackFiles {
				continue // A waiver clears MayLackFiles, and a rebuild clears IsWaived.
			}
			mayBeLive := recorded == saved || recorded == notSaved && (isUnproven || volume.MayLackFiles || key.MayBeSaved)
			mayBeAbsent := recorded != saved || isUnproven || key.IsDisputed && !volume.IsWaived
			answer := volume.State().Decide(key)
			require.Equal(t, !mayBeAbsent, answer == Found, "%+v %+v", volume, key)
			require.Equal(t, !mayBeLive, answer == NotFound, "%+v %+v", volume, key)
			if err := answer.Refusal(7); mayBeLive && mayBeAbsent {
				require.Equal(t, rpc.Unavailable, rpc.CodeOf(err))
				require.ErrorContains(t, err, "smalti admin accept-loss 7")
			} else {
				require.NoError(t, err)
			}
		}
	}
}

// Each voter may have stored the upload, be silent, and have restarted. Voter 0 is the coordinator.
func TestNoAcknowledgedUploadIsDeniedAndTwoDenialsSuffice(t *testing.T) {
	for bits := range 1 << (3*replicaset.VoterCount + 1) {
		var voters [replicaset.VoterCount]Evidence
		isAcknowledged, storedCount, denialCount := hasBit(bits, 3*replicaset.VoterCount), 0, 0
		for index := range voters {
			isStored, isSilent, hasRestarted := hasBit(bits, 3*index), hasBit(bits, 3*index+1), hasBit(bits, 3*index+2)
			if isStored {
				storedCount++
			}
			if isSilent {
				continue
			}
			voters[index] = Evidence{Copy: CopyStored, IsUnacknowledged: !hasRestarted && (index > 0 || !isAcknowledged)}
			if !isStored {
				voters[index].Copy = CopyAbsent
				denialCount++
			}
		}
		if isAcknowledged && storedCount >= 2 {
			require.True(t, MayBeSaved(voters), "%+v", voters)
		} else if denialCount >= 2 {
			require.False(t, MayBeSaved(voters), "%+v", voters)
		}
	}
}

func TestProofOutweighsTheNumberOfCopies(t *testing.T) {
	absent, unacknowledged := Evidence{Copy: CopyAbsent}, Evidence{Copy: CopyStored, IsUnacknowledged: true}
	require.True(t, MayBeSaved([...]Evidence{absent, absent, {Copy: CopyCommitted}}))
	require.False(t, MayBeSaved([...]Evidence{unacknowledged, unacknowledged, unacknowledged}))
}
