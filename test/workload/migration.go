package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/test/history"
)

const (
	cookieDigitCount = 8
	// oldClusterName is the receiver of the requests that bypass Smalti.
	oldClusterName = "old-cluster"
)

// OldCluster is a SeaweedFS cluster that is being imported. Its calls have definite outcomes.
type OldCluster interface {
	// Put saves content and returns its id.
	Put(content []byte) (id string)
	// Delete reports whether the file's volume still accepts deletes.
	Delete(id string) (isAccepted bool)
}

// RunMigration starts rate scenarios a second on the files of old until ctx ends. Some upload and
// delete at old itself; the others read and delete through Smalti, which must forward to old.
func (w *Workload) RunMigration(ctx context.Context, old OldCluster, rate int) {
	w.runOpenLoop(ctx, rate, func(s *scenario) {
		s.files = s.oldFiles
		s.pickRoute()
		switch draw := s.random.IntN(100); {
		case draw < 25:
			s.uploadToOldCluster(old)
		case draw < 30:
			s.deleteAtOldCluster(old)
		case draw < 40:
			s.deleteLiveFile()
		case draw < 43:
			s.probeCookie()
		case draw < 50:
			s.lookUpFile()
		default:
			s.readFile()
		}
	})
}

// MarkImported declares that the import of an old volume has ended, so that its files need their copies.
func (w *Workload) MarkImported(volume uint32) { w.importTimes.Store(volume, w.Recorder.Now()) }

// needsCopies reports whether a status that began at statusStart covers f.
func (w *Workload) needsCopies(f *file, statusStart time.Duration) bool {
	importTime, isImported := w.importTimes.Load(f.volume)
	return !f.isOld || isImported && importTime.(time.Duration)+history.MaxStatusAge < statusStart
}

// pickOldContent draws no empty file, which SeaweedFS does not keep.
func pickOldContent(random *rand.Rand) content {
	c := pickContent(random, maxPhotoSize)
	c.size = max(c.size, 1)
	return c
}

// parseOldFile parses "<volume>,<key><cookie>".
func parseOldFile(id string) (*file, error) {
	volumeText, digits, _ := strings.Cut(id, ",")
	volume, volumeErr := strconv.ParseUint(volumeText, 10, 32)
	key, keyErr := strconv.ParseUint(digits[:max(0, len(digits)-cookieDigitCount)], 16, 64)
	if volumeErr != nil || keyErr != nil {
		return nil, fmt.Errorf("malformed SeaweedFS id %q", id)
	}
	return &file{id: id, volume: uint32(volume), key: key, isOld: true}, nil
}

func (s *scenario) recordOldOperation(operation history.Operation, start time.Duration) {
	operation.Node, operation.Outcome, operation.Flags = s.Recorder.IdentifyNode(oldClusterName), history.OK, history.AtOldCluster
	operation.Start, operation.End = start, s.Recorder.Now()
	s.Recorder.Record(operation, "")
}

func (s *scenario) uploadToOldCluster(old OldCluster) {
	c := s.files.pickContent(s.random)
	data, start := c.generateBytes(), s.Recorder.Now()
	f, err := parseOldFile(old.Put(data))
	if err != nil {
		panic(err)
	}
	f.content = c
	upload := f.newOperation(history.Upload)
	upload.Content = computeDigest(data)
	s.recordOldOperation(upload, start)
	s.files.addFile(f)
	s.observeFile(f)
}

func (s *scenario) deleteAtOldCluster(old OldCluster) {
	f := s.files.takeLiveFile(s.random)
	if f == nil {
		return
	}
	s.readEveryReplica(f)
	wasDeleting, start := f.isDeleting.Swap(true), s.Recorder.Now()
	if !old.Delete(f.id) {
		f.isDeleting.Store(wasDeleting)
		s.files.addLiveFile(f)
		return
	}
	s.recordOldOperation(f.newOperation(history.Delete), start)
	runConcurrently(func() { s.readEveryReplica(f) }, s.newLookup(f))
}

// BeginImportSuspension must precede a rebuild of the metadata.
func (w *Workload) BeginImportSuspension() { w.suspensionEnd.Store(int64(history.Never)) }

// EndImportSuspension follows "admin accept-loss --imports".
func (w *Workload) EndImportSuspension() { w.suspensionEnd.Store(int64(w.Recorder.Now())) }

// probeCookie reads and deletes an old file with a wrong cookie. If that delete
// takes effect, whatever its answer, a later read reports a lost file.
func (s *scenario) probeCookie() {
	f := s.files.takeLiveFile(s.random)
	if f == nil {
		return
	}
	defer s.files.addLiveFile(f)
	if f.isDeleting.Load() { // SeaweedFS does not check the cookie of a deleted file
		return
	}
	// Each probe has another cookie, since a repeat of a delete that a suspended import has recorded gets 202.
	cookieIndex := len(f.id) - cookieDigitCount
	cookie, _ := strconv.ParseUint(f.id[cookieIndex:], 16, 32)
	wrongID := fmt.Sprintf("%s%08x", f.id[:cookieIndex], cookie^f.cookieProbeCount.Add(1))
	_, isImported := s.importTimes.Load(f.volume)
	for _, method := range []string{http.MethodGet, http.MethodDelete} {
		s.http.send(s.pickAddress(s.findReplicas(f)), exchange{
			operation: history.Operation{Kind: history.ProbeAccess},
			method:    method, path: "/" + wrongID, outcomes: accessOutcomes,
			parseSuccess: func(operation *history.Operation, _ *http.Response, _ []byte) error {
				// A suspended import cannot check the cookie. It records the delete for that cookie only.
				if method == http.MethodDelete && !isImported && operation.Start < time.Duration(s.suspensionEnd.Load()) {
					operation.Outcome = history.Refused
				}
				return nil
			},
		})
	}
	s.readEveryReplica(f)
}
