package indexnode

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestWritesContinueWhileCommitsAreSlow(t *testing.T) {
	const maxTimeLag = 625 * time.Millisecond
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
	var writeErr error
	runClockSimulation(t, func(t *testing.T, s *clockSimulation) {
		gateway := s.startGateway(t)
		s.stopAndSlowNodes(2, 1, 500*time.Millisecond)
		time.Sleep(2 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		_, writeErr = gateway.ApplyOperation(ctx, newPut(s.bucketID, "photo", 1))
	})
	knownbug.ExpectFailure(t, "S3 and tus writes fail while the index's syncs take about half a second", "no majority of the index nodes has reported its clock", func(t require.TestingT) {
		require.NoError(t, writeErr)
	})
}
