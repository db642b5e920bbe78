package history

import (
	"cmp"
	"time"
)

// A declaration of loss gives every surviving disk a new loss epoch, and then makes that epoch the minimum. So a
// disk proves that it survived, and one that no record names is lost too. Release 0.3.0 identified a declaration
// by the recovery count of its log, which therefore serves as an epoch below all others.

// epochTimeBits is the number of low bits of an epoch that hold a Unix time in seconds.
const epochTimeBits = 40

// NewLossEpoch returns an epoch above that of x. It also exceeds those of the logs that a rebuild has replaced,
// and, by now, those that a restore of this log has lost.
func (x *Position) NewLossEpoch(now time.Time) uint64 {
	seconds := uint64(min(max(now.Unix(), 0), 1<<epochTimeBits-1))
	return max(x.GetLossEpoch()+1, (uint64(x.GetRecoveryCount())+1)<<epochTimeBits+seconds)
}

// IsDeclaredSinceRecovery reports whether lossEpoch, a result of NewLossEpoch or 0, is from a log with at least recoveryCount.
func IsDeclaredSinceRecovery(lossEpoch uint64, recoveryCount uint32) bool {
	return lossEpoch>>epochTimeBits > uint64(recoveryCount)
}

// GetRequiredLossEpoch returns the minimum epoch as of x, which may be nil.
func (x *Position) GetRequiredLossEpoch() uint64 {
	return max(x.GetMinLossEpoch(), uint64(x.GetLossRecoveryCount()))
}

// IsLost reports whether the holder of x, which may be nil, missed the declaration that requires requiredEpoch.
func (x *Position) IsLost(requiredEpoch uint64) bool {
	return max(x.GetLossEpoch(), uint64(x.GetRecoveryCount())) < requiredEpoch
}

// IsFromLostDeclaration reports whether x, which may be nil, has an epoch above minEpoch without knowing that minimum. A log begins each
// declaration after the last minimum, so that epoch is from commands that a restore has lost, and its holder missed the declaration of minEpoch.
func (x *Position) IsFromLostDeclaration(minEpoch uint64) bool {
	hasSameRecoveryCount := x.GetLossEpoch()>>epochTimeBits == minEpoch>>epochTimeBits
	return hasSameRecoveryCount && x.GetLossEpoch() > minEpoch && x.GetRequiredLossEpoch() < minEpoch
}

// IsFromOtherDeclaration reports whether x, which may be nil, has epoch from another declaration than that with id. 0 is no id.
func (x *Position) IsFromOtherDeclaration(epoch, id uint64) bool {
	return x.GetLossEpoch() == epoch && id != 0 && x.GetLossId() != 0 && x.GetLossId() != id
}

// ComparePositions orders the successive positions of one holder. nil precedes all others.
func ComparePositions(a, b *Position) int {
	return cmp.Or(cmp.Compare(a.GetRecoveryCount(), b.GetRecoveryCount()), cmp.Compare(a.GetLength(), b.GetLength()), cmp.Compare(a.GetLossEpoch(), b.GetLossEpoch()))
}
