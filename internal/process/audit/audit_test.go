package audit

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestCallsAreRecordedWithoutSecrets(t *testing.T) {
	var output bytes.Buffer
	log := NewStreamLog(&output, prometheus.NewRegistry())
	require.NoError(t, log.RecordCall(t.Context(), "ListCollections", new(protocol.Empty)))
	require.NoError(t, log.RecordCall(t.Context(), "ConfigureCollection", &protocol.ConfigureCollectionRequest{
		Name: "a\nb", ReadKey: "secret 1", PreviousReadKey: "secret 2", TokenChange: &protocol.NamedTokenChange{Created: &protocol.NamedToken{Name: "bob", Hash: []byte("abc")}},
	}))
	log.batches.Wait()
	_, fields, _ := strings.Cut(output.String(), ",")
	require.Equal(t, `"msg":"audit","caller":"system","action":"ConfigureCollection",`+
		`"details":{"name":"a\nb","readKey":"redacted","previousReadKey":"redacted","tokenChange":{"created":{"name":"bob"}}}}`+"\n", fields)
}

func TestBlockedStreamBoundsDelayAndMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		defer reader.Close()
		log, event := NewStreamLog(writer, prometheus.NewRegistry()), Event{Action: "DeleteObject", Key: strings.Repeat("k", 1<<20)}
		for range 2 * maxPendingBytes / len(event.Key) {
			startTime := time.Now()
			require.ErrorContains(t, log.Record(context.Background(), event), "write the audit log to standard error")
			require.LessOrEqual(t, time.Since(startTime), timeouts.Request)
		}
		require.Less(t, log.pendingBytes.Load(), int64(maxPendingBytes+2*len(event.Key)))
	})
}

func TestRecordAfterARestartStartsANewLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.log")
	require.NoError(t, os.WriteFile(path, []byte(`{"time":"20`), 0o600))
	log, err := OpenFileLog(path, prometheus.NewRegistry())
	require.NoError(t, err)
	for range 2 {
		require.NoError(t, log.Record(t.Context(), Event{Action: "DeleteFile"}))
	}
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Regexp(t, `^{"time":"20\n({"time":[^{\n]*"DeleteFile"}\n){2}$`, string(text))
}

// limitedOutput fails once it has capacity bytes.
type limitedOutput struct {
	text     []byte
	capacity int
}

func (o *limitedOutput) Write(content []byte) (int, error) {
	count := min(len(content), o.capacity-len(o.text))
	if o.text = append(o.text, content[:count]...); count < len(content) {
		return count, io.ErrShortWrite
	}
	return count, nil
}

func TestStreamWritesSkippedRecordsOnceItWorksAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := &limitedOutput{capacity: 10}
		log := NewStreamLog(output, prometheus.NewRegistry())
		log.RecordSystemEvents(Event{Action: "First"})
		synctest.Wait()
		log.RecordSystemEvents(Event{Action: "Second"})
		synctest.Wait()
		output.capacity = 1 << 20
		require.NoError(t, log.Record(t.Context(), Event{Action: "Third"}))
		require.Regexp(t, `^.{10}\n{"time".*"First"}\n{"time".*"Second"}\n{"time".*"Third"}\n$`, string(output.text))
	})
}
