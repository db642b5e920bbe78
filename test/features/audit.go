package features

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	auditConcurrency = 32
	// sampleSize is the number of files and prefixes that RequireService reads.
	sampleSize = 100
	// defaultLeakTimeout exceeds the lease of a killed gateway, and the garbage delay of the tests.
	defaultLeakTimeout = 4 * time.Minute
)

// visitAll stops at the first call that returns an indefinite event, since each of those takes serviceTimeout.
func visitAll[T any](l *Load, elements []T, visit func(*scenario, T) Event) {
	group, ctx := errgroup.WithContext(l.t.Context())
	group.SetLimit(auditConcurrency)
	for _, element := range elements {
		group.Go(func() error {
			if ctx.Err() == nil && visit(l.newScenario(), element).isIndefinite() {
				return os.ErrDeadlineExceeded
			}
			return nil
		})
	}
	_ = group.Wait() // The record has the failure.
}

// pickSavedFiles returns up to sampleSize files that no client has tried to delete.
func (s *scenario) pickSavedFiles(isSelected func(*file) bool) (sample []*file) {
	files := s.files.getAll()
	for _, index := range s.random.Perm(len(files)) {
		if f := files[index]; len(sample) < sampleSize && f.isSaved.Load() && !f.isDeleting.Load() && isSelected(f) {
			sample = append(sample, f)
		}
	}
	return sample
}

func (s *scenario) requireRead(f *file) Event {
	return s.requireService(func() Event { return s.readFile(f) })
}

func (s *scenario) requireObjects(p *prefix) Event {
	for nameIndex := range namesPerPrefix {
		if e := s.requireService(func() Event { return s.getObject(p, nameIndex) }); e.isIndefinite() {
			return e
		}
	}
	return s.requireService(func() Event { return s.listPrefix(p) })
}

// RequireService records whether each interface takes writes, and whether a sample of the files and objects is readable.
// The caller holds a tolerated fault meanwhile.
func (l *Load) RequireService() {
	l.runConcurrently((*scenario).requireNativeService, func(s *scenario) {
		s.requireService(func() Event { return s.writeObject(s.pickWritablePrefix(), 0) })
		var sample []*prefix
		for range sampleSize / namesPerPrefix {
			sample = append(sample, pickElement(s, s.prefixes.getAll()))
		}
		visitAll(l, sample, (*scenario).requireObjects)
	}, func(s *scenario) {
		var u *resumable
		s.requireService(func() (e Event) {
			u, e = s.createResumable()
			return e
		})
		if u != nil {
			s.requireService(func() Event { return s.finishResumable(u) })
		}
	})
}

// RequireNativeService is RequireService without S3 and tus.
func (l *Load) RequireNativeService() { l.newScenario().requireNativeService() }

func (s *scenario) requireNativeService() {
	visitAll(s.Load, collections, func(s *scenario, collection string) Event {
		return s.requireService(func() Event {
			_, e := s.uploadFile(collection)
			return e
		})
	})
	visitAll(s.Load, s.pickSavedFiles(func(*file) bool { return true }), (*scenario).requireRead)
}

// RequireEncodedReads records whether a sample of the files in encoded volumes is readable.
func (l *Load) RequireEncodedReads() {
	visitAll(l, l.newScenario().pickSavedFiles(func(f *file) bool { return l.stripes.isEncoded(f.id) }), (*scenario).requireRead)
}

// CountOutageReads returns the number of plain files in a sample that one attempt has read, and the size of the sample.
func (l *Load) CountOutageReads() (readCount, fileCount int) {
	var reads list[Event]
	sample := l.newScenario().pickSavedFiles(func(f *file) bool { return f.collection == plainCollection })
	visitAll(l, sample, func(s *scenario, f *file) Event {
		s.usesOnlyGateways = true
		if e := s.readFile(f); e.isSuccess() {
			reads.add(e)
		} else {
			l.t.Logf("without a metadata majority: %v", e)
		}
		return Event{Status: http.StatusOK}
	})
	return len(reads.getAll()), len(sample)
}

// AuditContents ends the load and all tus uploads, and then reads every file and object and uses every credential. All nodes must be up.
func (l *Load) AuditContents() {
	l.StopLoad()
	visitAll(l, l.resumables.getAll(), func(s *scenario, u *resumable) Event {
		return s.requireService(func() Event { return s.finishResumable(u) })
	})
	visitAll(l, l.prefixes.getAll(), (*scenario).requireObjects)
	visitAll(l, l.credentials.getAll(), (*scenario).requireCredentialCheck)
	var lastExpiry time.Duration
	for _, e := range l.events.getAll() {
		if e.Kind == Expire || e.Kind == Outage {
			lastExpiry = max(lastExpiry, e.End+maxExpiryDelay)
		}
	}
	time.Sleep(lastExpiry - l.getTime())
	visitAll(l, l.files.getAll(), func(s *scenario, f *file) Event {
		s.readFile(f)
		// As docs/http-api.md asks, the client deletes the id of a failed upload, and repeats a failed delete.
		if !f.isSaved.Load() || f.isDeleting.Load() {
			s.requireService(func() Event { return s.deleteFile(f) })
		}
		return s.requireRead(f)
	})
}

// ListRestoreFlags returns the flags with which smalti restore keeps the access of the load.
func (l *Load) ListRestoreFlags() []string {
	return []string{"--access-keys", l.accessKey.AccessKey, "--read-keys", privateCollection + "," + revokedCollection}
}

// AuditRestoredContents is for a cluster that was restored from a backup, which was taken right after AuditContents.
func (l *Load) AuditRestoredContents() {
	visitAll(l, l.prefixes.getAll(), (*scenario).requireObjects)
	visitAll(l, l.files.getAll(), (*scenario).requireRead)
	visitAll(l, l.credentials.getAll(), func(s *scenario, c *credential) Event {
		if c.variant != "read key" { // A restore omits named tokens, and the access keys that ListRestoreFlags does not name.
			now := s.getTime()
			s.events.add(Event{Kind: Revoke, Variant: c.variant, Subject: c.name, Start: now, End: now, Status: http.StatusOK})
		}
		return s.requireCredentialCheck(c)
	})
	l.newScenario().auditOwners()
}

func (s *scenario) requireCredentialCheck(c *credential) Event {
	return s.requireService(func() Event { return s.useCredential(c) })
}

// auditOwners runs the audit of the index, and compares the listings with the known files.
func (s *scenario) auditOwners() {
	s.requireNoLeak("files without an owner, or lost", func() Event {
		_, e := s.runCommand("admin", "index", "audit")
		return e
	})
	for _, collection := range collections {
		s.requireNoLeak("unknown files in "+collection, func() Event { return s.compareListing(collection) })
	}
}

// AuditLeaks follows AuditContents. It deletes all objects, without recording that, and waits until their files are gone.
func (l *Load) AuditLeaks() {
	s := l.newScenario()
	s.auditOwners()
	s.requireNoLeak("objects and multipart uploads", s.emptyBucket)
	s.requireNoLeak("files of objects and tus uploads", func() Event {
		var usages []struct {
			Name      string
			FileCount int
		}
		output, e := s.runCommand("admin", "collection", "list", "--json")
		if json.Unmarshal([]byte(output), &usages) != nil {
			e.Status = 0
		}
		for _, usage := range usages {
			if usage.Name == ".objects" || usage.Name == ".uploads" {
				e.Size, e.Detail = e.Size+usage.FileCount, e.Detail+" "+usage.Name
			}
		}
		return e
	})
}

// requireNoLeak repeats count until the Size of its event is 0, and records the last one.
func (s *scenario) requireNoLeak(subject string, count func() Event) {
	isClean := func(e Event) bool { return e.isSuccess() && e.Size == 0 }
	e := repeatUntil(s.leakTimeout, isClean, count)
	if !isClean(e) { // The run has failed, so it need not wait again.
		s.leakTimeout = 0
	}
	e.Kind, e.Subject = CountLeaks, subject
	s.events.add(e)
}

// emptyBucket removes one page of the objects and of the multipart uploads, and returns their number in Size.
func (s *scenario) emptyBucket() (e Event) {
	paths := s.sendToS3(&e, s.accessKey, http.MethodGet, bucketPath, nil).ListElements("Key")
	if !e.isSuccess() {
		return e
	}
	uploads := s.sendToS3(&e, s.accessKey, http.MethodGet, bucketPath+"?uploads", nil)
	keys := uploads.ListElements("Key")
	for index, uploadID := range uploads.ListElements("UploadId") {
		paths = append(paths, keys[index]+"?uploadId="+uploadID)
	}
	visitAll(s.Load, paths, func(s *scenario, path string) (e Event) {
		s.sendToS3(&e, s.accessKey, http.MethodDelete, bucketPath+"/"+path, nil)
		return e
	})
	e.Size = len(paths)
	return e
}

// compareListing records for each known file whether `smalti ls` prints it, and returns the number of other ids in Size.
func (s *scenario) compareListing(collection string) Event {
	output, e := s.runCommand("ls", "--collection", collection)
	if !e.isSuccess() {
		return e
	}
	isListed := map[string]bool{}
	for id := range strings.FieldsSeq(output) {
		isListed[id] = true
	}
	for _, f := range s.files.getAll() {
		if f.collection == collection {
			lookup := Event{Kind: ListFile, Subject: f.id, Start: e.Start, End: e.End, Status: http.StatusNotFound}
			if isListed[f.id] {
				lookup.Status = http.StatusOK
			}
			s.events.add(lookup)
			delete(isListed, f.id)
		}
	}
	for id := range isListed {
		e.Size, e.Detail = e.Size+1, e.Detail+" "+id
	}
	return e
}

// AuditErasure waits until the status reports all deletes before now as erased, and then searches the disks for each file.
func (l *Load) AuditErasure(now time.Time) {
	s, claimedTime := l.newScenario(), l.getTime()-time.Since(now)
	s.requireNoLeak("deletes that the status does not report as erased", func() Event {
		var status struct {
			Storage struct {
				Reclaim struct{ ErasedBeforeUnixMilli json.Number }
			}
		}
		s.confirmWipedDisks()
		output, e := s.runCommand("status", "--json")
		_ = json.Unmarshal([]byte(output), &status) // The time is then 0.
		if erasedBefore, _ := status.Storage.Reclaim.ErasedBeforeUnixMilli.Int64(); erasedBefore <= now.UnixMilli() {
			e.Size = 1
		}
		return e
	})
	pathsBySeed := map[uint64]string{}
	for _, server := range l.cluster.VolumeServers {
		_ = filepath.WalkDir(server.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
			data, _ := os.ReadFile(path) // A directory, or a file that was just removed.
			for _, rest := range bytes.Split(data, []byte(markerPrefix))[1:] {
				if len(rest) >= 8 {
					pathsBySeed[binary.LittleEndian.Uint64(rest)] = path
				}
			}
			return nil
		})
	}
	for _, f := range l.files.getAll() {
		if path, isFound := pathsBySeed[f.content.seed]; isFound {
			l.events.add(Event{Kind: FindBytes, Subject: f.id, Start: claimedTime, End: l.getTime(), Status: http.StatusOK, Detail: path})
		}
	}
}

// confirmWipedDisks relies on the faults, which remove a disk only by emptying its directory.
func (s *scenario) confirmWipedDisks() {
	var removed struct {
		Disks []struct {
			ID uint64 `json:",string"`
		}
	}
	output, _ := s.runCommand("admin", "confirm-wiped", "--json")
	_ = json.Unmarshal([]byte(output), &removed) // The caller repeats it.
	for _, disk := range removed.Disks {
		s.runCommand("admin", "confirm-wiped", fmt.Sprintf("%016x", disk.ID))
	}
}
