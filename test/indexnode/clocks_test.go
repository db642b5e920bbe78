package indexnode

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/index/indexnode"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// clockSimulation has five nodes with adjustable wall clocks.
type clockSimulation struct {
	*simulation
	t        *testing.T
	offsets  [5]atomic.Int64
	bucketID uint64
}

func runClockSimulation(t *testing.T, test func(*testing.T, *clockSimulation)) {
	runSimulation(t, 1, 5, indexnode.Limits{MemtableBytes: 256 << 10, CacheBytes: 1 << 20}, func(t *testing.T, base *simulation) {
		s := &clockSimulation{simulation: base, t: t}
		for index, h := range s.hosts {
			h.config.ReadWallClock = func() time.Time { return time.Now().Add(time.Duration(s.offsets[index].Load())) }
			h.restartOnDisk(h.disk)
		}
		s.bucketID = s.client.createBucket(t)
		time.Sleep(6 * time.Second)
		test(t, s)
	})
}

func (s *clockSimulation) setOffsets(offset time.Duration, nodeIndexes ...int) {
	for _, index := range nodeIndexes {
		s.offsets[index].Store(int64(offset))
	}
}

func (s *clockSimulation) stopNodes(nodeIndexes ...int) {
	for _, index := range nodeIndexes {
		s.hosts[index].crashNode(vfs.KeepUnsynced)
	}
}

// measureWriteTime returns the time that the index gives to a new write.
func (s *clockSimulation) measureWriteTime() time.Time {
	result, err := callWithRetries(s.t.Context(), s.client, indexrpc.Submit, s.client.openSession(s.t).newBatch(newPut(s.bucketID, "name", 1)))
	require.NoError(s.t, err)
	return time.UnixMilli(result.TimeMs)
}

func (s *clockSimulation) requireRightWriteTimes() {
	s.t.Helper()
	for range 3 {
		time.Sleep(7 * time.Second)
		writeTime := s.measureWriteTime()
		require.WithinRange(s.t, writeTime, time.Now().Add(-time.Second), time.Now())
	}
}

func TestWrongClocksAndStoppedNodesLeaveTheLogTimeRight(t *testing.T) {
	for name, faults := range map[string]struct {
		offset         time.Duration
		wrong, stopped []int
	}{
		"one slow, two stopped": {-4 * time.Minute, []int{0}, []int{3, 4}},
		"two slow, one stopped": {-4 * time.Minute, []int{0, 1}, []int{4}},
		"two slow, two stopped": {-48 * time.Hour, []int{0, 1}, []int{3, 4}},
		"two fast, two stopped": {48 * time.Hour, []int{0, 1}, []int{3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			runClockSimulation(t, func(_ *testing.T, s *clockSimulation) {
				s.setOffsets(faults.offset, faults.wrong...)
				s.stopNodes(faults.stopped...)
				s.requireRightWriteTimes()
				s.hosts[0].restartOnDisk(s.hosts[0].disk)
				s.requireRightWriteTimes()
			})
		})
	}
}

func TestJumpsOfStoppedNodesDoNotAddUp(t *testing.T) {
	runClockSimulation(t, func(_ *testing.T, s *clockSimulation) {
		for index := range 3 {
			s.setOffsets(60*24*time.Hour, index)
			s.requireRightWriteTimes()
			if index < 2 {
				s.stopNodes(index)
			}
		}
	})
}

func TestRestartedNodesWithDistantClocksWaitForAnotherNode(t *testing.T) {
	runClockSimulation(t, func(t *testing.T, s *clockSimulation) {
		s.stopNodes(0, 1, 2, 3, 4)
		s.setOffsets(48*time.Hour, 0, 1)
		for _, h := range s.hosts[:3] {
			h.startNode()
		}
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, s.hosts[2].node.CheckReady(t.Context()), "differ by 48h0m0s")
		s.hosts[3].startNode()
		s.hosts[4].startNode()
		s.requireRightWriteTimes()
	})
}

func TestWriteTimesAdvanceAfterABackwardCorrection(t *testing.T) {
	runClockSimulation(t, func(t *testing.T, s *clockSimulation) {
		s.setOffsets(20*time.Second, 0, 1, 2, 3, 4)
		time.Sleep(time.Second)
		previous := s.measureWriteTime()
		s.setOffsets(0, 0, 1, 2, 3, 4)
		for range 3 {
			time.Sleep(3 * time.Second)
			writeTime := s.measureWriteTime()
			require.Greater(t, writeTime.Sub(previous), 2*time.Second)
			previous = writeTime
		}
		time.Sleep(200 * time.Second)
		s.requireRightWriteTimes()
	})
}

func TestWriteTimesAdvanceAfterALargeBackwardCorrection(t *testing.T) {
	runClockSimulation(t, func(t *testing.T, s *clockSimulation) {
		s.setOffsets(time.Hour, 0, 1, 2, 3, 4)
		time.Sleep(time.Second)
		previous := s.measureWriteTime()
		s.setOffsets(0, 0, 1, 2, 3, 4)
		time.Sleep(10 * time.Second)
		require.Greater(t, s.measureWriteTime().Sub(previous), 5*time.Second)
	})
}

// setWitnessOffset gives each node, at its next start, volume servers whose clocks have offset.
func (s *clockSimulation) setWitnessOffset(offset *atomic.Int64) {
	for _, h := range s.hosts {
		h.config.HaveClocksReached = func(_ context.Context, minTime time.Time) (bool, error) {
			return time.Until(minTime) <= time.Duration(offset.Load()), nil
		}
	}
}

// createExpiringObject stores an object that a lifecycle rule expires after lifetime.
func (s *clockSimulation) createExpiringObject(lifetime time.Duration) {
	rule := &schema.LifecycleRule{Id: "expiry", IsEnabled: true, Prefix: "expiring", ExpireDateMs: time.Now().Add(lifetime).UnixMilli()}
	configuration := &schema.ConfigureBucket{
		BucketId: s.bucketID, ReplacesLifecycleRules: true, Config: &schema.BucketConfig{LifecycleRules: []*schema.LifecycleRule{rule}},
	}
	_, err := s.client.openSession(s.t).submitBatch(s.t.Context(), newPut(s.bucketID, "expiring", 1),
		&schema.Operation{Kind: &schema.Operation_ConfigureBucket{ConfigureBucket: configuration}},
		&schema.Operation{Kind: &schema.Operation_ChangeSettings{ChangeSettings: &schema.Settings{LifecycleDayMs: time.Minute.Milliseconds()}}})
	require.NoError(s.t, err)
}

func TestClockStepOnAllHostsExpiresNothingEarly(t *testing.T) {
	for name, faults := range map[string]struct{ restartsNodes, correctsClocks bool }{
		"running nodes": {}, "restarted nodes": {restartsNodes: true}, "corrected clocks": {correctsClocks: true},
	} {
		t.Run(name, func(t *testing.T) {
			runClockSimulation(t, func(t *testing.T, s *clockSimulation) {
				s.setWitnessOffset(&s.offsets[0])
				for _, h := range s.hosts {
					h.restartOnDisk(h.disk)
				}
				s.createExpiringObject(80 * time.Second)
				s.setOffsets(48*time.Hour, 0, 1, 2, 3, 4)
				for _, h := range s.hosts {
					if faults.restartsNodes {
						h.restartOnDisk(h.disk)
					}
				}
				time.Sleep(10 * time.Second)
				// The step may be the end of a suspension, after which an earlier time would backdate the write.
				require.WithinDuration(t, time.Now().Add(48*time.Hour), s.measureWriteTime(), time.Second)
				if faults.correctsClocks {
					s.setOffsets(0, 0, 1, 2, 3, 4)
				}
				time.Sleep(time.Minute)
				require.Len(t, s.client.listValues(t, s.bucketID, "expiring"), 1)
				time.Sleep(time.Minute)
				require.Empty(t, s.client.listValues(t, s.bucketID, "expiring"))
			})
		})
	}
}

func TestClockStepOnMostHostsLeavesExpiryAndWriteTimesRight(t *testing.T) {
	runClockSimulation(t, func(t *testing.T, s *clockSimulation) {
		s.setWitnessOffset(&s.offsets[0])
		for _, h := range s.hosts {
			h.restartOnDisk(h.disk)
		}
		s.requireRightWriteTimes()
		s.createExpiringObject(80 * time.Second)
		s.setOffsets(48*time.Hour, 0, 1, 2)
		time.Sleep(10 * time.Second)
		timeError := time.Until(s.measureWriteTime())
		time.Sleep(time.Minute)
		require.Len(t, s.client.listValues(t, s.bucketID, "expiring"), 1)
		time.Sleep(time.Minute)
		require.Empty(t, s.client.listValues(t, s.bucketID, "expiring"))
		knownbug.ExpectFailure(t, "The index adopts a wrong time that most hosts share", `is not less than "1m0s"`, func(t require.TestingT) {
			require.Less(t, timeError, time.Minute)
		})
	})
}

func TestRestartedNodesWithCloseWrongClocksLeaveTheLogTimeRight(t *testing.T) {
	for _, offsets := range [][2]time.Duration{{4 * time.Minute, 4 * time.Minute}, {-4 * time.Minute, -4 * time.Minute}, {-2 * time.Minute, 2 * time.Minute}} {
		runClockSimulation(t, func(_ *testing.T, s *clockSimulation) {
			s.stopNodes(0, 1, 2, 3, 4)
			s.setWitnessOffset(new(atomic.Int64))
			s.setOffsets(offsets[0], 0)
			s.setOffsets(offsets[1], 1)
			for _, h := range s.hosts[:3] {
				h.startNode()
			}
			s.requireRightWriteTimes()
		})
	}
}

func TestRestartedNodesWithCloseWrongClocksWaitForAVolumeServer(t *testing.T) {
	for _, offset := range []time.Duration{40 * time.Second, 4 * time.Minute, -4 * time.Minute} {
		runClockSimulation(t, func(t *testing.T, s *clockSimulation) {
			s.stopNodes(0, 1, 2, 3, 4)
			s.setOffsets(offset, 0, 1)
			time.Sleep(max(0, -offset)) // The slow clocks then show the log time, so their step needs no witness.
			var doWitnessesAnswer atomic.Bool
			for _, h := range s.hosts[:3] {
				h.config.HaveClocksReached = func(_ context.Context, minTime time.Time) (bool, error) {
					if !doWitnessesAnswer.Load() {
						return false, errStorageDown
					}
					return time.Until(minTime) <= 0, nil
				}
				h.startNode()
			}
			time.Sleep(10 * time.Second)
			require.ErrorContains(t, s.hosts[2].node.CheckReady(t.Context()), "disagree, which needs a volume server's clock")
			doWitnessesAnswer.Store(true)
			s.requireRightWriteTimes()
		})
	}
}

// Volume servers of release 0.4.0 must not stop the index during an upgrade.
func TestRestartedNodesTakeTheMedianIfVolumeServersReportNoClock(t *testing.T) {
	runClockSimulation(t, func(_ *testing.T, s *clockSimulation) {
		s.stopNodes(0, 1, 2, 3, 4)
		s.setOffsets(4*time.Minute, 0)
		for _, h := range s.hosts[:3] {
			h.config.HaveClocksReached = func(context.Context, time.Time) (bool, error) { return false, indexnode.ErrClocksUnsupported }
			h.startNode()
		}
		s.requireRightWriteTimes()
	})
}
