package cluster

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/stretchr/testify/require"
)

const (
	logTailLineCount   = 15
	maxPrintedLogCount = 24
	crashExcerptSize   = 4096
)

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)

// listLogs returns the paths of the supervisor's and the nodes' logs.
func (c *Cluster) listLogs() []string {
	top, _ := filepath.Glob(filepath.Join(c.Directory, "*.log"))
	nested, _ := filepath.Glob(filepath.Join(c.Directory, "logs", "*.log"))
	return slices.Concat(top, nested)
}

// inspectLogs fails the test if a log shows a crash. After any failure, it
// prints the end of each log and copies the logs to a directory that stays.
func (c *Cluster) inspectLogs() {
	paths := c.listLogs()
	logs := make([][]byte, len(paths))
	for i, path := range paths {
		log, err := os.ReadFile(path)
		require.NoError(c.t, err)
		logs[i] = log
		if match := crashPattern.FindIndex(log); match != nil {
			c.t.Errorf("%s shows a crash:\n%s", filepath.Base(path), log[match[0]:min(len(log), match[0]+crashExcerptSize)])
		}
	}
	if !c.t.Failed() {
		return
	}
	directory, err := os.MkdirTemp("", "smalti-logs-")
	require.NoError(c.t, err)
	for i, path := range paths {
		require.NoError(c.t, os.WriteFile(filepath.Join(directory, filepath.Base(path)), logs[i], 0o644))
		if i < maxPrintedLogCount {
			c.t.Logf("end of %s:\n%s", filepath.Base(path), getLastLines(logs[i], logTailLineCount))
		}
	}
	c.t.Logf("the full logs are in %s", directory)
}

func getLastLines(text []byte, lineCount int) []byte {
	lines := bytes.SplitAfter(text, []byte("\n"))
	return bytes.Join(lines[max(0, len(lines)-lineCount-1):], nil)
}
