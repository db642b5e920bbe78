package simulation

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

// auditRecord has the fields of a line of the audit log that the simulation compares.
type auditRecord struct{ Action, File, Caller, RevokedName string }

func newDeleteRecord(id, caller string) auditRecord {
	parsed, _ := fileid.ParseAny(id) // A node has accepted it.
	return auditRecord{Action: "DeleteFile", File: parsed.String(), Caller: caller}
}

// auditLog is the output of all nodes, so it has its own mutex.
type auditLog struct {
	mutex sync.Mutex
	// written has each record with and without its caller.
	written  map[auditRecord]bool
	expected []auditRecord
}

func (l *auditLog) Write(lines []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.written == nil {
		l.written = map[auditRecord]bool{}
	}
	for line := range bytes.Lines(lines) {
		var decoded struct {
			auditRecord
			Details json.RawMessage
		}
		if err := json.Unmarshal(line, &decoded); err != nil {
			return 0, err
		}
		record := decoded.auditRecord
		_ = json.Unmarshal(decoded.Details, &struct{ RevokedName *string }{&record.RevokedName}) // Most lines have no details.
		l.written[record] = true
		record.Caller = ""
		l.written[record] = true
	}
	return len(lines), nil
}

func (l *auditLog) listDeletedFiles() map[fileKey]bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	deleted := map[fileKey]bool{}
	for record := range l.written {
		if id, err := fileid.Parse(record.File); err == nil && record.Action == "DeleteFile" {
			deleted[fileKey{id.Volume, id.Key()}] = true
		}
	}
	return deleted
}

// expectRecord takes an empty Caller for any.
func (l *auditLog) expectRecord(record auditRecord) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.expected = append(l.expected, record)
}

// Each acknowledged delete of a saved file, and each revocation, has a record. A node continues if its output is late, so the check follows the faults.
var _ = register(&invariants, invariant{name: "Audited", checkAnswer: func(s *simulation, a *answer) error {
	// In a dropped volume, a delete gets 202 and executes nothing. Its file was then deleted earlier, or was never saved.
	if f := a.file; a.kind == deleteRequest && a.status == http.StatusAccepted && f != nil && f.savedContent != nil && f.vanishedRound == nil && !f.isDeletedAtSource {
		s.audit.expectRecord(newDeleteRecord(a.file.id, ""))
	}
	return nil
}, checkAfterConvergence: func(s *simulation) error {
	s.audit.mutex.Lock()
	defer s.audit.mutex.Unlock()
	for _, record := range s.audit.expected {
		if !s.audit.written[record] {
			return fmt.Errorf("no node has written %+v", record)
		}
	}
	s.audit.expected = nil
	return nil
}})
