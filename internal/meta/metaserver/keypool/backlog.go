package keypool

import (
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

const (
	// idsPerSample bounds the lookups of a refresh.
	idsPerSample = 16
	// sampleLifetime ends the wait for an id that is abandoned, or uploaded much later.
	sampleLifetime = 500 * time.Millisecond
)

// backlog estimates how many ids of one route this pool has assigned that are not committed
// yet. A busy coordinator or a slow disk has more of them, so assigns that prefer
// the smaller backlog load each server in proportion to its speed.
type backlog struct {
	samples []sample
	idCount uint32
}

// sample stands for idCount ids, which count as committed once key is.
type sample struct {
	key, idCount uint32
	// expiresAt is zero until the next refresh, which spares assigns the clock.
	expiresAt time.Time
}

func (b *backlog) add(firstKey, idCount uint32) {
	b.idCount += idCount
	if last := len(b.samples) - 1; last >= 0 && b.samples[last].expiresAt.IsZero() && b.samples[last].idCount < idsPerSample {
		b.samples[last].idCount += idCount
	} else {
		b.samples = append(b.samples, sample{key: firstKey, idCount: idCount})
	}
}

// update removes the samples that are committed or have expired.
func (b *backlog) update(now time.Time, state *metadata.State, volume uint32) {
	for index := len(b.samples) - 1; index >= 0 && b.samples[index].expiresAt.IsZero(); index-- {
		b.samples[index].expiresAt = now.Add(sampleLifetime)
	}
	b.samples = slices.DeleteFunc(b.samples, func(s sample) bool {
		if now.Before(s.expiresAt) && state.FileState(volume, s.key) == metadata.NotSaved {
			return false
		}
		b.idCount -= s.idCount
		return true
	})
}
