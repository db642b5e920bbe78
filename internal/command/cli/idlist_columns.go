package cli

import (
	"fmt"
	"iter"
	"net/url"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// idSeparatorSyntax matches what follows a volume id, also with the escapes of URLs, JSON and SQL dumps.
	idSeparatorSyntax = `(?:\\?[,/]|%2[CcFf])`
	// idSyntax matches every spelling of a file id.
	idSyntax = `(\d+)` + idSeparatorSyntax + `([[:xdigit:]]{9,24}(?:_\d+)?)`
	// quotedSyntax matches a quoted column of put's output, or of a CSV file.
	quotedSyntax = `"(?:[^"\\]|\\.|"")*"`
)

var (
	idPattern           = regexp.MustCompile(idSyntax)
	quotedColumnPattern = regexp.MustCompile(`^ *` + quotedSyntax)
	// csvColumnPattern matches a quoted column of RFC 4180, in which a backslash is no escape.
	csvColumnPattern = regexp.MustCompile(`^ *"(?:[^"]|"")*"`)
	// firstColumnPattern matches the first column and its separator, in a line without tabs.
	firstColumnPattern = regexp.MustCompile(`^ *(` + quotedSyntax + `|[^\s",;|?]*?` + idSyntax + `(?:\.\w+)?) *[,;|]`)
	// openEscapePattern matches the start of a numeric escape of a URL, JSON or a program's output, at the end of a text.
	openEscapePattern = regexp.MustCompile(`(?:%|\\[ux]?)[[:xdigit:]]{0,3}$`)
	// joinedRowPattern matches a column in which a file id or a URL directly follows a word, a quoted column or a byte order mark.
	joinedRowPattern = regexp.MustCompile(`^(.*\pL\d*?|.*\x{FEFF}|` + quotedSyntax + `)(?:https?://[^/]+/)?(\d{1,9},[[:xdigit:]]{9,24}(?:_\d+)?)$`)
	// originPattern matches the scheme and the host of a URL. The fileUrl of /submit has a host and no scheme.
	originPattern = regexp.MustCompile(`^(?i:https?://(?:[\w.:%~-]+@)?)?(?:[\pL\d][\pL\w.-]*|\[[\w:.%]+\])(?::\d+)?/`)
)

// splitFirstColumn returns the first column of line, the separator of its columns, and the text after that.
// The separator is a tab if the line has one, and otherwise the comma, semicolon or bar that follows the id.
func splitFirstColumn(line string) (column, separator, rest string) {
	line = strings.TrimPrefix(line, "\uFEFF")
	if column, rest, found := strings.Cut(line, "\t"); found {
		return unquoteID(column), "\t", rest
	}
	if match := firstColumnPattern.FindStringSubmatch(line); match != nil {
		end := len(match[0])
		return unquoteID(match[1]), line[end-1 : end], line[end:]
	}
	return unquoteID(line), "\t", ""
}

// unquoteID also removes the spaces inside the quotes, which no id has.
func unquoteID(column string) string { return strings.TrimSpace(unquoteColumn(column)) }

// unquoteColumn removes the spaces and the quotes around a column. It decodes backslashes only in text that put could have printed.
func unquoteColumn(text string) string {
	text = strings.TrimSpace(text)
	if unquoted, err := strconv.Unquote(text); err == nil && quoteText(unquoted) == text {
		return unquoted
	}
	if strings.HasPrefix(text, `"`) && quotedColumnPattern.FindString(text) == text {
		return strings.ReplaceAll(text[1:len(text)-1], `""`, `"`)
	}
	return text
}

// extractID returns the file id in an argument or in the first column of a line. Every form of a
// file's URL is accepted too. It returns other text unchanged, for the client to refuse.
func extractID(text string) string {
	if strings.ContainsAny(strings.TrimSpace(text), "\r\n") {
		return text
	}
	column, _, _ := splitFirstColumn(text)
	if id, err := parseColumnID(column); err == nil {
		return id.String()
	}
	return column
}

// parseColumnID parses a file id or a file's URL.
func parseColumnID(column string) (fileid.ID, error) {
	path, _, _ := strings.Cut(column, "?")
	for _, candidate := range []string{path, path[len(originPattern.FindString(path)):]} {
		candidate, _ = url.PathUnescape(candidate) // After an error it is empty, and no id.
		if id, _, err := httpapi.ParseFilePath(candidate); err == nil && !strings.HasPrefix(path, "//") {
			return id, nil
		}
	}
	return fileid.ParseAny(column)
}

// parseRowID returns the id of the one file that a line names. Other ids may follow only after a tab,
// since the line could otherwise be a list of files as well as a row.
func parseRowID(line string) (fileid.ID, error) {
	if id, err := fileid.ParseAny(line); err == nil {
		return id, nil
	}
	column, _, _ := splitFirstColumn(line)
	id, err := parseColumnID(column)
	if err != nil {
		return id, rpc.Errorf(rpc.InvalidArgument, "the first column is not a file id or a file's URL: %w", err)
	}
	beforeTab, _, _ := strings.Cut(line, "\t")
	for other := range findIDs(beforeTab) {
		if isAnotherFile(other, id) {
			return id, rpc.Errorf(rpc.InvalidArgument, "the file ids %s and %s share a line without a tab between them; expected one id on each line", id, other)
		}
	}
	return id, nil
}

// isAnotherFile reports whether other, which was found in the row of id, names a second file.
func isAnotherFile(other, id fileid.ID) bool {
	// Columns of numbers, such as a size and a time, can be spelled like an id of SeaweedFS.
	return other.Needle() != id.Needle() && (!other.IsNeedle || id.IsNeedle && strings.ContainsAny(other.String(), "abcdef"))
}

// checkJoinedRow serves the commands that use only the first column, which is id. It fails if a later
// column ends with the start of another row, as after cat of a list that has no final line break.
func checkJoinedRow(line string, id fileid.ID) error {
	_, rest, _ := strings.Cut(line, "\t")
	for column := range strings.SplitSeq(rest, "\t") {
		match := joinedRowPattern.FindStringSubmatch(column)
		if match == nil || openEscapePattern.MatchString(match[1]) || strings.HasSuffix(match[1][:len(match[1])-1], `\`) {
			continue
		}
		if other, err := fileid.ParseAny(match[2]); err == nil && isAnotherFile(other, id) {
			return rpc.Errorf(rpc.InvalidArgument, "the column %q ends with a file id that may start another row; add the missing line break, or remove the column", column)
		}
	}
	return nil
}

// findIDs returns everything in text that is spelled like a file id.
func findIDs(text string) iter.Seq[fileid.ID] {
	return func(yield func(fileid.ID) bool) {
		for rest := text; ; {
			match := idPattern.FindStringSubmatchIndex(rest)
			if match == nil {
				return
			}
			key := rest[match[4]:match[5]]
			for _, volume := range listVolumeSpellings(rest[:match[2]], rest[match[2]:match[3]]) {
				if id, err := fileid.ParseAny(volume + "," + key); err == nil && !yield(id) {
					return
				}
			}
			// After a port or another number, a long volume id is spelled like a key.
			if _, err := strconv.ParseUint(key, 10, 32); err == nil {
				rest = rest[match[4]:]
			} else {
				rest = rest[match[1]:]
			}
		}
	}
}

// listVolumeSpellings returns digits. If prefix ends inside an escape such as %22, it adds each suffix that can be a volume id.
func listVolumeSpellings(prefix, digits string) []string {
	const maxEscapeLength, maxVolumeLength = 6, 10
	spellings := []string{digits}
	if openEscapePattern.MatchString(prefix[max(len(prefix)-maxEscapeLength, 0):]) {
		for start := max(len(digits)-maxVolumeLength, 1); start < len(digits); start++ {
			spellings = append(spellings, digits[start:])
		}
	}
	return spellings
}

// parsePathColumn returns the second column of a line. Only after a tab can it have the escapes of put.
func parsePathColumn(line string) (string, error) {
	_, separator, rest := splitFirstColumn(line)
	pattern := csvColumnPattern
	if separator == "\t" {
		pattern = quotedColumnPattern
	}
	quoted := pattern.FindString(rest)
	unquoted, _, _ := strings.Cut(rest[len(quoted):], separator)
	switch column := strings.TrimSpace(quoted + unquoted); {
	case !utf8.ValidString(column):
		return "", fmt.Errorf("path %q is not UTF-8; save the list as UTF-8", column)
	case separator == "\t":
		return unquoteColumn(column), nil
	case quoted == "":
		return column, nil
	case strings.TrimSpace(unquoted) != "":
		return "", fmt.Errorf("path %q has text after its closing quote; double each quote inside a quoted column", column)
	default:
		return strings.ReplaceAll(column[1:len(column)-1], `""`, `"`), nil
	}
}

// extractRelativePath returns the path in the second column of a line, or else id. As tar
// does, it removes a leading slash and refuses a path that leaves the directory.
func extractRelativePath(line, id string) (string, error) {
	path, err := parsePathColumn(line)
	if err != nil {
		return "", rpc.Errorf(rpc.InvalidArgument, "%s: %w", id, err)
	}
	if path == "" || path == "-" {
		return id, nil
	}
	relative := strings.TrimLeft(path, "/")
	if !filepath.IsLocal(relative) || filepath.Clean(relative) == "." {
		return "", rpc.Errorf(rpc.InvalidArgument, "%s: path %q is not inside the output directory", id, path)
	}
	return relative, nil
}
