package workload

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/mosaic-lens/smalti/test/history"
)

type fileKey struct {
	volume uint32
	key    uint64
}

// AuditListing records `smalti ls` with flags as a lookup of each file, and reads the listed files
// that the workload does not know. The load must have ended, and have had the listed collections to itself.
func (w *Workload) AuditListing(flags ...string) error {
	lookup := history.Operation{Kind: history.LookupFile, Flags: history.LongTransfer, Start: w.Recorder.Now()}
	output, err := w.newScenario().runCommand(context.Background(), "ls", flags...)
	if err != nil {
		return fmt.Errorf("smalti ls: %w: %.1000s", err, output)
	}
	lookup.End = w.Recorder.Now()
	listed := map[fileKey]*file{}
	for id := range strings.FieldsSeq(string(output)) {
		f, err := w.parseListedFile(id)
		if err != nil {
			return err
		}
		if listed[fileKey{f.volume, f.key}] != nil {
			return fmt.Errorf("smalti ls prints %s twice", id)
		}
		listed[fileKey{f.volume, f.key}] = f
	}
	for _, table := range w.listTables() {
		for _, f := range table.listFiles() {
			lookup.Volume, lookup.Key, lookup.Outcome = f.volume, f.key, history.NotFound
			if listed[fileKey{f.volume, f.key}] != nil {
				lookup.Outcome = history.OK
			}
			delete(listed, fileKey{f.volume, f.key})
			w.Recorder.Record(lookup, "ls")
		}
	}
	for _, f := range listed {
		w.newScenario().identifyOrphan(f)
	}
	return nil
}

func (w *Workload) parseListedFile(id string) (*file, error) {
	if f, err := parseOldFile(id); err == nil {
		if _, isImported := w.importTimes.Load(f.volume); isImported {
			return f, nil
		}
	}
	return parseFile(id)
}

// identifyOrphan records whether an upload that had to delete f has left it behind.
func (s *scenario) identifyOrphan(f *file) {
	s.http.send(s.pickMetadataNode(), exchange{
		operation: history.Operation{Kind: history.ReadOrphan, Key: uint64(f.volume)<<32 | f.key},
		method:    http.MethodGet, path: "/" + f.id, outcomes: readOutcomes,
		parseSuccess: func(operation *history.Operation, _ *http.Response, body []byte) error {
			operation.Content = computeDigest(body)
			if s.http.orphanedDigests.contains(operation.Content) {
				operation.Flags |= history.Excused
			}
			return nil
		},
	})
}
