package keypool

import (
	"math"
	"time"
)

const (
	// prefetchDuration of keys are held: many times the longest stall of the total order.
	prefetchDuration = 3 * time.Second
	// takeoverDuration of the whole cluster's keys are held too. A node gets the clients of
	// one that fails just when that failure stalls the total order, and with it all grants.
	takeoverDuration = 500 * time.Millisecond
	// maxTakeoverShare of the writable volumes' free space keeps idle nodes from holding all keys of small volumes.
	maxTakeoverShare = 0.05
	// idleHeldCount keys are held without traffic. For large files that share limits them too: they can be
	// more than a small volume takes, and pools that had each exhausted other volumes would not agree on the active ones.
	idleHeldCount = 1024
	minHeldCount  = 64
	maxHeldCount  = 1 << 24

	// One more volume becomes active for each of these amounts of cluster traffic.
	// With fewer active volumes, each fsync of a replica covers more uploads.
	filesPerSecondPerVolume = 16_000
	bytesPerSecondPerVolume = 64 << 20
	minActiveCount          = 2
	// From largeFileSize on, the transfer costs a hard disk as much as the fsync, and an upload waits
	// for those ahead of it. Such files are spread until each disk spends a tenth of its time on them.
	largeFileSize                = 256 << 10
	largeBytesPerSecondPerVolume = 16 << 20
	// Below lightLoadFilesPerSecond, few uploads would share an fsync anyway. They are
	// spread over more volumes, because they may be large and their reads may be many.
	lightLoadFilesPerSecond = 500
	lightLoadActiveCount    = 16

	// initialFileSize is assumed until a heartbeat has reported files.
	initialFileSize  = 16 << 10
	rateTimeConstant = time.Second
	// batchRetention is how long grants stay sized for the largest batch seen.
	batchRetention = 10 * time.Second
)

// demand estimates the traffic that a node will see in the next seconds.
type demand struct {
	updateTime time.Time
	// keysPerSecond are assigned by this node, and commitsPerSecond by all nodes.
	keysPerSecond, commitsPerSecond float64
	// missedCount is the number of keys that assigns are waiting for. The rate
	// alone would let an empty pool grow only by a small factor with each grant.
	missedCount int
	// fileSize is the mean size of the files in writable volumes.
	fileSize float64
	// freeBytes is the space that writable volumes have left.
	freeBytes  uint64
	batchCount int
	batchTime  time.Time
	// keysExpire is set in a class with a ttl, where each unused key costs a tombstone.
	keysExpire bool
}

func newDemand() demand {
	return demand{updateTime: time.Now(), fileSize: initialFileSize, batchCount: 1}
}

func (d *demand) recordTraffic(now time.Time, keyCount, largestBatch int, commitCount int) {
	decay := math.Exp(-now.Sub(d.updateTime).Seconds() / rateTimeConstant.Seconds())
	d.keysPerSecond = d.keysPerSecond*decay + float64(keyCount)/rateTimeConstant.Seconds()
	d.commitsPerSecond = d.commitsPerSecond*decay + float64(commitCount)/rateTimeConstant.Seconds()
	d.updateTime = now
	if largestBatch >= d.batchCount || now.Sub(d.batchTime) > batchRetention {
		d.batchCount, d.batchTime = max(1, largestBatch), now
	}
}

// recordFiles updates the mean file size. A small sample moves it only in part.
func (d *demand) recordFiles(sizeBytes, fileCount uint64) {
	if fileCount > 0 {
		weight := float64(fileCount) / float64(fileCount+16)
		d.fileSize += weight * (float64(sizeBytes)/float64(fileCount) - d.fileSize)
		d.fileSize = max(1, d.fileSize)
	}
}

// getTargetCount returns the number of keys to hold.
func (d *demand) getTargetCount() int {
	idleCount := float64(idleHeldCount)
	if d.keysExpire {
		idleCount = minHeldCount
	}
	takeoverCount := min(max(idleCount, d.commitsPerSecond*takeoverDuration.Seconds()), maxTakeoverShare*float64(d.freeBytes)/d.fileSize)
	expectedCount := max(d.keysPerSecond*prefetchDuration.Seconds(), takeoverCount)
	if !d.hasLargeFiles() {
		expectedCount = max(expectedCount, idleCount) // A burst of small files would exhaust fewer keys before the next grant.
	}
	return min(maxHeldCount, max(minHeldCount, d.missedCount, int(expectedCount)))
}

func (d *demand) hasLargeFiles() bool { return d.fileSize >= largeFileSize }

func (d *demand) getFilesPerSecond() float64 { return max(d.keysPerSecond, d.commitsPerSecond) }

// needsAllCoordinators reports whether uploads should use all replicas of a volume even on one host: large files
// share no messages, and a light load on few volumes would leave a small cluster's reads to a few servers.
func (d *demand) needsAllCoordinators(activeCount int) bool {
	return d.hasLargeFiles() || d.getFilesPerSecond() < lightLoadFilesPerSecond && activeCount <= lightLoadActiveCount/2
}

// getActiveCount returns the number of volumes to rotate over.
func (d *demand) getActiveCount() int {
	filesPerSecond := d.getFilesPerSecond()
	bytesPerVolume := float64(bytesPerSecondPerVolume)
	if d.hasLargeFiles() {
		bytesPerVolume = largeBytesPerSecondPerVolume
	}
	volumeCount := int(math.Ceil(max(filesPerSecond/filesPerSecondPerVolume, filesPerSecond*d.fileSize/bytesPerVolume)))
	if filesPerSecond < lightLoadFilesPerSecond {
		return max(lightLoadActiveCount, volumeCount)
	}
	return max(minActiveCount, volumeCount)
}
