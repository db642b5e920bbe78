package dial

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestLinkDelayNeedsCongestionAtMostPeers(t *testing.T) {
	const base = time.Millisecond
	var (
		healthy = SendState{DeliveredCount: 1000, LostCount: 10, RoundTrip: base, MinRoundTrip: base}
		paused  = SendState{DeliveredCount: 100, RoundTrip: 41 * base, MinRoundTrip: base}
		dead    = SendState{LostCount: 100, RoundTrip: base, MinRoundTrip: base}
		distant = SendState{DeliveredCount: 100, RoundTrip: 200 * base, MinRoundTrip: 200 * base}
		queued  = SendState{DeliveredCount: 5, RoundTrip: 301 * base, MinRoundTrip: base}
		gap     = SendState{DeliveredCount: 1000, OutOfOrderCount: 100, RoundTrip: base, MinRoundTrip: base}
		lossy   = SendState{DeliveredCount: 100, LostCount: 10, RoundTrip: base, MinRoundTrip: base}
	)
	for name, test := range map[string]struct {
		peers    []SendState
		expected time.Duration
	}{
		"paused peers":       {[]SendState{paused, paused}, 0},
		"one gap each":       {[]SendState{gap, gap}, 0},
		"dead peers":         {[]SendState{dead, dead}, 0},
		"distant peers":      {[]SendState{distant, distant}, 0},
		"one degraded peer":  {[]SendState{lossy, dead}, 0},
		"two degraded peers": {[]SendState{lossy, queued, healthy, healthy}, 0},
		"long queue":         {[]SendState{queued, queued}, 2400 * time.Millisecond},
		"short queue":        {[]SendState{lossy, lossy, healthy}, 5 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			var link Link
			for index, state := range test.peers {
				link.Record(strconv.Itoa(index), SendState{}, state)
			}
			assert.Equal(t, test.expected, link.GetSharedDelay(), name)
			time.Sleep(historySeconds * time.Second)
			assert.False(t, link.IsCongested(), name)
		})
	}
}
