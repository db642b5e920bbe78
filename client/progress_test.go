package client

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/net/dial"
)

func TestTransferIsBoundedByItsOwnProgress(t *testing.T) {
	const never = time.Hour
	errPing := errors.New("the send queue is full")
	unrepeatable := &source{tail: &spool{}}
	unrepeatable.tail.loss.Store(&errPing)
	for name, test := range map[string]struct {
		upload                           *source
		sourceEventCount                 uint64
		isAcknowledged, isRetransmitting bool
		failedRoundCount                 int
		pingErr                          error
		expected                         time.Duration
	}{
		"full link":                {upload: &source{}, sourceEventCount: 2, isAcknowledged: true, pingErr: errPing, expected: never},
		"slow source":              {upload: &source{}, sourceEventCount: 3, expected: never},
		"paused server":            {pingErr: errPing, expected: 700 * time.Millisecond},
		"paused server, no spool":  {upload: unrepeatable, sourceEventCount: 2, pingErr: errPing, expected: 30200 * time.Millisecond},
		"all replicas were silent": {failedRoundCount: 1, pingErr: errPing, expected: 2500 * time.Millisecond},
		"dropped connection":       {isRetransmitting: true, expected: 2 * time.Second},
		"connection is not served": {expected: 10 * time.Second},
		"no reply to an upload":    {upload: &source{}, sourceEventCount: 2, expected: 40100 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			monitor, state := progressMonitor{upload: test.upload, failedRoundCount: test.failedRoundCount}, dial.SendState{AcknowledgedBytes: 1, IsRetransmitting: test.isRetransmitting}
			monitor.sourceEventCount.Store(test.sourceEventCount)
			elapsed := pingInterval
			for ; elapsed < never && monitor.check(state, func(time.Duration) error { return test.pingErr }) == nil; elapsed += pingInterval {
				if synctest.Wait(); test.isAcknowledged {
					state.AcknowledgedBytes++
				}
			}
			require.Equal(t, test.expected, elapsed, name)
		})
	}
}

func TestLongUploadOutlastsRetransmissionsOnACongestedLink(t *testing.T) {
	monitor, state := progressMonitor{upload: &source{}, linkDelay: time.Second}, dial.SendState{}
	for elapsed := time.Duration(0); elapsed < 80*time.Second; elapsed += pingInterval {
		if state.IsRetransmitting = elapsed > time.Minute; !state.IsRetransmitting {
			state.AcknowledgedBytes++
		}
		require.NoError(t, monitor.check(state, func(time.Duration) error { return nil }))
	}
}
