package controller

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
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
	for _, volume := range volumes {
		if status, found := c.state.GetVolumeStatus(volume.ID); found {
			totals.addVolume(status, assessor)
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
	if verifiedCopies.countCopies() >= replicaset.VoterCount {
		if len(domains) < replicaset.VoterCount {
			t.redundancy.SharedDomainVolumeCount++
		}
		return
	}
	if isInMaintenance && replicaset.HasCopyQuorum(verifiedCopies.countCopies()) {
		t.redundancy.MaintenanceVolumeCount++
		return
	}
	t.degradedVolumeCount++
	if status.LiveCount == 0 {
		return
	}
	switch copies.countCopies() {
	case 0:
		t.redundancy.NoCopyVolumeCount++
	case 1:
		t.redundancy.OneCopyVolumeCount++
	case 2:
		t.redundancy.TwoCopyVolumeCount++
	default:
		t.redundancy.UnverifiedVolumeCount++
	}
}
