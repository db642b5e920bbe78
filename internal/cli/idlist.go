package cli

import (
	"bufio"
	"io"
	"net/url"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/mosaic-lens/smalti/internal/httpapi"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

// lineReader reads a list of file ids, such as the output of put. Each line has an id, an
// optional path and any further columns, separated by tabs.
type lineReader struct{ *bufio.Scanner }

func newLineReader(input io.Reader) lineReader {
	return lineReader{bufio.NewScanner(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))}
}

// listLines skips blank lines.
func (r lineReader) listLines(yield func(string) bool) {
	for r.Scan() {
		// With bare CR line ends, the other ids would be read as columns of the first.
		for line := range strings.SplitSeq(r.Text(), "\r") {
			if strings.TrimSpace(line) != "" && !yield(line) {
				return
			}
		}
	}
}

// extractColumn returns a column of line without the spaces and the quotes around it, or "" if there is none.
func extractColumn(line string, index int) string {
	columns := strings.Split(strings.TrimSpace(strings.TrimPrefix(line, "\uFEFF")), "\t")
	if index >= len(columns) {
		return ""
	}
	text := strings.TrimSpace(columns[index])
	if unquoted, err := strconv.Unquote(text); err == nil && strings.HasPrefix(text, `"`) {
		return unquoted
	}
	return text
}

// extractID returns the file id in an argument or in a line of put's output. Every form of a
// file's URL is accepted too. It returns other text unchanged, for the client to refuse.
func extractID(text string) string {
	text = extractColumn(text, 0)
	path, _, _ := strings.Cut(strings.TrimSpace(text), "?")
	if _, rest, hasScheme := strings.Cut(path, "://"); hasScheme {
		path = rest
	}
	path, _ = url.PathUnescape(path) // After an error it is empty, and no id.
	// The fileUrl of /submit has a host and no scheme.
	_, withoutHost, _ := strings.Cut(path, "/")
	for _, candidate := range []string{path, withoutHost} {
		if id, _, err := httpapi.ParseFilePath(candidate); err == nil {
			return id.String()
		}
	}
	return text
}

// extractRelativePath returns the path in a line of put's output, or else id. As tar
// does, it removes a leading slash and refuses a path that leaves the directory.
func extractRelativePath(line, id string) (string, error) {
	path := extractColumn(line, 1)
	if path == "" || path == "-" {
		return id, nil
	}
	relative := strings.TrimLeft(path, "/")
	if !filepath.IsLocal(relative) || filepath.Clean(relative) == "." {
		return "", rpc.Errorf(rpc.InvalidArgument, "%s: path %q is not inside the output directory", id, path)
	}
	return relative, nil
}
