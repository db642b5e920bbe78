package storage

import (
	"fmt"
	"sync"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

const (
	// Uploads leave 1/headroomDivisor of a disk free, at most maxHeadroom, so
	// that a full disk can still record deletes, checkpoint and compact.
	headroomDivisor = 32
	maxHeadroom     = 256 << 20
	// maxUncheckedBytes is how much is written between two looks at the file
	// system's free space, which other processes also consume.
	maxUncheckedBytes = 4 << 20
)

// Space is the size of a disk and the part of it that uploads can still use.
type Space struct {
	CapacityBytes int64
	FreeBytes     int64
	// FileSystemFreeBytes is FreeBytes without the disk's own limit. The disks on one file system share it.
	FileSystemFreeBytes int64
	// ReserveBytes is the space beyond FreeBytes that ReserveReplacementSpace can use.
	ReserveBytes int64
}

// spaceClass says whether a write may use the headroom.
type spaceClass uint8

const (
	forUpload spaceClass = iota
	// forReserve may use half of it.
	forReserve
	forMaintenance
)

// spaceAccount enforces the capacity of a disk and of its file system.
type spaceAccount struct {
	fs            vfs.FS
	directory     string
	capacityBytes int64 // zero if only the file system limits the disk

	// mutex is not held during a system call, because adjust is called under the mutex of a replica.
	mutex     sync.Mutex
	usedBytes int64
	// uncheckedBytes may be reserved without measuring the free space again.
	uncheckedBytes int64
}

func computeHeadroom(totalBytes int64, class spaceClass) int64 {
	headroom := min(totalBytes/headroomDivisor, maxHeadroom)
	switch class {
	case forMaintenance:
		return 0
	case forReserve:
		return headroom / 2
	default:
		return headroom
	}
}

func (a *spaceAccount) measure(class spaceClass) (Space, error) {
	system, err := a.fs.GetSpace(a.directory)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	space := a.computeSpaceLocked(system, class)
	space.ReserveBytes = max(a.computeSpaceLocked(system, forReserve).FreeBytes-space.FreeBytes, 0)
	return space, err
}

func (a *spaceAccount) computeSpaceLocked(system vfs.Space, class spaceClass) Space {
	space := Space{
		CapacityBytes: a.usedBytes + system.AvailableBytes,
		FreeBytes:     system.AvailableBytes - computeHeadroom(system.TotalBytes, class),
	}
	space.FileSystemFreeBytes = max(space.FreeBytes, 0)
	if a.capacityBytes > 0 {
		space.CapacityBytes = a.capacityBytes
		space.FreeBytes = min(space.FreeBytes, a.capacityBytes-a.usedBytes-computeHeadroom(a.capacityBytes, class))
	}
	space.FreeBytes = max(space.FreeBytes, 0)
	return space
}

// reserve counts byteCount as used, or fails with ErrNoSpace.
func (a *spaceAccount) reserve(byteCount int64, class spaceClass) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if byteCount > a.uncheckedBytes {
		a.mutex.Unlock()
		system, err := a.fs.GetSpace(a.directory)
		a.mutex.Lock()
		if err != nil {
			return err
		}
		space := a.computeSpaceLocked(system, class)
		if byteCount > space.FreeBytes {
			return fmt.Errorf("%w: %d bytes needed, %d free", ErrNoSpace, byteCount, space.FreeBytes)
		}
		if class == forUpload {
			a.uncheckedBytes = min(space.FreeBytes, maxUncheckedBytes)
		}
	}
	a.uncheckedBytes = max(a.uncheckedBytes-byteCount, 0)
	a.usedBytes += byteCount
	return nil
}

// adjust adds delta to the used bytes, whatever the capacity.
func (a *spaceAccount) adjust(delta int64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.usedBytes += delta
	a.uncheckedBytes = 0
}
