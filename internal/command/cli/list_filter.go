package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// An export of the application's ids lacks every file that was saved after it began. So a file is
// an orphan only if it is also in a listing from before the export. See journal/safe-defaults.md.

const orphanProcedure = `save the output of "smalti ls" (with the same --uncommitted) in a file, wait until the application ` +
	"has recorded the uploads that were in progress, export its ids, and pass that file as --candidates"

// listFilter selects the files that ls prints.
type listFilter struct {
	// candidates is nil if every file is one.
	candidates, omitted *fileSet
	// signatures has those of the candidates. The ones that occur in an --except list are marked.
	signatures signatureIndex
	// collection is nil for all that are not reserved.
	collection *string
}

// findCollection returns listFilter.collection. A misspelled name must not pass for an empty collection.
func (c *ListCommand) findCollection(ctx context.Context, s *session) (*string, error) {
	if c.Collection == nil {
		return nil, nil
	}
	name, err := collection.ParseName(*c.Collection)
	if err != nil {
		return nil, MarkUsageError(err)
	}
	listed, err := callProcedure(ctx, s, protocol.ListCollections, new(protocol.Empty))
	if err == nil && !slices.ContainsFunc(listed.Collections, func(status *protocol.CollectionStatus) bool { return status.Settings.Name == name }) {
		return nil, MarkUsageError(fmt.Errorf("collection %q does not exist", name))
	}
	return &name, err
}

// selectImports returns those of imports that are in the filter's collection.
func (f listFilter) selectImports(ctx context.Context, s *session, imports []*protocol.ImportSummary) (selected []*protocol.ImportSummary, _ error) {
	if f.collection == nil {
		return imports, nil
	}
	for _, summary := range imports {
		imported, err := callProcedure(ctx, s, protocol.LookupImport, &protocol.LookupImportRequest{Source: summary.Volume})
		if err != nil {
			return nil, err
		}
		if imported.State.GetClass().GetCollection() == *f.collection {
			selected = append(selected, summary)
		}
	}
	return selected, nil
}

func (f listFilter) includesFile(id fileid.ID) bool {
	return (f.candidates == nil || f.candidates.contains(id)) && !f.omitted.contains(id) && !f.signatures.isMarked(id.MAC)
}

// newNeedleFilter returns includesFile for the keys of an imported volume. It is called once for each volume, and the calls may be concurrent.
func (f listFilter) newNeedleFilter(volume uint32) func(key uint64) bool {
	slices.Sort(f.omitted.needleKeys[volume])
	var markedKeys []uint64
	if f.candidates != nil {
		for index, key := range f.candidates.needleKeys[volume] {
			if f.signatures.isMarked(getNeedleSignature(key, f.candidates.needleCookies[volume][index])) {
				markedKeys = append(markedKeys, key)
			}
		}
		slices.Sort(markedKeys)
		slices.Sort(f.candidates.needleKeys[volume])
	}
	containsKey := func(files *fileSet, key uint64) bool {
		_, found := slices.BinarySearch(files.needleKeys[volume], key)
		return found
	}
	return func(key uint64) bool {
		_, isMarked := slices.BinarySearch(markedKeys, key)
		return (f.candidates == nil || containsKey(f.candidates, key)) && !containsKey(f.omitted, key) && !isMarked
	}
}

// checkListOrder refuses --except unless --candidates names a file that is not newer than its lists.
func (c *ListCommand) checkListOrder() error {
	if len(c.Except) == 0 {
		return nil
	}
	if c.Candidates == "" {
		return errors.New("--except needs --candidates, or it would list the files that were saved after the export: " + orphanProcedure)
	}
	candidates, err := os.Stat(c.Candidates)
	if err != nil {
		return fmt.Errorf("--candidates: %w", err)
	}
	if !candidates.Mode().IsRegular() {
		return fmt.Errorf("--candidates %s is not a regular file, so it may be newer than the export: %s", c.Candidates, orphanProcedure)
	}
	for _, path := range c.Except {
		export, err := statList(path)
		if err != nil {
			return fmt.Errorf("--except: %w", err)
		}
		if export.Mode().IsRegular() && candidates.ModTime().After(export.ModTime()) {
			return fmt.Errorf("--candidates %s was modified after --except %s, so it may have files that were saved after the export: %s", c.Candidates, path, orphanProcedure)
		}
	}
	return nil
}

// readCandidates returns the files in the first column of --candidates, or nil without that flag. With --except, it adds them to signatures.
func (c *ListCommand) readCandidates(settings *protocol.ImportSettings, signatures *signatureIndex) (*fileSet, error) {
	if c.Candidates == "" {
		return nil, nil
	}
	file, err := os.Open(c.Candidates)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	candidates, input := newFileSet(), newLineReader(file)
	for row := range input.listRows {
		id, err := input.parseWholeID(row.text)
		if err != nil {
			return nil, row.annotateError(err)
		}
		candidates.add(id, settings)
		if len(c.Except) > 0 {
			signatures.addID(id, settings)
		}
	}
	return candidates, input.Err()
}
