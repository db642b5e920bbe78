package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

// TestFenceMatchesEveryShortHistory runs all sequences of events against one disk, and compares DecideFence with what the disk has missed.
func TestFenceMatchesEveryShortHistory(t *testing.T) {
	type event int
	const (
		rebuild event = iota
		declaration
		// interruptedDeclaration stops after the disks have synced the epoch.
		interruptedDeclaration
		// forgottenDeclaration is an interrupted one that a restore of the log has lost.
		forgottenDeclaration
	)
	type world struct {
		recoveryCount, storedRecoveryCount uint32
		epoch, minEpoch, storedEpoch       uint64
		admission                          DiskAdmission
		expected                           protocol.FenceReason
	}
	reachedCounts := map[protocol.FenceReason]int{}
	var explore func(w world, depth int64)
	explore = func(w world, depth int64) {
		current := &history.Position{RecoveryCount: w.recoveryCount, LossEpoch: w.epoch, MinLossEpoch: w.minEpoch}
		stored := &history.Position{RecoveryCount: w.storedRecoveryCount, LossEpoch: w.storedEpoch}
		require.Equal(t, w.expected, DecideFence(w.admission, stored, current), "%+v", w)
		require.Equal(t, protocol.NotFenced, DecideFence(DiskAdmitted, nil, current), "a new disk in %+v", w)
		if reachedCounts[w.expected]++; depth == 5 {
			return
		}
		for kind := range forgottenDeclaration + 1 {
			for _, isPresent := range []bool{false, true} {
				next := w
				if kind == rebuild {
					next.recoveryCount++
					next.admission, next.expected = DiskAdmitted, max(w.expected, protocol.MissedRebuild) // No evidence names the disk.
					if isPresent && w.expected != protocol.DeclaredLost {
						next.admission, next.expected = DiskRebuildSource, protocol.NotFenced
					}
					explore(next, depth+1)
					continue
				}
				epoch := current.NewLossEpoch(time.Unix(depth, 0))
				if isPresent && w.expected == protocol.NotFenced {
					next.storedEpoch, next.storedRecoveryCount = epoch, w.recoveryCount
				} else if kind == declaration {
					next.expected = protocol.DeclaredLost
				}
				if kind == declaration || kind == interruptedDeclaration {
					next.epoch = epoch
				}
				if kind == declaration {
					next.minEpoch = epoch
				}
				explore(next, depth+1)
			}
		}
	}
	explore(world{}, 0)
	require.Len(t, reachedCounts, 3)
}

func TestDeclarationOfThePreviousReleaseFencesTheDisksOfEarlierLogs(t *testing.T) {
	current := &history.Position{RecoveryCount: 3, LossRecoveryCount: 2}
	for recoveryCount, expected := range []protocol.FenceReason{protocol.DeclaredLost, protocol.DeclaredLost, protocol.MissedRebuild, protocol.NotFenced} {
		require.Equal(t, expected, DecideFence(DiskAdmitted, &history.Position{RecoveryCount: uint32(recoveryCount)}, current))
	}
}
