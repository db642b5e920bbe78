package cli

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// lineReader reads a list of file ids, such as the output of put. Each line has an id, an
// optional path and any further columns.
type lineReader struct {
	scanner *bufio.Scanner
	// lineNumber is that of the last line read.
	lineNumber int
	// isUnterminated is true if that line had no line break.
	isUnterminated bool
	quoteErr       error
}

func newLineReader(input io.Reader) *lineReader {
	scanner := bufio.NewScanner(transform.NewReader(input, textunicode.BOMOverride(transform.Nop)))
	reader := &lineReader{scanner: scanner}
	scanner.Split(func(data []byte, atEOF bool) (advance int, line []byte, err error) {
		if advance, line, err = scanLine(data, atEOF); advance > 0 {
			reader.isUnterminated = advance == len(line)
		}
		return advance, line, err
	})
	return reader
}

// scanLine is bufio.ScanLines, except that a bare CR ends a line too.
func scanLine(data []byte, atEOF bool) (advance int, line []byte, err error) {
	if index := bytes.IndexAny(data, "\r\n"); index >= 0 && data[index] == '\r' && index+1 < len(data) && data[index+1] != '\n' {
		return index + 1, data[:index], nil
	}
	return bufio.ScanLines(data, atEOF)
}

// listLines skips lines that have only empty columns. It ends at a quoted column that spans lines, whose text would be read as rows.
func (r *lineReader) listLines(yield func(string) bool) {
	// After a read error, Scan still returns the incomplete last line, which can be another file's id.
	for r.scanner.Scan() && r.scanner.Err() == nil {
		r.lineNumber++
		line := strings.TrimPrefix(r.scanner.Text(), "\uFEFF")
		if hasUnclosedQuote(line) {
			r.quoteErr = rpc.Errorf(rpc.InvalidArgument, "line %d: a quoted column does not end on its line, so the rest of the list was not read", r.lineNumber)
			return
		}
		if strings.ContainsFunc(line, isColumnText) && !yield(line) {
			return
		}
	}
}

func isColumnText(character rune) bool {
	return !unicode.IsSpace(character) && !strings.ContainsRune(`,;|"`, character)
}

var (
	openingQuotePattern = regexp.MustCompile(`(^|[\t,;|]) *"`)
	escapeRemover       = strings.NewReplacer(`\\`, "", `\"`, "")
)

func hasUnclosedQuote(line string) bool {
	return strings.Count(escapeRemover.Replace(line), `"`)%2 == 1 && openingQuotePattern.MatchString(line)
}

// listRow is a line of a list that is not blank.
type listRow struct {
	lineNumber int
	text       string
}

func (r *lineReader) listRows(yield func(listRow) bool) {
	r.listLines(func(line string) bool { return yield(listRow{r.lineNumber, line}) })
}

// parseWholeID is parseRowID for the last line read. It refuses an id that may be truncated, which can be the valid spelling of another key.
func (r *lineReader) parseWholeID(line string) (fileid.ID, error) {
	id, err := parseRowID(line)
	if err == nil && r.isUnterminated && (id.IsNeedle || !strings.Contains(line, id.String())) {
		err = fmt.Errorf("%q may be a truncated file id; end a complete list with a line break", line)
	}
	return id, err
}

// annotateError adds the line number, if it is not 0, to err, which may be nil.
func (r listRow) annotateError(err error) error {
	if err == nil || r.lineNumber == 0 {
		return err
	}
	return fmt.Errorf("line %d: %w", r.lineNumber, err)
}

// Err returns why the list was not read to its end, or nil.
func (r *lineReader) Err() error {
	switch err := r.scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return rpc.Errorf(rpc.InvalidArgument, "line %d exceeds %d bytes, so the rest of the list was not read; expected one file id on each line", r.lineNumber+1, bufio.MaxScanTokenSize)
	case err != nil:
		return fmt.Errorf("read line %d: %w", r.lineNumber+1, err)
	}
	return r.quoteErr
}
