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

	"github.com/mosaic-lens/smalti/internal/net/rpc"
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
		require.Equal(t, acceptedCount, lineCount)
	})
}

func TestFailingStreamRefusesRequestsUntilItsBacklogIsWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := new(limitedOutput)
		log, event := NewStreamLog(output, prometheus.NewRegistry()), Event{Action: "DeleteObject", Key: strings.Repeat("k", 1<<20)}
		const acceptedCount = maxPendingBytes >> 20
		for range acceptedCount {
			require.NoError(t, log.Record(t.Context(), event))
		}
		require.Equal(t, rpc.Unavailable, rpc.CodeOf(log.Record(t.Context(), event)))
		synctest.Wait()
		output.capacity = 2 * maxPendingBytes
		require.Error(t, log.Record(t.Context(), event))
		synctest.Wait()
		require.NoError(t, log.Record(t.Context(), event))
		require.Equal(t, acceptedCount+1, bytes.Count(output.text, []byte(event.Action)))
	})
}

func TestFlushWritesTheBacklogOrFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := new(limitedOutput)
		log := NewStreamLog(output, prometheus.NewRegistry())
		require.NoError(t, log.Record(t.Context(), Event{Action: "DeleteObject"}))
		require.ErrorIs(t, log.Flush(), io.ErrShortWrite)
		output.capacity = 1 << 10
		require.NoError(t, log.Flush())
		require.Contains(t, string(output.text), "DeleteObject")
	})
}

func TestAcceptedRecordIsWrittenBeforeItsProcessCanBeKilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := new(limitedOutput)
		err := NewStreamLog(output, prometheus.NewRegistry()).Record(t.Context(), Event{Action: "DeleteObject"})
		knownbug.ExpectFailure(t, "Audit records on standard error can be lost", "was accepted without a line", func(t require.TestingT) {
			require.True(t, err != nil || len(output.text) > 0, "the delete was accepted without a line")
		})
	})
}
