package features

import (
	"math"
	"net/http"
	"slices"

	"github.com/anishathalye/porcupine"

	"github.com/mosaic-lens/smalti/test/history"
)

var prefixModel = porcupine.Model{
	Init: func() any { return objectETags{} },
	Step: func(state, input, _ any) (bool, any) { return applyEvent(state.(objectETags), input.(Event)) },
}

// checkPrefix checks that the writes, reads and listings of a prefix are linearizable, and that each read has the content of its ETag.
func (r *Report) checkPrefix(events []Event) {
	calls := slices.DeleteFunc(slices.Clone(events), func(e Event) bool {
		return e.Kind == CompleteUpload || e.Kind == AbortUpload || (e.Kind == GetObject || e.Kind == ListObjects) && e.isIndefinite()
	})
	var operations []porcupine.Operation
	for _, e := range append(calls, r.mergeCompletions(events)...) {
		operation := porcupine.Operation{Input: e, Call: int64(e.Start), Return: int64(e.End)}
		if e.isIndefinite() {
			operation.Return = math.MaxInt64
		}
		operations = append(operations, operation)
		if e.Kind != GetObject || !e.isSuccess() {
			continue
		}
		if write, isFound := findEvent(events, func(w Event) bool { return w.Kind != GetObject && w.ETag == e.ETag }); isFound && write.Digest != e.Digest {
			r.addViolation(history.WrongContent, write, e)
		}
	}
	if !porcupine.CheckOperations(prefixModel, operations) {
		r.addViolation(NonlinearObjects, events...)
	}
}

// mergeCompletions returns one write for each multipart upload that may be complete, since a repeated
// completion writes nothing. The content of any other upload must not be read.
func (r *Report) mergeCompletions(events []Event) (writes []Event) {
	writesByUpload := map[string]Event{}
	for _, e := range events {
		if e.Kind != CompleteUpload || !e.isSuccess() && !e.isIndefinite() {
			continue
		}
		write, exists := writesByUpload[e.UploadID]
		if !exists {
			write = e
		} else if e.isSuccess() && (!write.isSuccess() || e.End < write.End) {
			write.Status, write.End = e.Status, e.End
		}
		writesByUpload[e.UploadID] = write
	}
	for uploadID, write := range writesByUpload {
		abort, isAborted := findEvent(events, func(e Event) bool { return e.Kind == AbortUpload && e.UploadID == uploadID && e.isSuccess() })
		if !isAborted {
			writes = append(writes, write)
		} else if write.isSuccess() {
			r.addViolation(AbortedCompletion, abort, write)
		}
	}
	return writes
}

// applyEvent reports whether the response of e is right in state, and returns the next state.
func applyEvent(state objectETags, e Event) (isRight bool, next objectETags) {
	current := state[e.NameIndex]
	switch {
	case e.Kind == ListObjects:
		return e.ListedETags == state, state
	case e.Kind == GetObject:
		return e.ETag == current && e.isSuccess() == (current != ""), state
	case e.Condition == "*" && current != "", e.Condition != "*" && e.Condition != "" && current != "" && current != e.Condition:
		return e.isIndefinite() || e.Status == http.StatusPreconditionFailed, state
	case e.Condition != "*" && e.Condition != "" && current == "" && e.Kind != DeleteObject:
		return e.isIndefinite() || e.Status == http.StatusNotFound, state
	}
	state[e.NameIndex] = e.ETag
	return e.isIndefinite() || e.isSuccess(), state
}
