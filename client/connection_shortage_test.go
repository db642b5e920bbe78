package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

func TestFailingDeleteFreesItsConnectionDuringAShortage(t *testing.T) {
	for name, test := range map[string]struct {
		kind                       callKind
		shortageStart, minDuration time.Duration
	}{
		"a delete during a shortage": {callDelete, 0, timeouts.Promised},
		"a delete before a shortage": {callDelete, 4 * time.Second, 4 * time.Second},
		"a delete without one":       {callDelete, time.Hour, DefaultRetryTimeout - timeouts.Promised},
		"a read during a shortage":   {callRead, 0, DefaultRetryTimeout - timeouts.Promised},
	} {
		synctest.Test(t, func(t *testing.T) {
			store, startTime := newGatewayClient(t), time.Now()
			store.WatchConnections(func() bool { return time.Since(startTime) >= test.shortageStart })
			err := store.retry(t.Context(), newFileScope(test.kind, fileid.ID{Volume: 1}), newFailingAttempt(timeouts.Request))
			require.ErrorIs(t, err, errNoReplica, name)
			require.GreaterOrEqual(t, time.Since(startTime), test.minDuration, name)
			require.Less(t, time.Since(startTime), test.minDuration+3*timeouts.Promised, name)
		})
	}
}
