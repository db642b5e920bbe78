package controller

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

const (
	// maxInFlightAge is how long after its commit an upload may lack its third copy in a healthy status.
	maxInFlightAge  = 3 * time.Second
	lagSamplePeriod = 500 * time.Millisecond
)

// lagTracker separates the files that a replica has missed from the uploads in flight. Under load
// a replica always lacks the newest files, so only those that it lacked in an earlier sample count.
type lagTracker struct {
	state *metadata.State

	mutex   sync.Mutex
	samples []*lagSample // Oldest first.

	// Only takeSample uses these. unsealed has the volumes below nextVolume that can still get uploads.
	nextVolume uint32
	unsealed   []*metadata.Volume
}

// lagSample is immutable. The zero value counts no upload as in flight.
type lagSample struct {
	// The sample covers every commit that was acknowledged before startTime.
	startTime time.Time
	// nextVolume is the first volume that was created after the sample.
	nextVolume uint32
	unheld     map[replicaName]metadata.UnheldFiles
}

type replicaName struct{ volume, replica uint32 }

// run takes samples until ctx ends. Before each, catchUp must make the state linearizable:
// the files that a lagging node has yet to apply would otherwise pass for uploads in flight.
func (t *lagTracker) run(ctx context.Context, catchUp func(context.Context) error) {
	for ctx.Err() == nil {
		startTime, period := time.Now(), roundPeriod
		if catchUp(ctx) == nil {
			t.takeSample(startTime)
			period = lagSamplePeriod
		}
		async.Sleep(ctx, period-time.Since(startTime))
	}
}

func (t *lagTracker) takeSample(startTime time.Time) {
	sample := &lagSample{startTime: startTime, nextVolume: t.state.NextVolumeID(), unheld: map[replicaName]metadata.UnheldFiles{}}
	candidates := append(t.unsealed, t.state.ListVolumes(max(t.nextVolume, 1)-1, math.MaxInt)...)
	t.nextVolume, t.unsealed = sample.nextVolume, nil
	for _, candidate := range candidates {
		if volume := t.state.Volume(candidate.ID); volume != nil && volume.State != metadata.Sealed && volume.ID < sample.nextVolume {
			t.unsealed = append(t.unsealed, volume)
			for _, replica := range volume.Replicas {
				sample.unheld[replicaName{volume.ID, replica.ID}] = t.state.ListUnheldFiles(volume.ID, replica.ID)
			}
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.samples = append(slices.DeleteFunc(t.samples, (*lagSample).isExpired), sample)
}

// getSample returns the oldest sample that has not expired.
func (t *lagTracker) getSample() *lagSample {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, sample := range t.samples {
		if !sample.isExpired() {
			return sample
		}
	}
	return new(lagSample)
}

// getCatchUpTime returns the start of the newest sample, or the zero time.
func (t *lagTracker) getCatchUpTime() time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.samples) == 0 {
		return time.Time{}
	}
	return t.samples[len(t.samples)-1].startTime
}

func (s *lagSample) isExpired() bool { return time.Since(s.startTime) > maxInFlightAge }

// precedesVolume reports whether volume was created after the sample, so that all its uploads are in flight.
func (s *lagSample) precedesVolume(volume uint32) bool {
	return s.unheld != nil && volume >= s.nextVolume
}

// listMissedFiles returns the unheld files of a replica, except those that were committed after the sample.
func (s *lagSample) listMissedFiles(state *metadata.State, volume, replica uint32) metadata.UnheldFiles {
	switch earlier, isSampled := s.unheld[replicaName{volume, replica}]; {
	case len(earlier) > 0:
		return earlier.Intersect(state.ListUnheldFiles(volume, replica))
	case isSampled || s.precedesVolume(volume):
		return nil
	}
	return state.ListUnheldFiles(volume, replica)
}
