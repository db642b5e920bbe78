package node

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockedLogKeepsItsFirstLinesAndCountsTheRest(t *testing.T) {
	writer := newLogWriter()
	for range maxQueuedLineCount + 7 {
		_, _ = io.WriteString(writer, "line\n")
	}
	close(writer.queue)
	var output strings.Builder
	var droppedCount int64
	writer.copyLines(&output, func(lineCount int64) { droppedCount += lineCount })
	require.Equal(t, strings.Repeat("line\n", maxQueuedLineCount), output.String())
	require.EqualValues(t, 7, droppedCount)
}
