package metadata

import (
	"math"
	"slices"
)

// recordRestart makes the volumes safe against a loss of the log's last commands that no volume
// server noticed. A lost grant could issue a key twice, so the volumes get no more grants. A lost
// commit leaves a saved file that looks abandoned, so they keep those.
func (t transition) recordRestart(command *RecordRestart) {
	for _, id := range command.Volumes {
		if previous, _, err := t.lookUpVolume(id); err == nil && !previous.KeepsUncommitted {
			volume := previous.cloneNextEpoch()
			volume.State = max(volume.State, Draining)
			t.keepUncommitted(volume)
			t.publishVolume(previous, volume)
		}
	}
	first, count := t.nextVolume.Load(), command.SkippedVolumeCount
	if count > 0 && first == command.ExpectedNextVolume && count < math.MaxUint32-first {
		// A reader that saw only the counter would take the skipped ids for dropped ones.
		t.unknownVolumes.Store(new(append(slices.Clip(t.listUnknownVolumes()), &VolumeRange{First: first, Last: first + count - 1, HasNoParts: true})))
		t.nextVolume.Store(first + count)
	}
}

// declareLoss ends the doubt about what restarts and recoveries could not see. Unknown ids still do not count as dropped.
func (t transition) declareLoss() {
	var lost []*VolumeRange
	for _, ids := range t.listUnknownVolumes() {
		lost = append(lost, &VolumeRange{First: ids.First, Last: ids.Last, IsLost: true, IsUnused: ids.IsUnused})
	}
	t.unknownVolumes.Store(&lost)
	t.absentParts.Store(nil)
	if restart := t.lastRestart.Load(); restart != nil {
		t.lastRestart.Store(&RestartRecord{Count: restart.Count})
	}
	for _, entry := range t.volumes.all() {
		if previous := entry.ordered.Load(); previous != nil && previous.MayLackFiles {
			volume := previous.cloneNextEpoch()
			volume.MayLackFiles = false
			t.publishVolume(previous, volume)
		}
	}
}
