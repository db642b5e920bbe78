package simulation

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

type requestKind string

const (
	assignRequest requestKind = "assign"
	uploadRequest requestKind = "upload"
	readRequest   requestKind = "read"
	lookupRequest requestKind = "lookup"
	deleteRequest requestKind = "delete"
)

// answer is a request and its result. The Go client's results are mapped to HTTP statuses.
type answer struct {
	kind requestKind
	// route is the address of a node, or goClientRoute.
	route string
	// header has the request's headers, if any.
	header http.Header
	// file is nil if the request failed before it had an id.
	file *file
	// before is the state of file when the request was sent.
	before    fileState
	startTime time.Duration
	// status is 0 after a transport error.
	status    int
	errorText string
	// content was sent or read. It is nil if a read returned bytes that nobody sent to this id.
	content *content
}

func newAnswer(kind requestKind, route string, f *file) *answer {
	a := &answer{kind: kind, route: route, file: f, startTime: harness.GetElapsed()}
	if f != nil {
		a.before = f.fileState
	}
	return a
}

func (a *answer) String() string {
	id := "a new id"
	if a.file != nil {
		id = a.file.id
	}
	return fmt.Sprintf("%s of %s at %s, sent at %.4f: %d, %v %s", a.kind, id, a.route, a.startTime.Seconds(), a.status, a.content, strings.ReplaceAll(a.errorText, "\n", "; "))
}

func (a *answer) isSuccess() bool { return a.status/100 == 2 }

// reportsPresence and reportsAbsence say what the answer claims about the file.
func (a *answer) reportsPresence() bool {
	return a.isSuccess() && a.kind != deleteRequest && a.kind != assignRequest
}

func (a *answer) reportsAbsence() bool {
	return a.file != nil && (a.status == http.StatusNotFound || a.status == http.StatusGone)
}

// recordAnswer checks a against every invariant, and then updates the state of its file.
func (s *simulation) recordAnswer(a *answer) *answer {
	line := fmt.Sprintf("%.4f %v\n", harness.GetElapsed().Seconds(), a)
	_, _ = io.WriteString(s.trace, line)
	if *showsAnswers {
		_, _ = os.Stdout.WriteString(line)
	}
	s.monitor.addCount(fmt.Sprintf("answer: %s %d", a.kind, a.status))
	s.monitor.countRarePaths(func(path rarePath) bool {
		return path.answerText != "" && strings.Contains(a.errorText, path.answerText)
	})
	f := cmp.Or(a.file, new(file))
	for _, promise := range invariants {
		if promise.checkAnswer != nil {
			if err := promise.checkAnswer(s, a); err != nil {
				s.failf("%s: %v: %v\nearlier answers:\n%s", promise.name, err, a, strings.Join(f.history, ""))
			}
		}
	}
	if f.history = append(f.history, line); len(f.history) > maxHistoryLength {
		f.history = slices.Delete(f.history, maxHistoryLength/2, maxHistoryLength/2+1)
	}
	switch {
	case a.reportsPresence() && a.content != nil && f.savedContent == nil:
		f.savedContent, f.savedRound, f.savedTime = a.content, s.round, time.Now()
	case a.reportsAbsence() && a.before.savedContent != nil:
		f.vanishedRound = s.round
	}
	switch a.status {
	case http.StatusConflict:
		f.conflictRound = s.round
	case http.StatusCreated:
		s.monitor.emitEvent(uploadAcknowledged, s.findMachine(a.route))
	case http.StatusAccepted:
		f.isDeleted, f.deleteTime = true, time.Now()
		s.monitor.emitEvent(deleteAcknowledged, s.findMachine(a.route))
	}
	return a
}

// findMachine returns nil if no machine has address.
func (s *simulation) findMachine(address string) *machine {
	for _, m := range s.machines {
		if m.address == address {
			return m
		}
	}
	return nil
}
