package clusterclient

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

const maxNamedFailureCount = 20

// VolumeFailures collects errors that concern single volumes, so that a command finishes all others. It is safe for concurrent use.
type VolumeFailures struct {
	mutex    sync.Mutex
	byVolume map[uint32][]error
}

// Add records err, and returns the number of volumes that have failed.
func (f *VolumeFailures) Add(volume uint32, err error) int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.byVolume == nil {
		f.byVolume = map[uint32][]error{}
	}
	if len(f.byVolume[volume]) < maxNamedFailureCount {
		f.byVolume[volume] = append(f.byVolume[volume], fmt.Errorf("volume %d: %w", volume, err))
	}
	return len(f.byVolume)
}

// Join returns nil without a failure. Otherwise it returns the first errors, and all volumes with their outcome.
func (f *VolumeFailures) Join(outcome string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.byVolume) == 0 {
		return nil
	}
	var failures []error
	var ids []string
	for _, volume := range slices.Sorted(maps.Keys(f.byVolume)) {
		failures, ids = append(failures, f.byVolume[volume]...), append(ids, fmt.Sprint(volume))
	}
	return fmt.Errorf("%w\nthe volumes %s %s", errors.Join(failures[:min(len(failures), maxNamedFailureCount)]...), strings.Join(ids, ","), outcome)
}
