package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/volume/copystate"
)

const (
	// reportInterval is how long a third copy is stored but cannot be served if the other two are lost.
	// It limits a server to 25 calls a second, a third of its commit calls at the reference rate.
	reportInterval = 40 * time.Millisecond
	// maxReportLength is the number of keys in one ReportHeld call.
	maxReportLength = 8 << 10
)

// reportQueue collects the verified copies that no commit named.
type reportQueue struct {
	mutex sync.Mutex
	// replicas have unreported keys. A report is scheduled while there are any.
	replicas []*Replica
}

func (m *Manager) queueReport(replica *Replica, key uint32) {
	m.reports.mutex.Lock()
	defer m.reports.mutex.Unlock()
	if len(m.reports.replicas) == 0 {
		m.workers.Go(func() {
			async.Sleep(m.ctx, reportInterval)
			m.flushReports(m.ctx)
		})
	}
	if len(replica.unreported) == 0 {
		m.reports.replicas = append(m.reports.replicas, replica)
	}
	replica.unreported = append(replica.unreported, key)
}

// flushReports sends the queued reports once. After a failure, repair finds the same keys again.
func (m *Manager) flushReports(ctx context.Context) {
	m.reports.mutex.Lock()
	queued, keys := m.reports.replicas, make([][]uint32, len(m.reports.replicas))
	for index, replica := range queued {
		keys[index], replica.unreported = replica.unreported, nil
	}
	m.reports.replicas = nil
	m.reports.mutex.Unlock()

	var reports []*protocol.HeldKeys
	var keyCount int
	var err error
	send := func() {
		if err == nil && keyCount > 0 {
			err = m.session.ReportHeld(ctx, reports...)
		}
		reports, keyCount = nil, 0
	}
	for index, replica := range queued {
		for page := range slices.Chunk(keys[index], maxReportLength) {
			if keyCount+len(page) > maxReportLength {
				send()
			}
			reports, keyCount = append(reports, replica.describeHeld(page)), keyCount+len(page)
		}
	}
	send()
	if err != nil {
		for _, replica := range queued {
			replica.SetRepairHint()
		}
	}
}

// describeHeld repeats the keys' pinned digests: commands are applied in any
// order, and no node may show this replica as a holder without them.
func (r *Replica) describeHeld(keys []uint32) *protocol.HeldKeys {
	report := &protocol.HeldKeys{Volume: r.volumeID, Replica: r.id, Token: r.token, Keys: keys}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for _, key := range keys {
		if digest, isPinned := r.states.Pins()[key]; isPinned {
			report.PinnedDigests = append(report.PinnedDigests, &protocol.PinnedDigest{Key: key, Digest: digest})
		}
	}
	return report
}

// FinishRepair reports held, the keys for which a repair has called MarkVerified.
func (r *Replica) FinishRepair(ctx context.Context, held []uint32) error {
	r.mutex.Lock()
	r.applyAndUpdateLineageLocked(copystate.RepairFinished{})
	r.mutex.Unlock()
	if len(held) == 0 {
		return nil
	}
	return r.manager.session.ReportHeld(ctx, r.describeHeld(held))
}
