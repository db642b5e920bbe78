package workload

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/test/history"
)

const (
	minAuditConcurrency = 16
	// A saved file that a healthy cluster cannot serve for auditTimeout counts
	// as lost, whatever error the cluster gives.
	auditTimeout       = 30 * time.Second
	auditRetryInterval = 100 * time.Millisecond
	// deleteRemedy is in each 503 that only a delete of its id ends.
	deleteRemedy = "smalti rm"
)

// Audit reads every file that the scenarios ever sent, deleted or not, and the live
// files and a sample of the deleted ones of the bulk load, from each replica.
// Every node must be up. The answers go to the history; Audit
// itself fails only if some replica gives no definite answer.
func (w *Workload) Audit() error { return w.auditFiles(func(*file) bool { return true }) }

// AllowUndecidedFiles lets later audits delete an unsaved id whose 503 only a delete ends.
// Without an outage, such a 503 fails the audit.
func (w *Workload) AllowUndecidedFiles() { w.allowsUndecidedFiles.Store(true) }

// AuditIDs is Audit for the files with the volumes and keys of ids.
func (w *Workload) AuditIDs(ids []string) error {
	isListed := map[[2]uint64]bool{}
	for _, id := range ids {
		f, err := parseFile(id)
		if err != nil {
			return err
		}
		isListed[[2]uint64{uint64(f.volume), f.key}] = true
	}
	return w.auditFiles(func(f *file) bool { return isListed[[2]uint64{uint64(f.volume), f.key}] })
}

func (w *Workload) auditFiles(isSelected func(*file) bool) error {
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(w.getAuditConcurrency())
	for _, table := range w.listTables() {
		refreshed := map[uint32]bool{}
		for _, f := range table.listFiles() {
			if ctx.Err() != nil {
				break
			}
			if !isSelected(f) {
				continue
			}
			s := w.newScenario()
			s.files = table
			if !refreshed[f.volume] {
				refreshed[f.volume] = true
				s.refreshAuditedReplicas(f)
			}
			group.Go(func() error { return s.auditFile(f) })
		}
	}
	return group.Wait()
}

// refreshAuditedReplicas keeps the last known replicas of a dropped volume, except
// for servers that ran only during a fault.
func (s *scenario) refreshAuditedReplicas(f *file) {
	if s.refreshReplicas(f, history.LookupVolume) == nil {
		s.files.setReplicas(f.volume, slices.DeleteFunc(slices.Clone(s.files.getReplicas(f.volume)), func(address string) bool {
			return !slices.Contains(s.config.VolumeAddresses, address)
		}))
	}
}

// getAuditConcurrency grows with the rate, as the number of files does.
func (w *Workload) getAuditConcurrency() int {
	return minAuditConcurrency + w.config.Rate/25 + w.config.BulkRate/400
}

func (s *scenario) auditFile(f *file) error {
	deadline := time.Now().Add(auditTimeout)
	for _, address := range s.findReplicas(f) {
		for start := s.Recorder.Now(); !s.http.read(address, f, byteRange{}).IsDefinite(); start = s.Recorder.Now() {
			if time.Now().After(deadline) {
				return fmt.Errorf("%s gave no definite answer for %s in %v", address, f.id, auditTimeout)
			}
			if s.allowsUndecidedFiles.Load() && f.awaitsDelete.Load() && (!f.isDeleting.Load() || f.isUnresolved()) {
				s.deleteUndecidedFile(address, f, start)
			}
			time.Sleep(auditRetryInterval)
		}
	}
	return nil
}

// pickDecidedFile is fileTable.pickFile for a request that must succeed. After a restart of a majority, a failed upload cannot be distinguished
// from a saved one unless two replicas show that they lack it. If a replica says so, the id is deleted first, as its 503 advises.
func (s *scenario) pickDecidedFile() *file {
	f := s.files.pickFile(s.random)
	if f != nil && f.isUnresolved() && s.allowsUndecidedFiles.Load() {
		direct, address, start := *s, s.pickAddress(s.findReplicas(f)), s.Recorder.Now()
		direct.http = s.directHTTP
		if direct.http.read(address, f, byteRange{}) == history.Refused && f.awaitsDelete.Load() {
			direct.deleteUndecidedFile(address, f, start)
		}
	}
	return f
}

// deleteUndecidedFile ends the 503 that a failed upload can get after a restart of a majority or a rebuild. It
// records the read that began at start as a 404, so the check reports a lost file if any answer has shown f as saved.
func (s *scenario) deleteUndecidedFile(address string, f *file, start time.Duration) {
	read := f.newOperation(history.Read)
	read.Node, read.Outcome, read.Start, read.End = s.Recorder.IdentifyNode(address), history.NotFound, start, s.Recorder.Now()
	s.Recorder.Record(read, "503 until the id is deleted")
	s.http.delete(address, f)
}

// DeleteFiles deletes random files until at most liveBytes remain.
func (w *Workload) DeleteFiles(liveBytes int64) error {
	deadline := time.Now().Add(10 * auditTimeout)
	var group errgroup.Group
	for range w.getAuditConcurrency() {
		group.Go(func() error {
			for w.GetLiveBytes() > liveBytes {
				if time.Now().After(deadline) {
					return fmt.Errorf("%d live bytes remain after the timeout, expected at most %d", w.GetLiveBytes(), liveBytes)
				}
				s := w.newScenario()
				for _, s.files = range w.listTables() {
					s.deleteLiveFile()
				}
			}
			return nil
		})
	}
	return group.Wait()
}
