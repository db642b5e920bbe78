package features

import (
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"
)

// resumable is a tus upload.
type resumable struct {
	path, collection string
	content          content
	creationStart    time.Duration
	// terminationOffset is the offset at which the client gives up, or above the size.
	terminationOffset int
	// offset and isEnded belong to the scenario that resumes the upload.
	offset     int
	isEnded    bool
	recordFile sync.Once
}

func (s *scenario) sendToTus(e *Event, method, target string, body []byte, header ...string) http.Header {
	response := s.sendToNode(e, pickElement(s, s.gateways), method, target, body, append(header, "Tus-Resumable", "1.0.0")...)
	if method == http.MethodHead && e.Status == http.StatusLocked { // It stands for 503.
		e.Status = http.StatusServiceUnavailable
	}
	e.Offset, _ = strconv.Atoi(response.Header.Get("Upload-Offset"))
	e.FileID = response.Header.Get("Smalti-File-Id")
	return response.Header
}

// createResumable returns nil on failure.
func (s *scenario) createResumable() (*resumable, Event) {
	u := &resumable{collection: pickElement(s, []string{plainCollection, privateCollection}), content: s.pickContent()}
	if s.drawOneIn(30) {
		u.content.size += 3 << 20 // more than one part for a PATCH
	}
	u.terminationOffset = u.content.size + 1
	e := Event{Kind: CreateResumable}
	header := s.sendToTus(&e, http.MethodPost, "/files/?collection="+u.collection, nil, "Upload-Length", strconv.Itoa(u.content.size), "Authorization", "Bearer "+s.cluster.Token)
	if location, err := url.Parse(header.Get("Location")); err == nil {
		u.path = location.Path
	}
	e.Subject, u.creationStart = u.path, e.Start
	if s.events.add(e); !e.isSuccess() {
		return nil, e
	}
	s.resumables.add(u)
	return u, e
}

// runResumableUpload leaves an upload that does not end in a few steps to the audit.
func (s *scenario) runResumableUpload() {
	u, _ := s.createResumable()
	if u == nil {
		return
	}
	if s.drawOneIn(5) {
		u.terminationOffset = u.content.size / 2
	}
	for stepCount := 0; !u.isEnded && stepCount < 12; stepCount++ {
		s.advanceResumable(u)
		s.sleepUpTo(500 * time.Millisecond)
	}
}

// advanceResumable sends the next chunk, sometimes to two gateways at once, and returns the HEAD that follows.
func (s *scenario) advanceResumable(u *resumable) Event {
	if u.offset >= u.terminationOffset {
		e := Event{Kind: TerminateResumable, Subject: u.path}
		s.sendToTus(&e, http.MethodDelete, u.path, nil)
		s.events.add(e)
	} else if u.offset < u.content.size {
		end := min(u.content.size, u.terminationOffset, u.offset+1+u.content.size/4+s.random.IntN(u.content.size))
		patch := func(s *scenario) {
			e := Event{Kind: PatchResumable, Subject: u.path, Size: end}
			s.sendToTus(&e, http.MethodPatch, u.path, u.content.generateBytes()[u.offset:end], "Content-Type", "application/offset+octet-stream", "Upload-Offset", strconv.Itoa(u.offset))
			s.recordResumableEvent(u, e)
		}
		s.runConcurrently([]func(*scenario){patch, patch}[s.random.IntN(2):]...)
	}
	e := s.describeResumable(u)
	if e.isSuccess() {
		u.offset = e.Offset
	}
	u.isEnded = e.FileID != "" || e.Status == http.StatusNotFound
	return e
}

func (s *scenario) describeResumable(u *resumable) Event {
	e := Event{Kind: DescribeResumable, Subject: u.path}
	s.sendToTus(&e, http.MethodHead, u.path, nil)
	s.recordResumableEvent(u, e)
	return e
}

// recordResumableEvent records the first response with a file id as the assign and the upload of that file too.
func (s *scenario) recordResumableEvent(u *resumable, e Event) {
	if s.events.add(e); e.FileID == "" {
		return
	}
	u.recordFile.Do(func() {
		s.events.add(Event{Kind: Assign, Variant: "tus", Subject: e.FileID, Start: u.creationStart, End: e.End, Node: e.Node, Status: http.StatusOK})
		s.events.add(Event{
			Kind: Upload, Variant: "tus", Subject: e.FileID, Start: u.creationStart, End: e.End, Node: e.Node,
			Status: http.StatusCreated, Digest: computeDigest(u.content.generateBytes()),
		})
		f := &file{id: e.FileID, collection: u.collection, content: u.content}
		f.isSaved.Store(true)
		s.files.add(f)
		s.readFile(f)
	})
}

// finishResumable returns an indefinite event until u has ended.
func (s *scenario) finishResumable(u *resumable) Event {
	e := s.advanceResumable(u)
	if !u.isEnded {
		e.Status = 0
	}
	return e
}
