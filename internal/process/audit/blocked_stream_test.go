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
)

func TestRequestIsRefusedUnlessItsRecordIsWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		log, event := NewStreamLog(writer, prometheus.NewRegistry()), Event{Action: "DeleteObject"}
		require.Equal(t, rpc.Unavailable, rpc.CodeOf(log.Record(t.Context(), event)), "with a blocked output")
		require.NoError(t, reader.Close())
		require.Equal(t, rpc.Unavailable, rpc.CodeOf(log.Record(t.Context(), event)), "with a closed output")
	})
}

func TestStreamRecoversFromAFullBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := new(limitedOutput)
		log, event := NewStreamLog(output, prometheus.NewRegistry()), Event{Action: "ExpireObject", Key: strings.Repeat("k", 1<<20)}
		const keptCount = maxPendingBytes >> 20
		for range 2 * keptCount {
			log.RecordSystemEvents(event)
			synctest.Wait()
		}
		output.capacity = 2 * maxPendingBytes
		require.Error(t, log.Record(t.Context(), event))
		synctest.Wait()
		require.NoError(t, log.Record(t.Context(), event))
		require.Equal(t, keptCount+1, bytes.Count(output.text, []byte(event.Action)))
	})
}

func TestFlushWritesTheBacklogOrFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := new(limitedOutput)
		log := NewStreamLog(output, prometheus.NewRegistry())
		log.RecordSystemEvents(Event{Action: "ExpireObject"})
		require.ErrorIs(t, log.Flush(), io.ErrShortWrite)
		output.capacity = 1 << 10
		require.NoError(t, log.Flush())
		require.Contains(t, string(output.text), "ExpireObject")
	})
}

func TestProblemLastsUntilARecordIsWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := new(limitedOutput)
		log := NewStreamLog(output, prometheus.NewRegistry())
		require.Error(t, log.Record(t.Context(), Event{Action: "DeleteObject"}))
		for range 2 {
			require.Contains(t, log.DescribeProblem(), io.ErrShortWrite.Error())
			synctest.Wait()
		}
		output.capacity = 1 << 10
		log.DescribeProblem()
		synctest.Wait()
		require.Empty(t, log.DescribeProblem())
	})
}

func TestBlockedOutputIsAProblem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		defer reader.Close()
		log := NewStreamLog(writer, prometheus.NewRegistry())
		log.RecordSystemEvents(Event{Action: "ExpireObject"})
		time.Sleep(time.Minute)
		require.Contains(t, log.DescribeProblem(), "blocked")
	})
}
