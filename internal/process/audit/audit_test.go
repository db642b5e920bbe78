package audit

import (
	"bytes"
	"context"
	"io"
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
			require.NoError(t, log.Record(context.Background(), event))
			require.LessOrEqual(t, time.Since(startTime), timeouts.Ping)
		}
		require.Less(t, log.pendingBytes.Load(), int64(maxPendingBytes+2*len(event.Key)))
	})
}
