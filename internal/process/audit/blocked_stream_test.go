package audit

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestBlockedStreamLosesNoAcceptedRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		log, event := NewStreamLog(writer, prometheus.NewRegistry()), Event{Action: "DeleteObject", Key: strings.Repeat("k", 1<<20)}
		acceptedCount := 0
		for range maxPendingBytes/len(event.Key) + 4 {
			if log.Record(t.Context(), event) == nil {
				acceptedCount++
			}
		}
		time.AfterFunc(time.Minute, func() { _ = writer.Close() })
		output, err := io.ReadAll(reader)
		require.NoError(t, err)
		lineCount := bytes.Count(output, []byte(event.Action))
		require.Positive(t, lineCount)
		knownbug.ExpectFailure(t, "Audit records on standard error can be lost", "is not greater than or equal to", func(t require.TestingT) {
			require.GreaterOrEqual(t, lineCount, acceptedCount)
		})
	})
}
