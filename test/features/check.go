package features

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/mosaic-lens/smalti/test/history"
)

// The violations that package history lacks.
const (
	LateExpiry         history.ViolationKind = "file served after its expiry"
	UnerasedFile       history.ViolationKind = "erased file on a disk"
	LeakedFile         history.ViolationKind = "leaked file"
	NonlinearObjects   history.ViolationKind = "S3 history not linearizable"
	AbortedCompletion  history.ViolationKind = "multipart upload completed and aborted"
	WrongOffset        history.ViolationKind = "wrong tus offset"
	LostResumable      history.ViolationKind = "lost tus upload"
	ReappearedUpload   history.ViolationKind = "terminated tus upload reappeared"
	ChangedFileID      history.ViolationKind = "tus upload without one file id"
	RefusedCredential  history.ViolationKind = "valid credential refused"
	UnavailableService history.ViolationKind = "no service in a tolerated fault"
)

const (
	maxExamplesPerKind = 3
	maxExcerptLength   = 80
)

// allowedStatuses lists the definite statuses of each kind. A request may also get 503, or no response.
var allowedStatuses = map[Kind][]int{
	Assign: {200}, Upload: {201, 410}, Read: {200, 206, 404}, Delete: {202, 404},
	PutObject: {200, 404, 412}, GetObject: {200, 404}, DeleteObject: {204, 412}, ListObjects: {200},
	UploadPart: {200, 404}, CompleteUpload: {200, 400, 404, 412}, AbortUpload: {204, 404},
	CreateResumable: {201}, PatchResumable: {204, 404, 409}, DescribeResumable: {200, 404}, TerminateResumable: {204, 404},
	Authenticate: {200, 202, 401, 403},
}

// Report is the verdict on a record.
type Report struct {
	// StatusCounts counts the events by label and status.
	StatusCounts    map[string]map[int]int
	ViolationCounts map[history.ViolationKind]int
	Examples        []history.Violation
}

// CheckRecord checks events against every promise.
func CheckRecord(events []Event) *Report {
	r := &Report{StatusCounts: map[string]map[int]int{}, ViolationCounts: map[history.ViolationKind]int{}}
	events = slices.SortedStableFunc(slices.Values(events), func(a, b Event) int { return cmp.Compare(a.Start, b.Start) })
	for _, e := range events {
		r.checkEvent(e)
	}
	r.checkFiles(events)
	for _, group := range groupEvents(events, PutObject, GetObject, DeleteObject, ListObjects, CompleteUpload, AbortUpload) {
		r.checkPrefix(group)
	}
	deletes := groupEvents(events, Delete)
	for _, group := range groupEvents(events, PatchResumable, DescribeResumable, TerminateResumable) {
		r.checkResumable(group, deletes)
	}
	for _, group := range groupEvents(events, Revoke, Authenticate) {
		r.checkCredential(group)
	}
	return r
}

// checkEvent checks what e alone can show.
func (r *Report) checkEvent(e Event) {
	if r.StatusCounts[e.getLabel()] == nil {
		r.StatusCounts[e.getLabel()] = map[int]int{}
	}
	r.StatusCounts[e.getLabel()][e.Status]++
	statuses, isRequest := allowedStatuses[e.Kind]
	switch {
	case isRequest && e.Status != 0 && e.Status != http.StatusServiceUnavailable && !slices.Contains(statuses, e.Status):
		r.addViolation(history.UnexpectedAnswer, e)
	case e.Kind == RequireService && e.isIndefinite():
		r.addViolation(UnavailableService, e)
	case e.Kind == CountLeaks && (e.Size > 0 || !e.isSuccess()):
		r.addViolation(LeakedFile, e)
	}
}

// groupEvents returns the events of the given kinds by subject.
func groupEvents(events []Event, kinds ...Kind) map[string][]Event {
	groups := map[string][]Event{}
	for _, e := range events {
		if slices.Contains(kinds, e.Kind) {
			groups[e.Subject] = append(groups[e.Subject], e)
		}
	}
	return groups
}

// findEvent returns the first event that matches.
func findEvent(events []Event, matches func(Event) bool) (event Event, isFound bool) {
	if index := slices.IndexFunc(events, matches); index >= 0 {
		return events[index], true
	}
	return Event{}, false
}

func (r *Report) addViolation(kind history.ViolationKind, witnesses ...Event) {
	if r.ViolationCounts[kind]++; r.ViolationCounts[kind] > maxExamplesPerKind {
		return
	}
	lines := []string{""}
	for _, e := range witnesses[:min(len(witnesses), maxExcerptLength)] {
		lines = append(lines, e.String())
	}
	r.Examples = append(r.Examples, history.Violation{Kind: kind, Excerpt: lines})
}

// checkCredential checks that a credential works until its revocation starts, and never after that has ended.
func (r *Report) checkCredential(events []Event) {
	for _, use := range events {
		if use.Kind != Authenticate {
			continue
		}
		revocation, isRevoked := findEvent(events, func(e Event) bool { return e.Kind == Revoke && e.isSuccess() && e.End < use.Start })
		_, mayBeRevoked := findEvent(events, func(e Event) bool { return e.Kind == Revoke && e.Start <= use.End })
		if use.isSuccess() && isRevoked {
			r.addViolation(history.UnauthorizedAccess, revocation, use)
		} else if use.isDenied() && !mayBeRevoked {
			r.addViolation(RefusedCredential, use)
		}
	}
}

// ListViolations returns the kinds of violation that were found.
func (r *Report) ListViolations() []history.ViolationKind {
	return slices.Sorted(maps.Keys(r.ViolationCounts))
}

// requiredStatuses has the responses without which a run has not tested a promise.
var requiredStatuses = map[string][]int{
	"upload, plain": {201}, "upload, private": {201}, "upload, expiring": {201}, "upload, tus": {201},
	"read, plain": {200, 206, 404}, "read, private": {200, 404}, "read, expiring": {200, 404},
	"read, plain, encoded": {200, 206, 404}, "read, private, encoded": {200},
	"delete, plain": {202}, "delete, private": {202}, "delete, plain, encoded": {202},
	"ls": {200, 404}, "bytes on a disk": {200}, "leak count": {200}, "required service": {200},
	"S3 put": {200}, "S3 put, If-Match": {200, 412}, "S3 put, If-None-Match": {200, 412},
	"S3 get": {200, 404}, "S3 delete": {204}, "S3 listing": {200}, "S3 completion": {200, 400, 404}, "S3 abort": {204},
	"tus patch": {204, 409}, "tus head": {200, 404}, "tus termination": {204},
	"access, named token": {200, 202, 401}, "access, read key": {200, 401}, "access, access key": {200, 403},
	"access, expiring read token": {200, 401}, "access, no read token": {401}, "access, token of another file": {403},
}

// ListUntestedResponses returns the required responses that the record lacks.
func (r *Report) ListUntestedResponses() (responses []string) {
	for _, label := range slices.Sorted(maps.Keys(requiredStatuses)) {
		for _, status := range requiredStatuses[label] {
			if r.StatusCounts[label][status] == 0 {
				responses = append(responses, fmt.Sprintf("%s: %d", label, status))
			}
		}
	}
	return responses
}

func (r *Report) String() string {
	var text strings.Builder
	text.WriteString("events by status (0: no response):\n")
	for _, label := range slices.Sorted(maps.Keys(r.StatusCounts)) {
		fmt.Fprintf(&text, "  %-32s", label)
		for _, status := range slices.Sorted(maps.Keys(r.StatusCounts[label])) {
			fmt.Fprintf(&text, " %d=%d", status, r.StatusCounts[label][status])
		}
		text.WriteString("\n")
	}
	fmt.Fprintf(&text, "violations: %v\n", r.ViolationCounts)
	for _, example := range r.Examples {
		fmt.Fprintln(&text, example)
	}
	return text.String()
}
