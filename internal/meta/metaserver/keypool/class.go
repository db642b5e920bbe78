package keypool

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
)

// lightFilesPerSecondPerVolume spreads a light load over more volumes as it grows, up to lightLoadActiveCount.
const lightFilesPerSecondPerVolume = lightLoadFilesPerSecond / lightLoadActiveCount

func (p *Pool) getClassDemand() scheduler.ClassDemand {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return scheduler.ClassDemand{Class: p.class, Rack: p.rack, VolumeCount: p.requiredVolumeCount, BytesPerSecond: p.bytesPerSecond}
}

// updateClassDemand requires the mutex.
func (p *Pool) updateClassDemand() {
	filesPerSecond := p.demand.getFilesPerSecond()
	p.bytesPerSecond = filesPerSecond * p.demand.fileSize
	lightCount := max(filesPerSecond/lightFilesPerSecondPerVolume, p.bytesPerSecond/largeBytesPerSecondPerVolume*hostSpreadFactor)
	p.requiredVolumeCount = standbyCount + min(int(lightCount), max(lightLoadActiveCount, hostSpreadFactor*p.demand.getActiveCount()))
	if !p.class.IsZero() && !p.hasUsableVolume && p.demand.missedCount > 0 {
		p.config.RequestVolumes()
	}
}

// expiryClock is a pool's estimate of the time. It decides only when keys are renewed, never whether one is assigned.
type expiryClock struct {
	// latest is the upper bound that was read at readAt.
	latest, readAt time.Time
}

// stampGrant sets the expiry of a grant in a class with a ttl.
func (p *Pool) stampGrant(ctx context.Context, command *metadata.GrantKeyRanges) error {
	if p.class.TTLSeconds == 0 {
		return nil
	}
	bounds, err := p.config.ReadClock(ctx)
	if err == nil {
		p.clock = expiryClock{bounds.Latest, time.Now()}
		command.ExpiresAtUnix, command.PastUnix = p.class.ComputeGrantExpiry(bounds.Latest), bounds.Earliest.Unix()
	}
	return err
}

// stragglerTimeout is how long the keys of some volumes wait for the expiry of the others' to be stored.
const stragglerTimeout = 2 * timeouts.Ping

// persistExpiries returns those of granted whose expiry a rebuild would find. No other key of a class with a ttl is assigned.
func (p *Pool) persistExpiries(ctx context.Context, granted []metadata.KeyRange) (persisted []metadata.KeyRange) {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	results := make(chan *metadata.KeyRange, len(granted))
	for _, keys := range granted {
		go func() {
			if p.config.PersistExpiry(ctx, keys) {
				results <- &keys
			} else {
				results <- nil
			}
		}()
	}
	for range granted {
		if keys := <-results; keys != nil {
			if persisted = append(persisted, *keys); len(persisted) == 1 {
				time.AfterFunc(stragglerTimeout, cancel)
			}
		}
	}
	return persisted
}

// markStaleKeys has keys replaced once less than a third of their lifetime remains, which outlasts a stall of the total order.
func (p *Pool) markStaleKeys(h *holding, volume *metadata.Volume) {
	if p.class.TTLSeconds != 0 {
		renewalTime := p.clock.latest.Add(time.Since(p.clock.readAt) + p.class.KeyLifetime()/3)
		h.expiryMarks = volume.ExpiryMarks
		h.firstFreshKey = volume.ExpiryMarks.FindFirstKey(p.class.ComputeMinExpiry(renewalTime))
		if last := len(h.ranges) - 1; last >= 0 && h.ranges[last].end > h.firstFreshKey {
			h.discardBelow(h.firstFreshKey)
		}
	}
}
