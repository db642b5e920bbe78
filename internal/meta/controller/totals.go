package controller

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
)

// The totals are reused for totalsLifetimeStep per totalsVolumeStep volumes: never in a small
// cluster, and for 1.5 s at 300,000 volumes. That bounds their cost whatever the rate of requests.
const (
	totalsVolumeStep   = 10_000
	totalsLifetimeStep = 50 * time.Millisecond
)

// volumeTotals are sums over all volumes. They are immutable once computed.
type volumeTotals struct {
	// storedBytes includes unreachable servers, as they last reported.
	storedBytes uint64
	// Sums over the available replicas.
	garbageBytes, missingCopyCount uint64

	unavailableReplicaCount, unavailableCopyCount, degradedVolumeCount uint64
	redundancy                                                         protocol.Redundancy
	encoding                                                           protocol.EncodingStatus
}

type totalsCache struct {
	mutex     sync.Mutex
	totals    *volumeTotals
	expiresAt time.Time
}

func (c *Controller) getVolumeTotals() *volumeTotals {
	cache := &c.totals
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if now := time.Now(); !now.Before(cache.expiresAt) {
		volumes := c.state.ListVolumes(0, math.MaxInt)
		cache.totals = c.sumVolumes(volumes)
		cache.expiresAt = now.Add(time.Duration(len(volumes)/totalsVolumeStep) * totalsLifetimeStep)
	}
	return cache.totals
}

func (c *Controller) sumVolumes(volumes []*metadata.Volume) *volumeTotals {
	totals, assessor := new(volumeTotals), c.newReplicaAssessor()
	spreads := scheduler.AssessGroups(c.state, c.state.Servers())
	for _, volume := range volumes {
		if status, found := c.state.GetVolumeStatus(volume.ID); found {
			totals.addVolume(status, assessor)
			totals.addSpread(status, spreads)
		}
	}
	return totals
}

func (t *volumeTotals) addVolume(status metadata.VolumeStatus, assessor *replicaAssessor) {
	copies, verifiedCopies := make(copySet, 0, replicaset.VoterCount), make(copySet, 0, replicaset.VoterCount)
	availableCount, domains := 0, make([]int, 0, replicaset.VoterCount)
	isInMaintenance := false
	for index, replica := range status.Replicas {
		report, condition := &status.Statuses[index], assessor.assessReplica(status, index)
		if assessor.disks[replica.Disk].server.IsInMaintenance() && replica.IsVoter() && (!condition.isVerifiedCopy() || len(condition.missed) > 0) {
			isInMaintenance = true
		}
		if _, isRegistered := assessor.disks[replica.Disk]; isRegistered {
			t.storedBytes += report.SizeBytes
		}
		if !condition.isAvailable {
			t.unavailableReplicaCount++
			continue
		}
		availableCount++
		t.garbageBytes += report.GarbageBytes
		t.missingCopyCount += uint64(condition.countMissingFiles())
		if condition.reportedCount > 0 {
			continue // It may lack any file.
		}
		if copies = append(copies, condition.missed); condition.isVerifiedCopy() {
			verifiedCopies = append(verifiedCopies, condition.missed)
			if domain := assessor.disks[replica.Disk].failureDomain; !slices.Contains(domains, domain) && (replica.IsVoter() || len(condition.missed) == 0) {
				domains = append(domains, domain)
			}
		}
	}
	t.unavailableCopyCount += uint64(status.LiveCount) * uint64(max(replicaset.VoterCount-availableCount, 0))
	volume := volumeCondition{
		copyCount: copies.countCopies(), verifiedCount: verifiedCopies.countCopies(), hasSharedDomain: len(domains) < replicaset.VoterCount, isInMaintenance: isInMaintenance,
	}
	failureCount := volume.verifiedCount - 1
	if status.Stripe != nil {
		stripe := t.addStripe(status, assessor)
		failureCount = assessor.countTolerableFailures(status, stripe.presentCount)
		volume.addStripe(stripe, status.Stripe.Group.Code.ShardCount(), failureCount)
	}
	if status.PendingStripe != nil {
		t.encoding.PendingVolumeCount++
	}
	if status.AttemptCount >= failingAttemptCount {
		t.encoding.FailingVolumeCount++
	}
	if status.LiveCount > 0 {
		t.addTolerance(failureCount)
	}
	t.addRedundancy(volume, status.LiveCount > 0)
}

// volumeCondition has what decides the protocol.Redundancy of a volume.
type volumeCondition struct {
	copyCount, verifiedCount int
	hasSharedDomain          bool
	// isInMaintenance is set if maintenance explains a copy or a shard that is not verified.
	isInMaintenance bool
	// hasDegradedStripe is set if a shard outside maintenance is not verified.
	hasDegradedStripe bool
}

func (v *volumeCondition) addStripe(stripe stripeCondition, shardCount, tolerableFailureCount int) {
	v.copyCount, v.verifiedCount = min(v.copyCount, tolerableFailureCount+1), min(v.verifiedCount, tolerableFailureCount+1)
	v.isInMaintenance = v.isInMaintenance || stripe.maintenanceCount > 0
	v.hasDegradedStripe = stripe.verifiedCount+stripe.maintenanceCount < shardCount
}

func (t *volumeTotals) addRedundancy(volume volumeCondition, hasLiveFiles bool) {
	if volume.verifiedCount >= replicaset.VoterCount && !volume.hasDegradedStripe {
		if volume.hasSharedDomain {
			t.redundancy.SharedDomainVolumeCount++
		}
		return
	}
	if volume.isInMaintenance && replicaset.HasCopyQuorum(volume.verifiedCount) && !volume.hasDegradedStripe {
		t.redundancy.MaintenanceVolumeCount++
		return
	}
	t.degradedVolumeCount++
	switch {
	case !hasLiveFiles:
	case volume.copyCount == 0:
		t.redundancy.NoCopyVolumeCount++
	case volume.copyCount == 1:
		t.redundancy.OneCopyVolumeCount++
	case volume.copyCount == 2:
		t.redundancy.TwoCopyVolumeCount++
	case volume.hasDegradedStripe:
		t.redundancy.MissingShardVolumeCount++
	default:
		t.redundancy.UnverifiedVolumeCount++
	}
}
