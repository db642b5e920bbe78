package node

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/stagetrace"
)

func TestSlowRequestIsLoggedWithItsStagesAndTheStealTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var recorder stagetrace.Recorder
		runRequest := func(operation string, stage stagetrace.Stage, duration time.Duration) {
			trace := stagetrace.New(t.Context())
			span := stagetrace.StartSpan(context.WithoutCancel(trace), stage)
			time.Sleep(duration)
			span.End()
			recorder.RecordRequest(trace, operation)
		}
		go runRequest("Get", stagetrace.Metadata, 100*time.Millisecond)
		go runRequest("Put", stagetrace.Metadata, 2500*time.Millisecond)
		go runRequest("POST", stagetrace.Client, 5*time.Second)

		var output strings.Builder
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		startTime := time.Now()
		logSlowRequests(ctx, slog.New(slog.NewTextHandler(&output, nil)), &recorder, func() hostSample {
			seconds := time.Since(startTime).Seconds()
			return hostSample{time: time.Now(), totalSeconds: 4 * seconds, stealSeconds: seconds}
		})
		require.Equal(t, 1, strings.Count(output.String(), "\n"))
		require.Regexp(t, `operation=Put .* delay=2.5s slow_count=1 stage.metadata=2.5s host.process_pause=0s host.steal_percent=25 `, output.String())
	})
}
