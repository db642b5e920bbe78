package workload

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/test/history"
)

const (
	// statusUploadTimeout is how long an upload may take after a healthy status.
	statusUploadTimeout = 5 * time.Second
	statusUploadSize    = 4 << 10
	statusPollInterval  = 3 * time.Second
	diskPollInterval    = 500 * time.Millisecond
)

// CheckStatus runs `smalti status --check`, and returns its output and whether it
// passed. If so, it records whether an upload works, and which live files lack copies
// in the working data directories of the servers. listDirectories may be nil.
func (w *Workload) CheckStatus(listDirectories func() [][]string) (output []byte, isHealthy bool) {
	s := w.newScenario()
	operation := history.Operation{Kind: history.CheckStatus, Outcome: history.Refused, Start: w.Recorder.Now()}
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	output, err := s.runCommand(ctx, "status", "--check")
	if err != nil {
		operation.End = w.Recorder.Now()
		w.Recorder.Record(operation, "")
		return output, false
	}
	runConcurrently(func() { s.recordStatusUpload(operation) }, func() {
		if listDirectories != nil {
			w.recordCopyCounts(operation.Start, listDirectories())
		}
	})
	return output, true
}

// PollStatus repeats CheckStatus until ctx ends.
func (w *Workload) PollStatus(ctx context.Context, listDirectories func() [][]string) {
	for ; ctx.Err() == nil; time.Sleep(statusPollInterval) {
		w.CheckStatus(listDirectories)
	}
}

func (s *scenario) recordStatusUpload(status history.Operation) {
	uploadStart := s.Recorder.Now()
	f := s.goClient.upload(content{seed: s.random.Uint64(), size: statusUploadSize})
	status.End, status.Outcome = s.Recorder.Now(), history.OK
	if f == nil || status.End-uploadStart > statusUploadTimeout {
		status.Outcome = history.Failed
	}
	s.Recorder.Record(status, "")
	if f != nil {
		s.files.addFile(f)
	}
}

func (w *Workload) recordCopyCounts(statusStart time.Duration, directoriesByServer [][]string) {
	files := w.bulk.listLiveFiles()
	for _, table := range w.listTables() {
		files = append(files, table.listLiveFiles()...)
	}
	files = slices.DeleteFunc(files, func(f *file) bool { return !w.needsCopies(f, statusStart) })
	var contents []content
	for _, f := range files {
		contents = append(contents, f.listContents()...)
	}
	found := scanDisks(directoriesByServer, contents)
	scan := history.Operation{Kind: history.CountCopies, Outcome: history.OK, Start: statusStart, End: w.Recorder.Now()}
	w.Recorder.Record(scan, "")
	for _, f := range files {
		for _, c := range f.listContents() {
			if copyCount := found.countCopies(c); copyCount < history.CopyCount {
				o := scan
				o.Outcome, o.Volume, o.Key, o.Count, o.Content = history.Failed, f.volume, f.key, uint16(copyCount), computeDigest(c.generateBytes())
				w.Recorder.Record(o, "")
			}
		}
	}
}

// FindFailedDisk waits until `smalti status` names the data directory, which has just
// failed, and records whether it did so in time.
func (w *Workload) FindFailedDisk(address, directory string) {
	o := history.Operation{Kind: history.FindFailedDisk, Outcome: history.NotFound, Node: w.Recorder.IdentifyNode(address), Start: w.Recorder.Now()}
	ctx, cancel := context.WithTimeout(context.Background(), history.MaxDiskDetectionDelay)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(diskPollInterval) {
		if output, _ := w.newScenario().runCommand(ctx, "status"); bytes.Contains(output, []byte(directory)) {
			o.Outcome = history.OK
			break
		}
	}
	o.End = w.Recorder.Now()
	w.Recorder.Record(o, directory)
}
