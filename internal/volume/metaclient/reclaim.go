package metaclient

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// reclaimState is what heartbeats exchange about the reclaim deadline.
type reclaimState struct {
	deadlineMilliseconds atomic.Int64
	reports              sync.Map // From a disk id to its *protocol.ReclaimReport, also after the disk has failed.
}

// GetReclaimDeadline returns the setting of the metadata node that answered last. It is 0 before that, and before cluster version 4.
func (s *Session) GetReclaimDeadline() time.Duration {
	return time.Duration(s.heartbeats.reclaim.deadlineMilliseconds.Load()) * time.Millisecond
}

// SetReclaimReport replaces the report that heartbeats carry for a disk. report must not change afterwards.
func (s *Session) SetReclaimReport(disk uint64, report *protocol.ReclaimReport) {
	s.heartbeats.reclaim.reports.Store(disk, report)
}

// PublishReclaimReports returns nil once the log has a heartbeat with the reports that were set before the call.
func (s *Session) PublishReclaimReports(ctx context.Context) error {
	const pollInterval, timeout = 10 * time.Millisecond, 30 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	startTime := time.Now()
	for s.RequestHeartbeat(); !s.HasSyncedWithin(time.Since(startTime)); {
		// The caller holds a disk open, and the context of its call outlasts the close of the disks.
		if err := s.ctx.Err(); err != nil {
			return fmt.Errorf("the session has ended without a heartbeat: %w", err)
		}
		if !async.Sleep(ctx, pollInterval) {
			return fmt.Errorf("no heartbeat has succeeded: %w", ctx.Err())
		}
	}
	return nil
}

func (r *reclaimState) addReports(disks []*protocol.DiskStatus) {
	for _, disk := range disks {
		if report, found := r.reports.Load(disk.Disk); found {
			disk.Reclaim = report.(*protocol.ReclaimReport)
		}
	}
}
