package simulation

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/clusterfiles"
)

// restoreAudit describes the audits since a restore of the index.
//
// A rebuild or a restart of a metadata majority saves uncommitted copies, including those whose claims the restore has lost.
// So a later audit may find one orphan for each file that was uploaded before firstTime, and saved after the previous audit.
type restoreAudit struct {
	firstTime time.Time
	// hasLaterOutage is set if a round between firstTime and this audit was more severe than tolerated.
	hasLaterOutage bool
	// liveFiles has the files of the index's collections before the previous audit.
	liveFiles map[fileid.ID]bool
}

func (s *simulation) listIndexFiles() (ids []fileid.ID) {
	s.waitUntilResolved(func() (err error) {
		ids = nil
		s.runUnlocked(func() {
			_, err = clusterfiles.Content{Cluster: s.goClient}.VisitFiles(context.Background(), func(id fileid.ID) { ids = append(ids, id) })
		})
		return err
	})
	return ids
}

// listLateFiles returns the files that an audit may find orphaned. It includes unreadable files, and those stamped by a stepped clock.
func (s *simulation) listLateFiles(previous *restoreAudit) (lateFiles []fileid.ID) {
	if !s.index.restoreAudit.hasLaterOutage {
		return nil
	}
	for _, id := range s.listIndexFiles() {
		if previous.liveFiles[id] {
			continue
		}
		isLate := true
		s.runUnlocked(func() {
			for _, collection := range []string{protocol.ObjectCollection, protocol.UploadCollection} {
				if info, err := s.goClient.WithCollection(collection).Stat(context.Background(), id.String()); err == nil {
					isLate = info.ModifiedAt.Before(previous.firstTime) || info.ModifiedAt.After(time.Now())
					return
				}
			}
		})
		if isLate {
			lateFiles = append(lateFiles, id)
		}
	}
	return lateFiles
}

// beginRestoreAudit records the live files, and returns the record of the previous audit. That is nil without a restore before it.
func (s *simulation) beginRestoreAudit() (previous *restoreAudit) {
	previous = s.index.restoreAudit
	if previous == nil && !s.index.hasUnauditedRestore {
		return nil
	}
	next := &restoreAudit{firstTime: time.Now(), liveFiles: map[fileid.ID]bool{}}
	if !s.index.hasUnauditedRestore {
		next.firstTime, next.hasLaterOutage = previous.firstTime, previous.hasLaterOutage || s.round.severity > tolerated
	}
	for _, id := range s.listIndexFiles() {
		next.liveFiles[id] = true
	}
	s.index.restoreAudit = next
	return previous
}
