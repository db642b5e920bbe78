package controller

import (
	"context"
	"maps"
	"math"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/audit"
)

// collectionState is what a controller keeps for collections.
type collectionState struct {
	volumesRequested async.Signal
	lacksVolumeSpace atomic.Bool
	// usageMutex is held while usage is computed.
	usageMutex sync.Mutex
	usage      atomic.Pointer[usageTable]
	// Only Run's goroutine uses expiries.
	expiries map[uint32]expirySchedule
	audit    *audit.Log
}

type usage struct {
	fileCount, byteCount             uint64
	volumeCount, writableVolumeCount uint32
}

// usageTable is immutable.
type usageTable struct {
	byName     map[string]usage
	computedAt time.Time
	// lifetime is that of volumeTotals.
	lifetime time.Duration
}

// getUsage returns a table that is at most tolerance older than its lifetime, or the previous one while another caller computes it.
func (c *Controller) getUsage(tolerance time.Duration) *usageTable {
	state := &c.collections
	table := state.usage.Load()
	if table == nil {
		state.usageMutex.Lock()
	} else if time.Since(table.computedAt) < table.lifetime+tolerance || !state.usageMutex.TryLock() {
		return table
	}
	defer state.usageMutex.Unlock()
	if newer := state.usage.Load(); newer != table {
		return newer
	}
	volumes := c.state.ListVolumes(0, math.MaxInt)
	table = &usageTable{map[string]usage{}, time.Now(), time.Duration(len(volumes)/totalsVolumeStep) * totalsLifetimeStep}
	for _, volume := range volumes {
		if status, found := c.state.GetVolumeStatus(volume.ID); found {
			table.byName[volume.Class.Collection] = table.byName[volume.Class.Collection].addVolume(status)
		}
	}
	state.usage.Store(table)
	return table
}

// addVolume takes the bytes from the report that is closest to the log, since an absent replica's still has the files that were deleted since.
func (u usage) addVolume(status metadata.VolumeStatus) usage {
	u.volumeCount++
	if status.State == metadata.Writable {
		u.writableVolumeCount++
	}
	if status.LiveCount == 0 {
		return u
	}
	byteCount, minDistance := uint64(0), uint32(math.MaxUint32)
	for index := range status.Statuses {
		report := &status.Statuses[index]
		if distance := max(report.FileCount, status.LiveCount) - min(report.FileCount, status.LiveCount); report.FileCount > 0 && distance < minDistance && !status.Replicas[index].IsIndex {
			byteCount, minDistance = report.SizeBytes-min(report.SizeBytes, report.GarbageBytes), distance
		}
	}
	if status.Stripe != nil && minDistance == math.MaxUint32 {
		byteCount = scheduler.GetStripeLiveBytes(status)
	}
	u.fileCount, u.byteCount = u.fileCount+uint64(status.LiveCount), u.byteCount+byteCount
	return u
}

// CheckQuota fails with NoSpace if the live files of a collection have reached its quota.
func (c *Controller) CheckQuota(settings *protocol.Collection) error {
	if settings.QuotaBytes == 0 {
		return nil
	}
	if byteCount := c.getUsage(roundPeriod).byName[settings.Name].byteCount; byteCount >= settings.QuotaBytes {
		return rpc.Errorf(rpc.NoSpace, "collection %q has %d bytes, and a quota of %d: %s", collection.FormatName(settings.Name), byteCount, settings.QuotaBytes, protocol.QuotaMarker)
	}
	return nil
}

// describeCollections returns the collections that have a volume, and those of extraNames.
func (c *Controller) describeCollections(extraNames ...string) (statuses []*protocol.CollectionStatus) {
	table, collections := c.getUsage(0), c.state.Collections()
	names := slices.AppendSeq(extraNames, maps.Keys(table.byName))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		settings, used := &protocol.Collection{Name: name}, table.byName[name]
		proto.Merge(settings, collections.Find(name))
		settings.ReadKey, settings.NamedTokens = "", nil
		if !utf8.ValidString(name) { // Release 0.4.0 has overwritten it. Neither a metric's label nor JSON can hold it.
			settings.Name = strconv.QuoteToASCII(name)
		}
		statuses = append(statuses, &protocol.CollectionStatus{
			Settings: settings, FileCount: used.fileCount, ByteCount: used.byteCount, VolumeCount: used.volumeCount, WritableVolumeCount: used.writableVolumeCount,
		})
	}
	return statuses
}

func collectCollections(statuses []*protocol.CollectionStatus, output chan<- prometheus.Metric) {
	for _, gauge := range []struct {
		name, help string
		getValue   func(*protocol.CollectionStatus) uint64
	}{
		{"files", "Live files of a collection.", (*protocol.CollectionStatus).GetFileCount},
		{"bytes", "Size of the live files of a collection, each counted once.", (*protocol.CollectionStatus).GetByteCount},
		{"quota_bytes", "Quota of a collection, or 0.", func(status *protocol.CollectionStatus) uint64 { return status.Settings.QuotaBytes }},
	} {
		description := prometheus.NewDesc("smalti_collection_"+gauge.name, gauge.help, []string{"collection"}, nil)
		for _, status := range statuses {
			output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(gauge.getValue(status)), collection.FormatName(status.Settings.Name))
		}
	}
}

func (c *Controller) listCollections(ctx context.Context, _ *protocol.Empty) (*protocol.ListCollectionsResponse, error) {
	if err := c.catchUp(ctx); err != nil {
		return nil, err
	}
	names := []string{""}
	for _, settings := range c.state.Collections().List() {
		names = append(names, settings.Name)
	}
	return &protocol.ListCollectionsResponse{Collections: c.describeCollections(names...)}, nil
}
