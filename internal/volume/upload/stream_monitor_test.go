package upload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/net/dial"
)

func TestMonitorEndsOnlyStreamsWithoutProgress(t *testing.T) {
	for name, test := range map[string]struct {
		wasIdle       bool
		state         dial.SendState
		bytesPerCheck uint64
		expected      time.Duration
	}{
		"dead pooled stream":   {wasIdle: true, state: dial.SendState{IsRetransmitting: true}, expected: deadIdleStreamTimeout},
		"cut during a write":   {state: dial.SendState{IsRetransmitting: true}, expected: deadStreamTimeout},
		"cut before an answer": {state: dial.SendState{IsProbing: true}, expected: deadStreamTimeout},
		"paused peer":          {wasIdle: true, expected: replicaTimeout},
		"full link":            {wasIdle: true, state: dial.SendState{IsRetransmitting: true}, bytesPerCheck: 1, expected: time.Hour},
	} {
		monitor, elapsed := newStreamMonitor(nil, test.wasIdle), checkInterval
		for ; elapsed < time.Hour && monitor.recordState(test.state) == nil; elapsed += checkInterval {
			test.state.AcknowledgedBytes += test.bytesPerCheck
		}
		require.Equal(t, test.expected, elapsed, name)
	}
}
