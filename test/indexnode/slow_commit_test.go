package indexnode

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func TestWritesContinueWhileCommitsAreSlow(t *testing.T) {
	const maxTimeLag = 625 * time.Millisecond
	for _, faults := range []struct{ stoppedCount, slowCount int }{{2, 1}, {0, 5}} {
		for _, syncDelay := range []time.Duration{150 * time.Millisecond, 220 * time.Millisecond, 300 * time.Millisecond} {
			t.Run(fmt.Sprint(faults, syncDelay), func(t *testing.T) {
				runClockSimulation(t, func(t *testing.T, s *clockSimulation) {
					gateway := s.startGateway(t)
					for _, h := range s.hosts[:faults.stoppedCount] {
						h.crashNode(vfs.KeepUnsynced)
					}
					for _, h := range s.hosts[faults.stoppedCount:][:faults.slowCount] {
						h.disk.SetHook(func(operation vfs.Operation, _ string) error {
							if operation == vfs.OperationSync {
								time.Sleep(syncDelay)
							}
							return nil
						})
					}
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
