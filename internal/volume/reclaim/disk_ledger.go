package reclaim

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

// diskLedger keeps the ledger of an open disk, its file and its report equal. Inspections and the writes of shards share it.
type diskLedger struct {
	disk    *replica.Disk
	session *metaclient.Session

	// mutex is held during the write of the file.
	mutex  sync.Mutex
	ledger *ledger
	report *protocol.ReclaimReport
}

// openLedger replaces any report of an earlier opening, since d may be an older copy of that disk.
func (s *Service) openLedger(d *replica.Disk) *diskLedger {
	loaded, err := readLedger(d.Guard(), d.Directory())
	if err != nil {
		s.config.Logger.Warn("the age of the disk's garbage is unknown", "disk", d.Directory(), "error", err)
	}
	l := &diskLedger{disk: d, session: s.session, ledger: loaded}
	l.setReport(loaded.newReport(nil, 0, 0))
	s.ledgers.Store(d, l)
	return l
}

// closeLedger leaves a report that has the disk's age, and claims no erasure.
func (s *Service) closeLedger(l *diskLedger) {
	s.ledgers.Delete(l.disk)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.setReport(&protocol.ReclaimReport{TrackedSinceUnixMilli: l.report.GetStartTime()})
	l.report = nil
}

func (l *diskLedger) setReport(report *protocol.ReclaimReport) {
	l.report = report
	l.session.SetReclaimReport(l.disk.ID(), report)
}

// beginInspection takes the time at which the disk had no content, or 0.
func (l *diskLedger) beginInspection(emptyTime int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.ledger.beginInspection(); l.ledger.FirstInspection == 0 {
		l.ledger.LastListing = emptyTime
	}
}

func (l *diskLedger) isInspected() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.ledger.FirstInspection != 0
}

func (l *diskLedger) isDue(found finding, now int64, deadline time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.ledger.isDue(found, now, deadline)
}

// finishInspection sets the report even if the write of the file fails, since the previous file claims less.
func (l *diskLedger) finishInspection(startTime int64, findings []finding, deadline time.Duration, closedStoreCount int) (hasRequests bool, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.ledger.recordInspection(startTime, findings)
	err = writeLedger(l.disk.Guard(), l.disk.Directory(), l.ledger)
	report := l.ledger.newReport(findings, startTime, deadline)
	report.ClosedReplicaCount = uint32(closedStoreCount)
	l.setReport(report)
	return len(report.Requests) > 0, err
}

func (l *diskLedger) admitItem(name string, erasedBefore int64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.report == nil {
		return errors.New("the disk is closed")
	}
	l.ledger.admitItem(name, erasedBefore)
	report := l.ledger.newReport(nil, 0, 0)
	report.Obstacle, report.ClosedReplicaCount, report.Requests = l.report.Obstacle, l.report.ClosedReplicaCount, l.report.Requests
	l.setReport(report)
	return writeLedger(l.disk.Guard(), l.disk.Directory(), l.ledger)
}

// AdmitItem implements shards.Ledgers. The sources of the item still have its deleted files, or have yet to report their
// erasure, when the log gets the lower time of d. So at no index of the log do all disks report a later time.
func (s *Service) AdmitItem(ctx context.Context, d *replica.Disk, name string, erasedBefore int64) error {
	l, isOpen := s.ledgers.Load(d)
	if !isOpen {
		return fmt.Errorf("%s is not loaded", ledgerFileName)
	}
	if err := l.(*diskLedger).admitItem(name, erasedBefore); err != nil {
		return fmt.Errorf("write %s: %w", ledgerFileName, err)
	}
	return s.session.PublishReclaimReports(ctx)
}

// GetErasureTime implements shards.Ledgers.
func (s *Service) GetErasureTime(d *replica.Disk, name string) int64 {
	loaded, isOpen := s.ledgers.Load(d)
	if !isOpen {
		return 0
	}
	l := loaded.(*diskLedger)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.ledger.Items[name].ErasedBefore
}
