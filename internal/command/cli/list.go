package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/config"
)

// ListCommand is "smalti ls".
type ListCommand struct {
	Except          []string `env:"-" sep:"none" type:"rawpath" placeholder:"FILE" help:"Omit the files whose ids, in any spelling or column, are in this list; - is standard input. It may be repeated, and needs --candidates."`
	Candidates      string   `env:"-" type:"rawpath" placeholder:"FILE" help:"List only the files in this output of an earlier ls, which has ended before the export of the --except lists began."`
	Collection      *string  `env:"-" placeholder:"NAME" help:"List only the files of this collection."`
	Uncommitted     bool     `env:"-" xor:"kind" help:"List instead what failed uploads have left in sealed volumes. It gets 404, and keeps its space until it is deleted."`
	WithoutHolder   bool     `env:"-" xor:"kind" help:"List only the files of which no replica has a proven copy, apart from disks that are declared lost. Imported files are omitted."`
	AllowIncomplete bool     `env:"-" help:"Exit with 0 although the list may lack files."`
	config.Connection
}

// Help returns the details for --help.
func (*ListCommand) Help() string {
	return `It needs an admin token. A file of a batch is listed under its entry of the assign's "fids", not as fid or fid_N, so find orphans with --except and not by comparing text.

Examples:

    smalti ls | smalti get - -o backup/
    smalti ls > candidates.txt    # An hour later, export the application's ids to known-ids.txt.
    smalti ls --candidates candidates.txt --except known-ids.txt > orphans.txt`
}

// Run prints the ids.
func (c *ListCommand) Run(ctx context.Context) error {
	if err := c.checkListOrder(); err != nil {
		return MarkUsageError(err)
	}
	s, err := openSession(ctx, &c.Connection)
	if err != nil {
		return err
	}
	defer s.pool.Close()
	listing, err := listImports(ctx, s)
	if err != nil {
		return err
	}
	var filter listFilter
	if filter.collection, err = c.findCollection(ctx, s); err != nil {
		return err
	}
	if err := c.readLists(&filter, listing.Settings); err != nil {
		return err
	}
	if err := filter.omitted.verifyIDs(ctx, &c.Connection, listing.Imports); err != nil {
		return err
	}
	if err := c.omitFinishedUploads(ctx, s, filter.omitted, listing.Settings); err != nil {
		return err
	}
	gaps := listGaps{}
	switch {
	case c.Uncommitted, c.WithoutHolder:
	case len(c.Except) > 0 && len(listing.Imports) > 0 && !listing.Settings.IsFinished:
		fmt.Fprintln(os.Stderr, `Imported files are omitted until "smalti admin finish-import": any of them may be a chunk of a file that is not imported yet.`)
	default:
		gaps.addUnswitchedVolumes(listing.Settings, listing.Imports)
		imports, err := filter.selectImports(ctx, s, listing.Imports)
		if err != nil {
			return err
		}
		if err := listImportedFiles(ctx, &c.Connection, imports, filter, gaps); err != nil {
			return err
		}
	}
	if err := c.listNativeFiles(ctx, s, filter, gaps); err != nil || len(gaps) == 0 || c.AllowIncomplete {
		return err
	}
	return rpc.Errorf(rpc.Unavailable, "the list may be incomplete, for the reasons above; --allow-incomplete accepts that")
}

// listNativeFiles prints the ids that this cluster has assigned.
func (c *ListCommand) listNativeFiles(ctx context.Context, s *session, filter listFilter, gaps listGaps) error {
	procedure := protocol.ListFiles
	if c.Uncommitted {
		procedure = protocol.ListUncommittedFiles
	}
	var text []byte
	for request := (&protocol.ListFilesRequest{OmitsHeldFiles: c.WithoutHolder, Collection: filter.collection}); ; text = text[:0] {
		page, err := gaps.fetchPage(ctx, s, procedure, request)
		if err != nil {
			return err
		}
		if page.OmitsHeldFiles != request.OmitsHeldFiles {
			return errors.New("--without-holder needs this release on every metadata node")
		}
		gaps.addPage(page)
		for _, listed := range page.Volumes {
			for index, key := range listed.Keys {
				if id := (fileid.ID{Volume: listed.Volume, BaseKey: key, BatchCount: 1, MAC: listed.Macs[index]}); filter.includesFile(id) {
					text = append(id.Append(text), '\n')
				}
			}
		}
		if _, err := os.Stdout.Write(text); err != nil || page.NextStart == 0 {
			return err
		}
		request.Start = page.NextStart
	}
}

// readLists sets the candidates, the omitted files and the signatures of filter.
func (c *ListCommand) readLists(filter *listFilter, settings *protocol.ImportSettings) (err error) {
	if filter.candidates, err = c.readCandidates(settings, &filter.signatures); err != nil {
		return MarkUsageError(fmt.Errorf("--candidates %s: %w", c.Candidates, err))
	}
	filter.signatures.sortSignatures()
	filter.omitted = newFileSet()
	for _, path := range c.Except {
		if err := filter.omitted.addList(path, settings, &filter.signatures); err != nil {
			return MarkUsageError(fmt.Errorf("--except %s: %w", path, err))
		}
	}
	return nil
}

// searchRow adds or marks the files that findIDs may miss in a row whose first column is firstID.
func (s *fileSet) searchRow(text string, firstID fileid.ID, settings *protocol.ImportSettings, signatures *signatureIndex) {
	_, _, laterColumns := splitFirstColumn(text)
	for _, id := range findPossibleBatchIDs(laterColumns) {
		if !settings.IsReserved(id.Volume) {
			s.add(id, settings)
		}
	}
	if column, rest, _ := strings.Cut(text, "\t"); column == firstID.String() {
		text = rest
	}
	signatures.scanText(text)
	for id := range findPossibleIDs(text) {
		// The shared signature of a batch is not the one that ls prints.
		if id.BatchCount > 1 && !settings.IsReserved(id.Volume) && (id.MAC != firstID.MAC || id.BatchIndex != firstID.BatchIndex) {
			s.add(id, settings)
		}
	}
}

// addList adds the ids of every column. It refuses a line that does not start with an id, since its file would be listed as an orphan.
func (s *fileSet) addList(path string, settings *protocol.ImportSettings, signatures *signatureIndex) (err error) {
	file := os.Stdin
	if path != "-" {
		if file, err = os.Open(path); err != nil {
			return err
		}
		defer file.Close()
	}
	input, lastRow, lastID := newLineReader(file), listRow{}, fileid.ID{}
	for row := range input.listRows {
		id, err := parseRowID(row.text)
		if err == nil && id.IsNeedle && !settings.IsReserved(id.Volume) {
			err = id.NewNeedleError()
		}
		if err = cmp.Or(err, checkTruncatedIDs(row.text, settings)); err != nil {
			return row.annotateError(err)
		}
		if input.isUnterminated {
			if err := s.checkUnterminatedLine(row.text); err != nil {
				return row.annotateError(err)
			}
		}
		s.add(id, settings)
		s.searchRow(row.text, id, settings, signatures)
		lastRow, lastID = row, id
		for other := range findIDs(row.text) {
			if other != id {
				s.add(other, settings)
			}
		}
	}
	if _, digits, _ := strings.Cut(lastID.String(), ","); !settings.IsReserved(lastID.Volume) && !strings.Contains(strings.ToLower(lastRow.text), digits) {
		s.shortLastIDs = append(s.shortLastIDs, lastID)
	}
	if lastRow.lineNumber == 0 && input.Err() == nil {
		// A failed export leaves an empty list, and all of its files would be listed as orphans.
		return errors.New("the list has no file id; omit the flag if that is intended")
	}
	return input.Err()
}

type fileSet struct {
	// words has one word for 64 consecutive keys, because the keys of a volume are dense.
	words map[uint64]uint64
	// needleKeys has the keys of imported files, by volume.
	needleKeys map[uint32][]uint64
	// needleCookies is parallel to needleKeys until the listing sorts those.
	needleCookies map[uint32][]uint32
	// shortLastIDs are the ids that end a list and have fewer than 24 digits.
	shortLastIDs []fileid.ID
}

func newFileSet() *fileSet {
	return &fileSet{words: map[uint64]uint64{}, needleKeys: map[uint32][]uint64{}, needleCookies: map[uint32][]uint32{}}
}

func (s *fileSet) add(id fileid.ID, settings *protocol.ImportSettings) {
	if settings.IsReserved(id.Volume) {
		s.needleKeys[id.Volume] = append(s.needleKeys[id.Volume], id.Needle().Key)
		s.needleCookies[id.Volume] = append(s.needleCookies[id.Volume], id.Needle().Cookie)
	} else if !id.IsNeedle {
		s.words[protocol.PackFile(id.Volume, id.Key()/64)] |= 1 << (id.Key() % 64)
	}
}

func (s *fileSet) contains(id fileid.ID) bool {
	return s.words[protocol.PackFile(id.Volume, id.Key()/64)]>>(id.Key()%64)&1 != 0
}
