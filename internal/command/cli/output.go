package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode/utf8"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// printJSON writes value as one line, with one system call.
func printJSON(value any) error { return json.NewEncoder(os.Stdout).Encode(value) }

// quoteText keeps text from users or peers on its line, and keeps escape sequences out of the terminal.
// It also quotes spaces at either end, which a reader of the output would trim.
func quoteText(text string) string {
	if quoted := strconv.Quote(text); quoted[1:len(quoted)-1] != text || strings.TrimSpace(text) != text {
		return quoted
	}
	return text
}

// quoteMessage is quoteText for a sentence that no program parses, so its quotation marks and backslashes need no escapes.
func quoteMessage(message string) string {
	if !utf8.ValidString(message) || strings.ContainsFunc(message, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return strconv.Quote(message)
	}
	return message
}

// table aligns rows in columns on standard output.
type table struct{ *tabwriter.Writer }

func newTable(headings ...any) table {
	t := table{tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)}
	if len(headings) > 0 {
		t.addRow(headings...)
	}
	return t
}

func (t table) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = quoteText(fmt.Sprint(cell))
	}
	fmt.Fprintln(t, strings.Join(texts, "\t"))
}

func isTerminal(file *os.File) bool { return term.IsTerminal(int(file.Fd())) }

// newProgressBar returns a bar that is visible only if standard error is a terminal. A negative total is unknown.
func newProgressBar(total int64, options ...progressbar.Option) *progressbar.ProgressBar {
	return progressbar.NewOptions64(total, append([]progressbar.Option{
		progressbar.OptionSetVisibility(isTerminal(os.Stderr)),
		progressbar.OptionSetWriter(os.Stderr),
		progressbar.OptionThrottle(100 * time.Millisecond),
		progressbar.OptionShowCount(),
		progressbar.OptionClearOnFinish(),
	}, options...)...)
}

// withBytes formats a progress bar's figures as sizes.
var withBytes = progressbar.OptionShowBytes(true)

// progressWriter advances a bar. It never fails, also past the bar's total.
type progressWriter struct{ bar *progressbar.ProgressBar }

func (w progressWriter) Write(data []byte) (int, error) {
	_ = w.bar.Add(len(data))
	return len(data), nil
}
