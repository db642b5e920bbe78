package features

import (
	"hash/fnv"
	"net/http"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/test/history"
	"github.com/mosaic-lens/smalti/test/workload"
)

// maxExpiryDelay is the promised bound for a ttl of under 1,000 s.
const maxExpiryDelay = 10 * time.Second

var historyKinds = map[Kind]history.Kind{
	Assign: history.Assign, Upload: history.Upload, Read: history.Read, Delete: history.Delete, Expire: history.Delete, ListFile: history.LookupFile,
}

// checkFiles gives the events to the checker of package history, and adds the checks of expiry and erasure.
func (r *Report) checkFiles(events []Event) {
	segment := &history.Segment{NodeNames: []string{"", "node"}, Details: []string{""}}
	outages := groupEvents(events, Outage)[""]
	for id, group := range groupEvents(events, Assign, Upload, Read, Delete, Expire, ListFile, FindBytes) {
		volume, key, err := workload.ParseFileID(id)
		if err != nil {
			if success, isFound := findEvent(group, Event.isSuccess); isFound {
				r.addViolation(history.UnexpectedAnswer, success)
			}
			continue
		}
		for _, e := range group {
			if kind, isKnown := historyKinds[e.Kind]; isKnown {
				segment.Operations = append(segment.Operations, history.Operation{
					Kind: kind, Outcome: getOutcome(e), Start: e.Start, End: e.End, Volume: volume, Key: key, Count: 1, Node: 1, Content: hashDigest(e.Digest),
				})
			}
		}
		r.checkExpiry(group, outages)
		r.checkErasure(group)
	}
	checker := history.NewChecker()
	checker.AddSegment(segment)
	verdict := checker.Finish()
	for _, kind := range verdict.ListSafetyViolations() {
		r.ViolationCounts[kind] += verdict.ViolationCounts[kind]
	}
	r.Examples = append(r.Examples, slices.DeleteFunc(verdict.Examples, func(v history.Violation) bool { return !v.Kind.IsSafety() })...)
}

// getOutcome maps an expiry to a delete without a response: the file may vanish from then on, and must not return.
func getOutcome(e Event) history.Outcome {
	switch {
	case e.Kind == Expire:
		return history.Failed
	case e.isSuccess():
		return history.OK
	case e.Status == http.StatusNotFound:
		return history.NotFound
	case e.Status == http.StatusGone:
		return history.Gone
	}
	return history.Failed
}

// hashDigest returns 0, which means that no content was seen, only for an empty digest.
func hashDigest(digest string) uint64 {
	if digest == "" {
		return 0
	}
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(digest)) // never fails
	return hash.Sum64() | 1
}

// checkExpiry checks that a file is gone maxExpiryDelay after its ttl, or after the last outage since then.
func (r *Report) checkExpiry(events, outages []Event) {
	expiry, isExpiring := findEvent(events, func(e Event) bool { return e.Kind == Expire })
	if !isExpiring {
		return
	}
	deadline := expiry.End + maxExpiryDelay
	for _, outage := range outages {
		if outage.Start < deadline {
			deadline = max(deadline, outage.End+maxExpiryDelay)
		}
	}
	if read, isFound := findEvent(events, func(e Event) bool {
		return (e.Kind == Read || e.Kind == ListFile) && e.isSuccess() && e.Start > deadline
	}); isFound {
		r.addViolation(LateExpiry, expiry, read)
	}
}

// checkErasure checks that no disk has a file whose delete or expiry the status has reported as erased.
func (r *Report) checkErasure(events []Event) {
	found, isFound := findEvent(events, func(e Event) bool { return e.Kind == FindBytes })
	if !isFound {
		return
	}
	upload, isSaved := findEvent(events, func(e Event) bool { return e.Kind == Upload && e.isSuccess() })
	if deletion, isDeleted := findEvent(events, func(e Event) bool {
		isAbsence := e.Kind == Read && e.Status == http.StatusNotFound && isSaved && e.Start > upload.End
		return e.End < found.Start && (isAbsence || e.Kind == Delete && e.isSuccess())
	}); isDeleted {
		r.addViolation(UnerasedFile, deletion, found)
	}
}
