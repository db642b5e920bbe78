package importer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/time/rate"

	"github.com/mosaic-lens/smalti/internal/seaweed/format"
)

// outcome is the result of a pass. All but finished need another pass.
type outcome int

const (
	finished outcome = iota
	busy
	lacksChunks
	changed
)

// job is the import of the local replicas of one volume.
type job struct {
	volumeID uint32
	// sources starts with the replica to read if all agree.
	sources []source
	// size is the space of the largest .dat file, and indexSize that of all .idx files.
	size, indexSize int64
	doneBytes       atomic.Int64

	outcome     outcome
	repeatCount int
	ownerSuffix string
	result      VolumeResult
}

type source struct {
	format.Location
	disk *disk
}

// disk is a file system with replicas.
type disk struct {
	// reader is held by the one volume that is being read, so that a hard disk does not seek.
	reader  sync.Mutex
	limiter *rate.Limiter
	// plannedBytes is the size of the volumes that are to be read from here.
	plannedBytes int64
}

// rateStep is the most that a disk's limiter grants at once.
const rateStep = 1 << 20

func newDisk(bytesPerSecond int64) *disk {
	return &disk{limiter: rate.NewLimiter(cmp.Or(rate.Limit(bytesPerSecond), rate.Inf), rateStep)}
}

// waitForRate returns when size more bytes may be read.
func (d *disk) waitForRate(ctx context.Context, size int64) (err error) {
	for ; size > 0 && err == nil; size -= rateStep {
		err = d.limiter.WaitN(ctx, int(min(size, rateStep)))
	}
	return err
}

func (j *job) getDisk() *disk { return j.sources[0].disk }

// planJobs groups replicas by volume, in id order, and spreads the reads over the disks. It ignores a file
// that it cannot examine, which the pass then refuses.
func planJobs(locations []format.Location, diskRate int64) []*job {
	jobsByID, disks := map[uint32]*job{}, map[uint64]*disk{}
	for _, location := range locations {
		var data, index syscall.Stat_t
		dataPath, fileCount := location.GetDataPath()
		_, _ = syscall.Stat(dataPath, &data), syscall.Stat(location.IndexPath, &index)
		device := uint64(data.Dev) //nolint:unconvert // Its type depends on the system.
		disks[device] = cmp.Or(disks[device], newDisk(diskRate))
		j := cmp.Or(jobsByID[location.VolumeID], &job{volumeID: location.VolumeID, result: VolumeResult{Volume: location.VolumeID, Collection: location.Collection}})
		j.sources = append(j.sources, source{location, disks[device]})
		j.size, j.indexSize = max(j.size, fileCount*min(data.Size, data.Blocks*512)), j.indexSize+index.Size
		jobsByID[j.volumeID] = j
	}
	jobs := slices.SortedFunc(maps.Values(jobsByID), func(a, b *job) int { return cmp.Compare(a.volumeID, b.volumeID) })
	for _, j := range jobs {
		slices.SortStableFunc(j.sources, func(a, b source) int { return cmp.Compare(a.disk.plannedBytes, b.disk.plannedBytes) })
		j.getDisk().plannedBytes += j.size
	}
	return jobs
}
