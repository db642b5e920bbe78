package metaserver

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/protocol"
)

const modelCapacity = 10_000 // Uploads per second.

var modelAddresses = []string{"a", "b", "c"}

// queueModel is volume servers with one queue, whose delay they learn when an upload ends.
type queueModel struct {
	shedder
	arrivalTimes []time.Time
	// reportingCount is the number of servers that report their delay.
	reportingCount int
	assignCount    int
}

type queueOutcome struct {
	savedCount, refusedCount int
	maxDelay                 time.Duration
}

func (m *queueModel) offerLoad(assignsPerSecond int, duration time.Duration) (outcome queueOutcome) {
	for step := range duration / time.Millisecond {
		time.Sleep(time.Millisecond)
		for range assignsPerSecond / 1000 {
			if m.admitAssign() != nil {
				outcome.refusedCount++
				continue
			}
			m.assignCount++
			m.recordAssign(modelAddresses[m.assignCount%len(modelAddresses)])
			m.arrivalTimes = append(m.arrivalTimes, time.Now())
		}
		delay, savedCount := time.Since(m.arrivalTimes[0]), min(len(m.arrivalTimes), modelCapacity/1000)
		m.arrivalTimes = m.arrivalTimes[savedCount:]
		outcome.savedCount, outcome.maxDelay = outcome.savedCount+savedCount, max(outcome.maxDelay, delay)
		if step%25 == 0 {
			for _, address := range modelAddresses[:m.reportingCount] {
				m.recordDelay(address, delay)
			}
		}
	}
	return outcome
}

func TestShedderHoldsAShortQueueAtFullThroughput(t *testing.T) {
	for _, loadFactor := range []int{2, 4} {
		synctest.Test(t, func(t *testing.T) {
			m := queueModel{reportingCount: 3}
			require.Zero(t, m.offerLoad(modelCapacity*9/10, 3*time.Second).refusedCount)
			require.Less(t, m.offerLoad(loadFactor*modelCapacity, 3*time.Second).maxDelay, time.Second)
			steady := m.offerLoad(loadFactor*modelCapacity, 10*time.Second)
			require.Greater(t, steady.savedCount, 10*modelCapacity*95/100)
			require.Less(t, steady.maxDelay, 100*time.Millisecond)
			m.offerLoad(modelCapacity/2, 2*time.Second)
			require.Zero(t, m.offerLoad(modelCapacity*9/10, time.Second).refusedCount, "the limit has ended")
		})
	}
}

func TestShedderIgnoresAMinorityOfSlowServers(t *testing.T) {
	for reportingCount := range 2 {
		synctest.Test(t, func(t *testing.T) {
			m := queueModel{reportingCount: reportingCount}
			require.Zero(t, m.offerLoad(2*modelCapacity, 3*time.Second).refusedCount)
		})
	}
}

func TestShedderForgetsServersThatStopReporting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := queueModel{reportingCount: 3}
		require.NotZero(t, m.offerLoad(2*modelCapacity, 3*time.Second).refusedCount)
		m.reportingCount = 0
		m.offerLoad(2*modelCapacity, 5*time.Second)
		require.Zero(t, m.offerLoad(2*modelCapacity, time.Second).refusedCount)
	})
}

func TestReportedDelaysShedHTTPAssigns(t *testing.T) {
	c := startTestCluster(t, 3)
	c.waitUntil("an assign is refused", func() bool {
		for _, server := range c.servers {
			call(c, 0, protocol.ReportDelay, &protocol.ReportDelayRequest{Address: server.request.Location.Address, DelayMicroseconds: 1e6})
		}
		for range 100 {
			if reply := c.sendOnce(0, http.MethodGet, "/dir/assign"); reply.Status != http.StatusOK {
				require.Equal(t, http.StatusServiceUnavailable, reply.Status)
				require.Equal(t, "1", reply.Header.Get("Retry-After"))
				return testutil.ToFloat64(c.nodes[0].metrics.shedAssigns) > 0
			}
		}
		return false
	})
}
