package scheduler

import (
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

const (
	// A volume with popularReadsPerHour is not encoded: the loss of a rack would overload the disks with degraded reads.
	// The loss of a zone multiplies their load four times as much. With twice that rate, an encoded volume returns to replicas.
	popularReadsPerHour        = 2048
	popularReadsPerHourInZones = 512
	// coolingRestartInterval limits the commands for a volume that stays popular.
	coolingRestartInterval = time.Hour
	// minPopularReplicaTime covers the copies of a volume that returns to replicas, and the hour in which those report no reads yet.
	minPopularReplicaTime = 3 * time.Hour
	// maxCoolingStartCount is for one round. After a finalize, new epochs of all volumes at once would overflow the change feed.
	maxCoolingStartCount = 64
	// maxRevisitDelay exceeds a pass of the controller's sweep, which finds the volumes that are due later.
	maxRevisitDelay = 10 * time.Minute

	// A pending stripe is removed after minEncodingTimeout, the time that its image takes at minCopyBytesPerSecond, and encodingTimeoutPerFile
	// for each file. That covers three seeks, each charged 8 KiB of the repair rate, at a quarter of minCopyBytesPerSecond.
	minEncodingTimeout     = 2 * time.Minute
	minCopyBytesPerSecond  = 256 << 10
	encodingTimeoutPerFile = 375 * time.Millisecond
	// The delay between the starts of two attempts doubles, from the time that the image takes at typicalEncodingBytesPerSecond.
	typicalEncodingBytesPerSecond = 100 << 20
	maxAttemptDelay               = 24 * time.Hour

	// At most one encoding runs for each serversPerEncoding servers, or minEncodingLimit in all.
	serversPerEncoding = 4
	minEncodingLimit   = 4
	// shardOverheadBytes covers the padding and the descriptor of a shard.
	shardOverheadBytes = 32 << 10
)

// planEncoding adds at most one change of metadata.Encoding.
func (v *volumePlanner) planEncoding() {
	switch {
	case v.State != metadata.Sealed || len(v.Changes) > 0:
	case v.PendingStripe != nil:
		if v.revisitAfter(retryDelay); v.hasEncodingFailed() {
			v.addStripeChange(metadata.VolumeChange_REMOVE_STRIPE, &metadata.StripeChange{Id: v.PendingStripe.ID[:]})
		}
	case v.Stripe != nil && v.Stripe.IsRetiring:
		if v.revisitAfter(retryDelay); v.CountIndexReplicas() == 0 && v.ReplicaSet().CountVoters(v.isIntact) == replicaset.VoterCount {
			v.addStripeChange(metadata.VolumeChange_REMOVE_STRIPE, &metadata.StripeChange{Id: v.Stripe.ID[:]})
		}
	case v.Stripe == nil && (!v.stripes.HasCode() || v.config.EncodeAfter == 0 || v.state.CheckFinalized() != nil):
	case v.stripes.now.IsZero():
		v.revisitAfter(retryDelay)
	case v.Stripe != nil && v.planRetirement():
	case v.Stripe == nil && (v.CoolingStartUnix == 0 || v.isPopular(1) && v.getAge(v.CoolingStartUnix) > coolingRestartInterval):
		if v.stripes.coolingCount++; v.stripes.coolingCount <= maxCoolingStartCount { // The sweep finds the others.
			v.addStripeChange(metadata.VolumeChange_START_COOLING, &metadata.StripeChange{TimeUnix: v.stripes.now.Unix()})
		}
	case !v.settings.EncodingPaused && v.isEncodable() && v.isEncodingDue() && v.hasElapsed(v.AttemptTimeUnix, v.getAttemptDelay()) && !v.beginStripe():
		v.revisitAfter(v.getBackgroundDelay())
	}
}

func (v *volumePlanner) addStripeChange(action metadata.VolumeChange_Action, change *metadata.StripeChange) {
	v.addChange(&metadata.VolumeChange{Action: action, Stripe: change})
}

func (v *volumePlanner) getAge(startUnix int64) time.Duration {
	return v.stripes.now.Sub(time.Unix(startUnix, 0))
}

// hasElapsed reports whether duration has passed since startUnix, and otherwise asks to be called then.
func (v *volumePlanner) hasElapsed(startUnix int64, duration time.Duration) bool {
	if v.stripes.now.IsZero() {
		v.revisitAfter(retryDelay)
		return false
	}
	remaining := duration - v.getAge(startUnix)
	if remaining > 0 && remaining < maxRevisitDelay {
		v.revisitAfter(remaining)
	}
	return remaining <= 0
}

func getTransferTime(sizeBytes, bytesPerSecond uint64) time.Duration {
	return time.Duration(sizeBytes/bytesPerSecond) * time.Second
}

func (v *volumePlanner) hasEncodingFailed() bool {
	pending := v.PendingStripe
	// A stripe in the group of the active one needs no server that the volume does not need already.
	isInPlace := v.Stripe != nil && v.Stripe.Group.ID == pending.Group.ID
	if v.state.CheckPendingStripe(v.Volume) != nil || !isInPlace && v.lacksSpareOutsideMaintenance(pending.Group) {
		return true
	}
	timeout := minEncodingTimeout + getTransferTime(pending.GetImageBytes(), minCopyBytesPerSecond) + time.Duration(v.LiveCount)*encodingTimeoutPerFile
	disks := append(v.listMemberDisks(pending.Group.Members), v.getDisk(*v.FindReplica(pending.EncoderReplica)), v.getDisk(*v.FindReplica(pending.VerifierReplica)))
	return slices.ContainsFunc(disks, func(d *disk) bool { return !d.isAvailable() && !d.isBrieflySilent() }) ||
		v.hasElapsed(v.AttemptTimeUnix, timeout)
}

func (v *volumePlanner) getAttemptDelay() time.Duration {
	if v.AttemptCount == 0 {
		return 0
	}
	return min((time.Second+getTransferTime(v.getLiveBytes(), typicalEncodingBytesPerSecond))<<min(v.AttemptCount-1, 17), maxAttemptDelay)
}

// isPopular reports whether the volume has factor times the reads that prevent its encoding.
func (v *volumePlanner) isPopular(factor uint64) bool {
	var readsPerHour uint64
	for index := range v.Statuses {
		if v.isAvailable(index) {
			readsPerHour += uint64(v.Statuses[index].ReadsPerHour)
		}
	}
	if v.stripes.DomainLevel == replicaset.ZoneLevel {
		return readsPerHour >= factor*popularReadsPerHourInZones
	}
	return readsPerHour >= factor*popularReadsPerHour
}

// isStripeLost reports whether the active stripe lacks more shards than it can rebuild, apart from those that are expected to return.
func (v *volumePlanner) isStripeLost() bool {
	group, lostCount := v.Stripe.Group, 0
	for _, member := range group.ListVoters() {
		if d := v.getMemberDisk(member); d.needsReplacement && !d.isAvailable() && !d.isRepairDeferred() || v.state.GetMemberReport(group.ID, member).MayLackShard(v.ID) {
			lostCount++
		}
	}
	return !replicaset.CanDecode(group.Code.ShardCount()-lostCount, group.Code.DataCount)
}

// isEncodable reports whether the files of the volume are final, and belong in a stripe.
func (v *volumePlanner) isEncodable() bool { return CheckEncodable(v.state, v.VolumeStatus) == nil }

func (v *volumePlanner) isEncodingDue() bool {
	switch {
	case v.IsEncodingRequested:
		return true
	case v.Stripe == nil:
		// A volume that expires soon would only be encoded again and again.
		isShortLived := v.Class.TTLSeconds != 0 && time.Duration(v.Class.TTLSeconds)*time.Second/2 < v.config.EncodeAfter
		return !isShortLived && !v.isPopular(1) && v.hasElapsed(v.CoolingStartUnix, v.config.EncodeAfter)
	case v.isStripeLost():
		return true // That succeeds if the lost blocks are in different rows, or only in deleted files or in those that index replicas have copied.
	case v.stripes.HasCode() && !v.stripes.CanSpread(v.Stripe.Group.Code):
		return true
	}
	return v.isGarbageDue()
}

// isGarbageDue reports whether the deleted files of the active stripe call for another encoding.
func (v *volumePlanner) isGarbageDue() bool {
	if v.settings.CompactionPaused {
		return false
	}
	garbageBytes := GetStripeGarbageBytes(v.VolumeStatus)
	if garbageBytes == 0 {
		return v.isStripeReclaimDue()
	}
	threshold := v.config.GarbageThreshold
	if !allDisks(v.listMemberDisks(v.Stripe.Group.ListVoters()), func(d *disk) bool { return !d.isAvailable() || d.canTakeMove(d.getMinVolumeBytes()) }) {
		threshold /= fullDiskThresholdDivisor
	}
	return v.isStripeReclaimDue() || float64(garbageBytes) >= threshold*float64(v.Stripe.GetImageBytes())
}

// GetStripeGarbageBytes returns the bytes of deleted files in the image of the active stripe, as far as index replicas have reported them.
func GetStripeGarbageBytes(status metadata.VolumeStatus) (garbageBytes uint64) {
	for index := range status.Statuses {
		if report := &status.Statuses[index]; status.Stripe != nil && report.StripeNumber == status.Stripe.Number {
			garbageBytes = max(garbageBytes, report.StripeGarbageBytes)
		}
	}
	return garbageBytes
}

// GetStripeLiveBytes returns the image of the active stripe without its garbage. It includes the padding, of under 16 KiB for each data shard.
func GetStripeLiveBytes(status metadata.VolumeStatus) uint64 {
	return subtractOrZero(status.Stripe.GetImageBytes(), GetStripeGarbageBytes(status))
}

// getLiveBytes estimates the size of a new image.
func (v *volumePlanner) getLiveBytes() (sizeBytes uint64) {
	if v.Stripe != nil {
		return GetStripeLiveBytes(v.VolumeStatus)
	}
	for index := range v.Statuses {
		sizeBytes = max(sizeBytes, subtractOrZero(v.Statuses[index].SizeBytes, v.Statuses[index].GarbageBytes))
	}
	return sizeBytes
}

// beginStripe adds the change without the stripe's id, which the caller of PlanVolume draws.
func (v *volumePlanner) beginStripe() (started bool) {
	if !v.unlimited && v.stripes.pendingCount >= v.stripes.getJobLimit() ||
		!v.hasIntactVoters() || v.CompactingReplica != 0 || !v.state.IsVolumeConfirmed(v.VolumeStatus) ||
		v.CountIndexReplicas() > 0 && v.getStripeStateOn((*disk).isAvailable) == replicaset.StripeUnreadable && !v.isStripeLost() {
		return false
	}
	encoder, verifier := v.chooseEncoders()
	if encoder == 0 {
		return false
	}
	change, members := v.placeStripe()
	if change == nil && v.Stripe != nil && (v.IsEncodingRequested || v.isStripeLost() || v.isGarbageDue()) {
		change, members = v.placeStripeInOwnGroup()
	}
	if change == nil {
		return false
	}
	change.EncoderReplica, change.VerifierReplica, change.TimeUnix = encoder, verifier, v.stripes.now.Unix()
	v.addEncoding(v.Volume, encoder, verifier, members, change.ShardBytes)
	v.addStripeChange(metadata.VolumeChange_BEGIN_STRIPE, change)
	return true
}

// hasIntactVoters reports whether the volume has no move, and three intact replicas that stay.
func (v *volumePlanner) hasIntactVoters() bool {
	return len(v.Replicas) == replicaset.VoterCount &&
		v.ReplicaSet().CountVoters(func(index int) bool { return v.isIntact(index) && !v.getDisk(v.Replicas[index]).needsReplacement }) == replicaset.VoterCount
}

// chooseEncoders returns two replicas on idle servers, or zeros. Each attempt prefers another pair.
func (v *volumePlanner) chooseEncoders() (encoderID, verifierID uint32) {
	const pairCount = replicaset.VoterCount * (replicaset.VoterCount - 1)
	for offset := range uint32(pairCount) {
		pair := (v.ID + v.NextStripe + offset) % pairCount
		encoder, verifier := v.Replicas[pair%replicaset.VoterCount], v.Replicas[(pair+1+pair/replicaset.VoterCount)%replicaset.VoterCount]
		if v.unlimited || !v.stripes.encoders[encoder.Server] && !v.stripes.verifiers[verifier.Server] {
			return encoder.ID, verifier.ID
		}
	}
	return 0, 0
}
