package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/protocol"
)

const (
	reportInterval = time.Second
	// maxReportLength is the number of keys in one ReportHeld call.
	maxReportLength = 8 << 10
)

type commitItem struct {
	file    uint64
	holders [2]uint32
	size    int64
}

// StartCommit commits a file whose content the holders have fsynced. It calls
// done within a second, with SAVED, DELETED or SEALED. done must not block.
func (r *Replica) StartCommit(key uint32, holders [2]uint32, size int64, done func(protocol.FileState, error)) {
	r.manager.commits.start(commitItem{file: r.packFile(key), holders: holders, size: size}, done)
}

func (m *Manager) sendCommits(ctx context.Context, items []commitItem) ([]protocol.FileState, error) {
	request := &protocol.CommitRequest{
		Files: make([]uint64, len(items)), Sizes: make([]uint64, len(items)),
		FirstHolders: make([]uint32, len(items)), SecondHolders: make([]uint32, len(items)),
	}
	for index, item := range items {
		request.Files[index], request.Sizes[index] = item.file, uint64(item.size)
		request.FirstHolders[index], request.SecondHolders[index] = item.holders[0], item.holders[1]
	}
	startTime := time.Now()
	response, err := m.metadata.commit.call(ctx, request)
	m.metrics.commitSeconds.Observe(time.Since(startTime).Seconds())
	return response.GetStates(), err
}

// Delete commits a tombstone. It returns the size of the file, or 0 if no copy is left.
func (r *Replica) Delete(ctx context.Context, key uint32) (size int64, err error) {
	size = r.findSize(ctx, key)
	if !r.IsDeleted(key) {
		if _, err := r.manager.deletes.call(ctx, r.packFile(key)); err != nil {
			return 0, err
		}
		r.markDeleted([]uint32{key})
	}
	return size, nil
}

func (m *Manager) sendDeletes(ctx context.Context, files []uint64) ([]struct{}, error) {
	_, err := m.metadata.delete.call(ctx, &protocol.DeleteRequest{Files: files})
	return make([]struct{}, len(files)), err
}

// LookupFile returns the linearizable state of a file, within a second.
func (r *Replica) LookupFile(ctx context.Context, key uint32) (*protocol.FileRecord, error) {
	record, err := r.manager.lookups.call(ctx, r.packFile(key))
	if err == nil {
		r.applyRecord(key, record)
	}
	return record, err
}

func (m *Manager) sendLookups(ctx context.Context, files []uint64) ([]*protocol.FileRecord, error) {
	m.metrics.lookups.Add(float64(len(files)))
	response, err := m.metadata.lookupFiles.call(ctx, &protocol.LookupFilesRequest{Files: files})
	return response.GetRecords(), err
}

// reportQueue collects the verified copies that no commit named.
type reportQueue struct {
	mutex sync.Mutex
	keys  map[*Replica][]uint32 // nil while no report is scheduled.
}

func (m *Manager) queueReport(replica *Replica, key uint32) {
	m.reports.mutex.Lock()
	defer m.reports.mutex.Unlock()
	if m.reports.keys == nil {
		m.reports.keys = map[*Replica][]uint32{}
		time.AfterFunc(reportInterval, func() { m.flushReports(m.ctx) })
	}
	m.reports.keys[replica] = append(m.reports.keys[replica], key)
}

// flushReports sends the queued reports once. After a failure, repair finds the same keys again.
func (m *Manager) flushReports(ctx context.Context) {
	m.reports.mutex.Lock()
	queued := m.reports.keys
	m.reports.keys = nil
	m.reports.mutex.Unlock()

	var reports []*protocol.HeldKeys
	var keyCount int
	var err error
	send := func() {
		if err == nil && keyCount > 0 {
			err = m.reportHeld(ctx, reports...)
		}
		reports, keyCount = nil, 0
	}
	for replica, keys := range queued {
		for page := range slices.Chunk(keys, maxReportLength) {
			if keyCount+len(page) > maxReportLength {
				send()
			}
			reports, keyCount = append(reports, replica.describeHeld(page)), keyCount+len(page)
		}
	}
	if send(); err != nil {
		for replica := range queued {
			replica.SetRepairHint()
		}
	}
}

func (m *Manager) reportHeld(ctx context.Context, reports ...*protocol.HeldKeys) error {
	ctx, cancel := context.WithTimeout(ctx, backgroundTimeout)
	defer cancel()
	_, err := m.metadata.reportHeld.call(ctx, &protocol.ReportHeldRequest{Replicas: reports})
	return err
}

// describeHeld repeats the keys' pinned digests: commands are applied in any
// order, and no node may show this replica as a holder without them.
func (r *Replica) describeHeld(keys []uint32) *protocol.HeldKeys {
	report := &protocol.HeldKeys{Volume: r.volumeID, Replica: r.id, Keys: keys}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for _, key := range keys {
		if digest, isPinned := r.pinned[key]; isPinned {
			report.PinnedDigests = append(report.PinnedDigests, &protocol.PinnedDigest{Key: key, Digest: digest[:]})
		}
	}
	return report
}
