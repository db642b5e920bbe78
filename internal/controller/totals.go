package controller

import (
	"math"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/metadata"
	"github.com/mosaic-lens/smalti/internal/protocol"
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
	degradedVolumeCount            uint64
	redundancy                     protocol.Redundancy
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

// diskView is what the totals need of a disk. The zero value is a missing disk.
type diskView struct {
	server                 *metadata.Server
	isAvailable, isHealthy bool
}

func (c *Controller) sumVolumes(volumes []*metadata.Volume) *volumeTotals {
	disks := map[uint64]diskView{}
	for _, server := range c.state.Servers() {
		for _, disk := range c.state.ListDiskConditions(server) {
			if !disk.Missing {
				disks[disk.ID] = diskView{
					server: server, isHealthy: disk.Health == metadata.DiskHealthy,
					isAvailable: disk.Health != metadata.DiskFailed && c.health.isReachable(server.ID),
				}
			}
		}
	}
	totals := new(volumeTotals)
	for _, volume := range volumes {
		if status, found := c.state.GetVolumeStatus(volume.ID); found {
			c.addVolume(totals, status, disks)
		}
	}
	return totals
}

func (c *Controller) addVolume(totals *volumeTotals, status metadata.VolumeStatus, disks map[uint64]diskView) {
	var completeCount, unverifiedCount int
	for index, replica := range status.Replicas {
		report := &status.Statuses[index]
		disk := disks[replica.Disk]
		if disk.server != nil {
			totals.storedBytes += report.SizeBytes
		}
		if !disk.isAvailable {
			continue
		}
		missingCount := c.countMissingFiles(status, index)
		totals.garbageBytes += report.GarbageBytes
		totals.missingCopyCount += uint64(missingCount)
		switch {
		case missingCount > 0:
		case status.LiveCount == 0 || disk.isHealthy && report.IsMissingCountKnown(disk.server):
			completeCount++
		default:
			unverifiedCount++
		}
	}
	if completeCount >= metadata.ReplicaCount {
		return
	}
	totals.degradedVolumeCount++
	switch redundancy := &totals.redundancy; {
	case status.LiveCount == 0:
	case completeCount+unverifiedCount == 0:
		redundancy.NoCopyVolumeCount++
	case completeCount+unverifiedCount == 1:
		redundancy.OneCopyVolumeCount++
	case completeCount+unverifiedCount == 2:
		redundancy.TwoCopyVolumeCount++
	default:
		redundancy.UnverifiedVolumeCount++
	}
}

// countMissingFiles returns the number of live files that a replica is known to lack, from its own
// report or from the held bitmaps. The second needs no cooperation of its server.
func (c *Controller) countMissingFiles(status metadata.VolumeStatus, replicaIndex int) (missingCount uint32) {
	replica, report := status.Replicas[replicaIndex], &status.Statuses[replicaIndex]
	if report.MissingCount != protocol.UnknownMissingCount {
		missingCount = min(report.MissingCount, status.LiveCount)
	}
	switch {
	case report.Complete:
		return missingCount
	case replica.Replaces != 0:
		return max(missingCount, uint32(c.state.CountUnheldFiles(status.ID, replica.ID)))
	}
	return max(missingCount, uint32(c.lag.countMissedFiles(status.ID, replica.ID)))
}
