package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/clusterfiles"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

// No file of an object is lost, none is leaked, the garbage queue drains, and the archive catches up.
var _ = register(&invariants, invariant{name: "Ownership", checkConverged: deleteUnreadableFiles, checkAfterConvergence: func(s *simulation) error {
	if s.index == nil {
		return nil
	}
	previous := s.beginRestoreAudit()
	report := s.auditIndex()
	if s.round.mayHaveLostRequests() {
		s.index.lostFileCount, s.index.hasLostArchiveFiles = report.LostFileCount, true
	}
	if report.LostFileCount > s.index.lostFileCount {
		return fmt.Errorf("the audit reports %v, expected at most %d lost files", report, s.index.lostFileCount)
	}
	if err := s.checkOrphans(report, previous); err != nil {
		return err
	}
	if s.index.hasUnauditedRestore {
		s.index.hasUnauditedRestore = false
		for _, name := range report.DamagedObjects {
			s.sendS3(http.MethodDelete, strings.TrimPrefix(name, bucketName+"/"), nil, nil)
		}
	}
	s.waitUntilArchived()
	return nil
}})

// auditIndex waits until the garbage queue is empty.
func (s *simulation) auditIndex() (report *indexrpc.AuditResponse) {
	s.waitUntilResolved(func() (err error) {
		if report, err = callIndex(s, indexrpc.Audit, new(indexrpc.AuditRequest)); report.GetGarbageFileCount() > 0 {
			return fmt.Errorf("the index has %d garbage files", report.GarbageFileCount)
		}
		return err
	})
	return report
}

var _ = register(&rarePaths,
	rarePath{name: "an index node fetches a peer's journal", counter: "smalti_index_fetched_commands_total"},
	rarePath{name: "an index node copies a checkpoint", logMessage: "copied a checkpoint of the index"},
)

// deleteUnreadableFiles is the operator's step for files without a holder. It is no remedy, since a campaign rarely reaches it.
func deleteUnreadableFiles(s *simulation) error {
	if s.index == nil {
		return nil
	}
	now := harness.GetElapsed()
	if s.round.severity != disaster || !strings.Contains(fmt.Sprint(checkHealth(s)), "--without-holder") {
		s.index.unreadableTime = 0
	} else if s.index.unreadableTime = cmp.Or(s.index.unreadableTime, now); now > s.index.unreadableTime+90*time.Second {
		return s.runAdmin(time.Minute, "index delete-unreadable --yes %s", strings.Join(s.listUnreadableIDs(), " "))
	}
	return nil
}

// listUnreadableIDs returns the lost and the unproven files that "smalti admin index delete-unreadable" lists.
func (s *simulation) listUnreadableIDs() (ids []string) {
	var files []clusterfiles.UnreadableFile
	s.runUnlocked(func() { files, _ = clusterfiles.ListUnreadableFiles(context.Background(), s.goClient) }) // The command reports the error.
	for _, file := range files {
		if file.Evidence != clusterfiles.Unavailable {
			ids = append(ids, file.ID.String())
		}
	}
	return ids
}

func callIndex[Request, Response any](s *simulation, procedure rpc.Procedure[Request, Response], request *Request) (response *Response, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	called := s.goClient.MetadataNodes().Pool().Client(drawElement(s, indexAddresses))
	s.runUnlocked(func() { response, err = procedure.Call(ctx, called, request) })
	return response, err
}

// findRestorePoint is "smalti admin index restore-points --newest". With an unavailable file, it returns both the best point and an error.
func (s *simulation) findRestorePoint() (point archive.Point, err error) {
	var files []archive.File
	s.runUnlocked(func() {
		if err = (clusterfiles.Content{Cluster: s.goClient}).CheckArchiveConfirmed(context.Background()); err == nil {
			files, err = clusterfiles.NewArchiveStorage(s.goClient).ListFiles(context.Background())
		}
	})
	for _, history := range archive.NewCatalog(files) {
		if last := history.Summarize(); last.Sequence > 0 {
			point = last.Point
		}
	}
	return point, cmp.Or(err, archive.CheckAvailable(files))
}

// waitUntilArchived writes an object, since the archive omits the last reports of the clocks.
// It returns once the archive has every command from before the call. hasLaterCommand is false if it has no more.
func (s *simulation) waitUntilArchived() (hasLaterCommand bool) {
	var current *schema.QueryResult
	s.waitUntilResolved(func() (err error) {
		if current, err = callIndex(s, indexrpc.Query, &schema.Query{Kind: &schema.Query_GetState{GetState: new(schema.GetState)}}); err != nil {
			return err
		}
		if reply := s.sendS3(http.MethodPut, "marker", nil, nil); !reply.isSuccess() {
			return errors.New(reply.String())
		}
		return nil
	})
	s.waitUntilResolved(func() error {
		point, err := s.findRestorePoint()
		if point.HistoryID != current.State.HistoryId || point.Sequence < current.Sequence {
			return errors.Join(fmt.Errorf("the archive ends at %s, expected %d-%d", point, current.State.HistoryId, current.Sequence), err)
		}
		hasLaterCommand = point.Sequence > current.Sequence
		if s.index.hasLostArchiveFiles = s.index.hasLostArchiveFiles && err != nil; s.index.hasLostArchiveFiles {
			return nil
		}
		return err
	})
	return hasLaterCommand
}
