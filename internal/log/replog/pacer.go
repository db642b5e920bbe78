package replog

import (
	"errors"
	"sync/atomic"
	"time"
)

const (
	// A paced job sleeps this many times as long as it works. A merge blocks nothing, so it may be slower.
	storeSleepRatio = 3
	mergeSleepRatio = 7
	// maxPacingSleep bounds the time until a job notices that it is urgent or canceled.
	maxPacingSleep = 50 * time.Millisecond
)

var errJobCanceled = errors.New("snapshot job was canceled")

// pacer limits a snapshot job to a share of one core and of the disk, which the write-ahead log also
// uses. A share needs no setting for the speed of either, and backs off when they are busy.
type pacer struct {
	// The node's goroutine sets these while the job runs. An urgent job does not sleep.
	isUrgent, isCanceled atomic.Bool
}

// newPace returns the snapshot.Store.Pace of one job.
func (p *pacer) newPace(config *NodeConfig, sleepRatio int64) func() error {
	var stepStart time.Time
	return func() error {
		if p.isCanceled.Load() {
			return errJobCanceled
		}
		if config.PaceSnapshots {
			if !stepStart.IsZero() && !p.isUrgent.Load() {
				time.Sleep(min(time.Duration(sleepRatio)*time.Since(stepStart), maxPacingSleep))
			}
			stepStart = time.Now()
		}
		return nil
	}
}
