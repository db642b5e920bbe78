package simulation

import (
	"fmt"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
)

// waiveIndexDeletes permits the orphans of a waiver: files of volumes whose tombstones only the lost servers may have had.
func (s *simulation) waiveIndexDeletes(volumes map[string]bool) {
	if s.index == nil || !s.round.mayHaveLostRequests() {
		return
	}
	for key := range s.round.deletedBeforeLoss {
		if volumes[fmt.Sprint(key.volume)] {
			s.index.permittedOrphans[key] = true
		}
	}
}

// checkOrphans deletes the orphans of report if the audit allows it, and fails if there are more than the faults explain.
// The audit names no orphan, but its deletes show which files they were.
func (s *simulation) checkOrphans(report *indexrpc.AuditResponse, previous *restoreAudit) error {
	index, candidates := s.index, s.listIndexFiles()
	var lateFiles []fileid.ID
	if previous != nil && report.OrphanCount > 0 {
		lateFiles = s.listLateFiles(previous)
	}
	if index.hasUnauditedRestore { // The restore may have lost the claims since the last audit.
		lateFiles = filterElements(candidates, func(id fileid.ID) bool { return !index.auditedFiles[id] })
		index.abandonedPartCount = len(index.openUploadIDs)
	}
	for _, id := range lateFiles {
		index.permittedOrphans[fileKey{id.Volume, id.Key()}] = true
	}
	index.auditedFiles = newFileSet(candidates)
	if report.OrphanCount > 0 && report.IsListingComplete {
		if err := s.runAdmin(time.Minute, "index audit --delete-orphans=%s", report.OrphanConfirmation); err != nil {
			return err
		}
		if later := s.auditIndex(); later.LostFileCount > report.LostFileCount {
			return fmt.Errorf("the audit reported %v before the deletion of the orphans, and %v after it", report, later)
		}
		remaining := newFileSet(s.listIndexFiles())
		candidates = filterElements(candidates, func(id fileid.ID) bool { return !remaining[id] })
	}
	permitted := filterElements(candidates, func(id fileid.ID) bool { return index.permittedOrphans[fileKey{id.Volume, id.Key()}] })
	if report.OrphanCount > uint64(len(permitted)+index.abandonedPartCount) {
		return fmt.Errorf("the audit reports %v, but of the files %v only %v and %d parts may be orphans",
			report, candidates, permitted, index.abandonedPartCount)
	}
	// The parts of a tus upload that a restore has hidden become orphans at its expiry.
	_, isExpiryLate, err := s.getExpiryTime()
	if isExpiryLate {
		index.auditedFiles = nil
	} else if report.IsListingComplete {
		clear(index.permittedOrphans)
		index.abandonedPartCount = 0
	}
	return err
}

func newFileSet(ids []fileid.ID) map[fileid.ID]bool {
	set := map[fileid.ID]bool{}
	for _, id := range ids {
		set[id] = true
	}
	return set
}
