package features

import "net/http"

// checkResumable checks the responses for one tus upload. The checks of files cover its content. deletes has the deletes of each file id.
func (r *Report) checkResumable(events []Event, deletes map[string][]Event) {
	finished, _ := findEvent(events, func(e Event) bool { return e.FileID != "" })
	for _, e := range events {
		if e.Kind != TerminateResumable && e.isSuccess() {
			r.checkOffset(events, e)
		}
		if e.Status != http.StatusNotFound {
			continue
		}
		if _, mayBeDeleted := findEvent(deletes[finished.FileID], func(o Event) bool { return o.Start <= e.End }); mayBeDeleted {
			continue
		}
		if _, mayBeTerminated := findEvent(events, func(o Event) bool {
			return o.Kind == TerminateResumable && o.Status != http.StatusNotFound && o.Start <= e.End
		}); !mayBeTerminated {
			r.addViolation(LostResumable, e)
		}
	}
}

// checkOffset checks a successful PATCH or HEAD against the other events of its upload.
func (r *Report) checkOffset(events []Event, e Event) {
	sentSize := 0
	for _, o := range events {
		switch {
		case o.Kind == TerminateResumable:
			if o.isSuccess() && o.End < e.Start {
				r.addViolation(ReappearedUpload, o, e)
			}
		case o.isSuccess() && o.End < e.Start && o.Offset > e.Offset:
			r.addViolation(WrongOffset, o, e)
		case o.isSuccess() && o.FileID != "" && o.Offset == e.Offset && o.FileID != e.FileID:
			r.addViolation(ChangedFileID, o, e)
		}
		if o.Kind == PatchResumable && o.Start <= e.End {
			sentSize = max(sentSize, o.Size)
		}
	}
	if e.Offset > sentSize {
		r.addViolation(WrongOffset, e)
	}
}
