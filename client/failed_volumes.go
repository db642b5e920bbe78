package client

import (
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// failedVolumeLifetime is how long assigns avoid a volume.
const failedVolumeLifetime = 10 * time.Second

// failedVolumeList has the volumes that recently failed an upload. The metadata nodes may still reach their servers.
type failedVolumeList struct {
	mutex   sync.Mutex
	entries []failedVolume // Oldest first.
}

type failedVolume struct {
	volume      uint32
	failureTime time.Time
}

func (l *failedVolumeList) addVolume(volume uint32) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entries = slices.DeleteFunc(l.entries, func(entry failedVolume) bool { return entry.volume == volume })
	l.entries = append(l.entries, failedVolume{volume, time.Now()})
	l.entries = l.entries[max(len(l.entries)-protocol.MaxAvoidedVolumeCount, 0):]
}

func (l *failedVolumeList) listVolumes() (volumes []uint32) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, entry := range l.entries {
		if time.Since(entry.failureTime) < failedVolumeLifetime {
			volumes = append(volumes, entry.volume)
		}
	}
	return volumes
}
