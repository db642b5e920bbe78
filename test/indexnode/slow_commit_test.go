package indexnode

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

const maxTimeLag = 625 * time.Millisecond

func TestWritesContinueWhileCommitsAreSlow(t *testing.T) {
	for _, faults := range []struct{ stoppedCount, slowCount int }{{2, 1}, {0, 5}} {
		for _, syncDelay := range []time.Duration{150 * time.Millisecond, 220 * time.Millisecond, 300 * time.Millisecond} {
			t.Run(fmt.Sprint(faults, syncDelay), func(t *testing.T) {
				runClockSimulation(t, func(t *testing.T, s *clockSimulation) {
					gateway := s.startGateway(t)
					s.stopAndSlowNodes(faults.stoppedCount, faults.slowCount, syncDelay)
					for _, idleTime := range []time.Duration{2 * time.Second, 0, 0, 0, 7 * time.Second, 0, time.Second} {
						time.Sleep(idleTime)
						startTime := time.Now()
						ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
						result, err := gateway.ApplyOperation(ctx, newPut(s.bucketID, "photo", 1))
						cancel()
						require.NoError(t, err)
						require.WithinRange(t, time.UnixMilli(result.TimeMs), startTime.Add(-maxTimeLag), time.Now())
					}
				})
			})
		}
	}
}

func (s *clockSimulation) stopAndSlowNodes(stoppedCount, slowCount int, syncDelay time.Duration) {
	for _, h := range s.hosts[:stoppedCount] {
		h.crashNode(vfs.KeepUnsynced)
	}
	for _, h := range s.hosts[stoppedCount:][:slowCount] {
		h.disk.SetHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationSync {
				time.Sleep(syncDelay)
			}
			return nil
		})
	}
}

func TestWritesContinueWhileSyncsTakeHalfASecond(t *testing.T) {
	for _, faults := range []struct{ stoppedCount, slowCount int }{{2, 1}, {0, 5}} {
		for _, syncDelay := range []time.Duration{500 * time.Millisecond, 650 * time.Millisecond} {
			t.Run(fmt.Sprint(faults, syncDelay), func(t *testing.T) {
				runClockSimulation(t, func(t *testing.T, s *clockSimulation) {
					gateway := s.startGateway(t)
					s.stopAndSlowNodes(faults.stoppedCount, faults.slowCount, syncDelay)
					for _, idleTime := range []time.Duration{2 * time.Second, 0, 7 * time.Second} {
						time.Sleep(idleTime)
						startTime := time.Now()
						ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
						result, err := gateway.ApplyOperation(ctx, newPut(s.bucketID, "photo", 1))
						cancel()
						require.NoError(t, err)
						require.WithinRange(t, time.UnixMilli(result.TimeMs), startTime.Add(-maxTimeLag), time.Now())
						t.Log("the write took", time.Since(startTime))
					}
				})
			})
		}
	}
}
