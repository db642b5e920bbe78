package controller

import (
	"iter"
	"sync/atomic"

	"github.com/mosaic-lens/smalti/internal/metadata"
)

// lagSampleRoundCount rounds, 1.5 s, exceed the time in which a third replica stores and reports its copy.
const lagSampleRoundCount = 6

// lagTracker separates the files that a replica has missed from the uploads in flight. Under load
// a replica always lacks the newest files, so only those that it lacked in an earlier sample count.
type lagTracker struct {
	state *metadata.State
	// older was taken one or two sampling periods ago. Only takeSample uses newer.
	older atomic.Pointer[lagSample]
	newer *lagSample
}

type lagSample struct {
	// nextVolume is the first volume that was created after the sample.
	nextVolume uint32
	unheld     map[replicaName]*metadata.UnheldFiles
}

type replicaName struct{ volume, replica uint32 }

// takeSample records the unheld files of the volumes that can still get uploads.
func (t *lagTracker) takeSample(volumeIDs iter.Seq[uint32]) {
	sample := &lagSample{nextVolume: t.state.NextVolumeID(), unheld: map[replicaName]*metadata.UnheldFiles{}}
	addVolume := func(volume *metadata.Volume) {
		for _, replica := range volume.Replicas {
			sample.unheld[replicaName{volume.ID, replica.ID}] = t.state.ListUnheldFiles(volume.ID, replica.ID)
		}
	}
	for _, volume := range t.state.WritableVolumes() {
		addVolume(volume)
	}
	for id := range volumeIDs {
		if volume := t.state.Volume(id); volume != nil && volume.State == metadata.Draining {
			addVolume(volume)
		}
	}
	t.older.Store(t.newer)
	t.newer = sample
}

// countMissedFiles counts every unheld file of a replica that has no sample.
func (t *lagTracker) countMissedFiles(volume, replica uint32) int {
	if sample := t.older.Load(); sample != nil {
		switch files, isSampled := sample.unheld[replicaName{volume, replica}]; {
		case files != nil:
			return t.state.CountStillUnheld(files)
		case isSampled || volume >= sample.nextVolume:
			return 0
		}
	}
	return t.state.CountUnheldFiles(volume, replica)
}
