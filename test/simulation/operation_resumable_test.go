package simulation

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"strconv"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

const maxResumptionCount = 12

// resumableUpload is what the replies so far have established about a tus upload.
type resumableUpload struct {
	path   string
	data   []byte
	offset int
	fileID string
	isGone bool
	// expireTime is the Upload-Expires of the last HEAD after the faults, rounded up.
	expireTime time.Time
}

// tusReply has the status 0 after a transport error.
type tusReply struct {
	status int
	header http.Header
}

var _ = register(&operations, operation{name: "race in a resumable upload", weight: 2, needsIndex: true, run: raceInResumableUpload})

// An idle upload expires. The audit that follows then finds each part that was leaked.
var _ = register(&invariants, invariant{name: "Resumable uploads expire", checkConverged: func(s *simulation) error {
	if s.index == nil || s.index.lastUpload == nil {
		return nil
	}
	if err := s.checkUploadExpiry(s.index.lastUpload); err != nil {
		return err
	}
	if s.index.lastUpload = nil; s.index.hasUnauditedRestore { // A restore hides the uploads at once, and their parts become orphans at their expiry.
		s.sleep(2 * time.Duration(indexSettings.ResumableExpiryMs) * time.Millisecond)
	}
	return nil
}})

// maxExpiryLag is how far the expiry clock may trail the log time without an outage of the index.
const maxExpiryLag = 10 * time.Second

// getExpiryTime reads the index's expiry clock. isLate is set if that has skipped an outage, which it counts only after 24 hours.
func (s *simulation) getExpiryTime() (now time.Time, isLate bool, _ error) {
	current, err := callIndex(s, indexrpc.Query, &schema.Query{Kind: &schema.Query_GetState{GetState: new(schema.GetState)}})
	if err != nil {
		return now, false, err
	}
	now = time.UnixMilli(names.GetExpiryTimeMs(current.State))
	if lag, maxLag := time.Since(now), s.getMaxOutageDuration()+maxExpiryLag; lag > maxLag {
		return now, false, fmt.Errorf("the index's expiry clock trails the real time by %v, expected at most %v", lag, maxLag)
	}
	return now, s.maxSeverity > tolerated && time.UnixMilli(current.State.TimeMs).Sub(now) > maxExpiryLag, nil
}

// checkUploadExpiry sends no HEAD before the reported expiry, since that request renews a finished upload.
func (s *simulation) checkUploadExpiry(u *resumableUpload) error {
	now, isLate, err := s.getExpiryTime()
	if err != nil {
		return err
	} else if isLate { // The lag may exceed convergenceTimeout.
		return s.checkExpiryAdvances(now)
	}
	if now.Before(u.expireTime) {
		return fmt.Errorf("the tus upload %s expires at %v, and the index's expiry clock is at %v", u.path, u.expireTime, now)
	}
	reply := s.sendTus(u, http.MethodHead, nil)
	if reply.status == http.StatusNotFound {
		return nil
	}
	if expireTime, err := http.ParseTime(reply.header.Get("Upload-Expires")); err == nil {
		u.expireTime = expireTime.Add(time.Second)
	}
	return fmt.Errorf("the tus upload %s has not expired", u.path)
}

// checkExpiryAdvances requires that the expiry clock, which has just read startTime, runs at half the speed of real time or more.
func (s *simulation) checkExpiryAdvances(startTime time.Time) error {
	const interval = 6 * time.Second
	s.sleep(interval)
	now, _, err := s.getExpiryTime()
	if err == nil && now.Sub(startTime) < interval/2 {
		return fmt.Errorf("the index's expiry clock has advanced by %v in %v", now.Sub(startTime), interval)
	}
	return err
}

// raceInResumableUpload sends one content from two clients, whose links drop.
func raceInResumableUpload(s *simulation) bool {
	body, started := s.newContent(), s.round
	u := &resumableUpload{data: body.getBytes()}
	// The first part ends inside the marker, so that a scan of the disks finds only whole copies.
	creation := s.sendTus(u, http.MethodPost, bytes.NewReader(u.data[:1+s.random.IntN(len(markerPrefix)-1)]))
	if creation.status != http.StatusCreated {
		return false
	}
	u.path, s.index.lastUpload = path.Base(creation.header.Get("Location")), u
	if s.drawOneIn(8) {
		if s.drawOneIn(2) {
			s.sendTus(u, http.MethodDelete, nil)
		}
		return false
	}
	body.openUploadCount++
	s.waitForTasks(s.startTask(func() { s.resumeUpload(u) }), s.startTask(func() { s.resumeUpload(u) }))
	if u.fileID == "" && started.severity == tolerated {
		s.failf("Resumable: the upload %s did not finish in a round that is tolerated", u.path)
	}
	// A disaster may keep the copy that lost the race, or lose the file before this answer.
	if u.fileID != "" && started.severity != disaster {
		a := newAnswer(uploadRequest, gatewayAddress, s.addFile(u.fileID))
		a.status, a.content, a.file.contents = http.StatusCreated, body, []*content{body}
		s.recordAnswer(a)
	}
	return u.fileID != ""
}

// resumeUpload continues until a reply to this client has the file id.
func (s *simulation) resumeUpload(u *resumableUpload) {
	for attemptIndex := 0; attemptIndex < maxResumptionCount && !u.isGone; attemptIndex++ {
		s.sleepUpTo(20 * time.Millisecond)
		reply := s.sendTus(u, http.MethodHead, nil)
		if offset, _ := strconv.Atoi(reply.header.Get("Upload-Offset")); reply.status == http.StatusOK && offset < len(u.data) {
			var chunk io.Reader = bytes.NewReader(u.data[offset:])
			if attemptIndex < 2 && s.drawOneIn(2) {
				chunk = io.MultiReader(io.LimitReader(chunk, s.random.Int64N(int64(len(u.data)-offset)+1)), iotest.ErrReader(errLinkDropped))
			}
			reply = s.sendTus(u, http.MethodPatch, chunk, "Upload-Offset", strconv.Itoa(offset))
		}
		if reply.header.Get("Smalti-File-Id") != "" {
			return
		}
	}
}

var errLinkDropped = errors.New("the link of the client dropped")

// sendTus sends a request to any gateway, checks the reply against the earlier ones, and updates u.
func (s *simulation) sendTus(u *resumableUpload, method string, body io.Reader, header ...string) (reply tusReply) {
	request, err := http.NewRequest(method, "http://"+drawElement(s, s3Addresses)+"/files/"+u.path, body)
	require.NoError(s.t, err)
	request.Header = http.Header{"Tus-Resumable": {"1.0.0"}, "Content-Type": {"application/offset+octet-stream"}}
	if method == http.MethodPost {
		header = []string{"Upload-Length", strconv.Itoa(len(u.data))}
	}
	if header != nil {
		request.Header.Set(header[0], header[1])
	}
	before, message := *u, []byte(nil)
	s.runUnlocked(func() {
		if response, err := s.httpClient.Do(request); err == nil {
			defer response.Body.Close()
			reply = tusReply{response.StatusCode, response.Header}
			message, _ = io.ReadAll(response.Body) // It only explains a failure.
		}
	})
	offset, offsetErr := strconv.Atoi(reply.header.Get("Upload-Offset"))
	fileID := reply.header.Get("Smalti-File-Id")
	line := fmt.Sprintf("%.4f tus %s %s %v: %d, offset %d of %d %s %s\n", harness.GetElapsed().Seconds(), method, request.URL, header, reply.status, offset, len(u.data), fileID, message)
	fmt.Fprint(s.trace, harness.GetElapsed(), reply.status, offset, fileID)
	if *showsAnswers {
		fmt.Fprint(s.t.Output(), line)
	}
	isUnavailable := reply.status == http.StatusServiceUnavailable || reply.status == http.StatusLocked
	switch isDueToFault := isUnavailable || reply.status == http.StatusInsufficientStorage; {
	case isDueToFault && s.round.severity == tolerated, !isDueToFault && reply.status >= http.StatusInternalServerError, reply.status == http.StatusBadRequest:
		s.failf("Resumable: a request failed in a round that is %s: %s", s.round.severity, line)
	case offsetErr != nil:
		u.isGone = u.isGone || reply.status == http.StatusNotFound || method == http.MethodDelete && reply.status == http.StatusNoContent
	case before.isGone || offset < before.offset:
		s.failf("Resumable: the upload was at offset %d, or gone (%t): %s", before.offset, before.isGone, line)
	case (offset == len(u.data)) != (fileID != "") || fileID != "" && fileID != cmp.Or(u.fileID, fileID):
		s.failf("Resumable: expected a file id exactly at the full offset, and only %q: %s", u.fileID, line)
	default:
		u.offset, u.fileID = max(u.offset, offset), cmp.Or(u.fileID, fileID)
	}
	return reply
}
