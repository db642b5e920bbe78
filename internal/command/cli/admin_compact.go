package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// maxCompactionTargetCount keeps a request far below the size limit of a frame.
	maxCompactionTargetCount = 20_000
	maxPrintedReplicaCount   = 1000
	// erasureTimeout is how long the command waits without progress. It exceeds the interval at which servers erase retired replicas and displaced copies.
	erasureTimeout = 45 * time.Second
	// maxStalledPassCount allows for the passes that only finish an interrupted compaction.
	maxStalledPassCount = 2
)

type compactCommand struct {
	Volume     uint32  `arg:"" optional:"" help:"Only this volume."`
	MinGarbage float64 `env:"-" placeholder:"FRACTION" help:"Skip the replicas with a smaller fraction of garbage, whose deleted bytes then remain."`
	DryRun     bool    `env:"-" help:"Print the plan and compact nothing."`
}

// Run asks the volume servers what remains. Their reports in the metadata lag, and omit retired replicas.
func (c *compactCommand) Run(ctx context.Context, s *adminSession) error {
	if _, err := c.listTargets(ctx, s); err != nil { // It validates the arguments.
		return err
	}
	// The servers must be searched after the index has deleted its files.
	inspection, indexObstacle := newClusterInspection(c.Volume), c.findIndexObstacle(ctx, s)
	if err := inspection.inspectCluster(ctx, s); err != nil {
		return err
	}
	summary := inspection.summarizeContents(c.MinGarbage)
	if err := s.printCompactionPlan(summary.due); err != nil || c.DryRun {
		printObstacles(summary.obstacles)
		return err
	}
	// A shard may have been written to a server since that was found clean, so the last step is a search that finds no work.
	for summary.countPending() > 0 {
		if remaining, err := c.compactInspected(ctx, s, inspection); err != nil {
			printObstacles(remaining.obstacles)
			return err
		} else if remaining.countPending() > 0 {
			return c.reportCompaction(s, remaining, indexObstacle)
		}
		if err := inspection.inspectCluster(ctx, s); err != nil {
			return err
		}
		summary = inspection.summarizeContents(c.MinGarbage)
	}
	return c.reportCompaction(s, summary, indexObstacle)
}

// compactInspected returns once nothing that inspection has found is pending, or after erasureTimeout without progress.
func (c *compactCommand) compactInspected(ctx context.Context, s *adminSession, inspection *clusterInspection) (inspectionSummary, error) {
	summary, stalledPassCount := inspection.summarizeContents(c.MinGarbage), 0
	for progressTime := time.Now(); summary.countPending() > 0 && time.Since(progressTime) < erasureTimeout; {
		hasCompacted, err := c.runPass(ctx, s, summary.due)
		if err != nil {
			return summary, err
		}
		if !hasCompacted && !async.Sleep(ctx, pollInterval) {
			return inspectionSummary{}, errInterrupted
		}
		previousCount := summary.countPending()
		inspection.inspectServers(ctx, s.pool)
		if summary = inspection.summarizeContents(c.MinGarbage); summary.countPending() < previousCount {
			progressTime, stalledPassCount = time.Now(), 0
		} else if hasCompacted && stalledPassCount < maxStalledPassCount {
			progressTime, stalledPassCount = time.Now(), stalledPassCount+1
		}
	}
	return summary, nil
}

func (c *compactCommand) listTargets(ctx context.Context, s *adminSession) ([]*protocol.CompactionTarget, error) {
	plan, err := callProcedure(ctx, s.session, protocol.Compact, &protocol.CompactRequest{Volume: c.Volume, MinGarbageRatio: c.MinGarbage, DryRun: true})
	return plan.GetTargets(), err
}

// runPass compacts once each volume of due whose garbage the metadata nodes know of.
func (c *compactCommand) runPass(ctx context.Context, s *adminSession, due []*protocol.Compaction) (hasCompacted bool, err error) {
	if len(due) == 0 {
		return false, nil
	}
	remaining, err := c.listTargets(ctx, s)
	remaining = slices.DeleteFunc(remaining, func(target *protocol.CompactionTarget) bool {
		_, isDue := slices.BinarySearchFunc(due, target.Volume, func(replica *protocol.Compaction, volume uint32) int { return cmp.Compare(replica.Volume, volume) })
		return !isDue
	})
	if len(remaining) == 0 {
		return false, err
	}
	var failedCount uint32
	var firstFailure *protocol.Compaction
	// Each call starts as many compactions as the limits per disk allow.
	return true, waitForCompletion(ctx, func() (progress, error) {
		request := &protocol.CompactRequest{MinGarbageRatio: c.MinGarbage, Targets: remaining[:min(len(remaining), maxCompactionTargetCount)]}
		response, err := callProcedure(ctx, s.session, protocol.Compact, request)
		if err != nil {
			return progress{}, err
		}
		unsent := remaining[len(request.Targets):]
		remaining = append(response.Targets, unsent...)
		failedCount, firstFailure = failedCount+response.FailedCount, cmp.Or(firstFailure, response.FirstFailure)
		if len(remaining) == 0 && failedCount > 0 {
			return progress{}, rpc.Errorf(rpc.Conflict, "replicas that failed to compact: %d, such as that of volume %d at %s; its server's log has the cause",
				failedCount, firstFailure.Volume, firstFailure.Server)
		}
		return progress{
			remainingCount: int(response.RemainingCount) + len(unsent), description: humanize.IBytes(response.GarbageBytes) + " of garbage", isIdle: response.IsIdle,
			stallFormat: `%d stripes keep deleted files, and none was encoded again for %s, because too few servers run or have space, or other encodings come first; see "smalti status"`,
		}, nil
	})
}

func sumGarbageBytes(replicas []*protocol.Compaction) (byteCount uint64) {
	for _, replica := range replicas {
		byteCount += replica.GarbageBytes
	}
	return byteCount
}

func (s *adminSession) printCompactionPlan(due []*protocol.Compaction) error {
	plan := &protocol.CompactResponse{RemainingCount: uint32(len(due)), GarbageBytes: sumGarbageBytes(due), Compactions: due[:min(len(due), maxPrintedReplicaCount)]}
	return s.printResult(plan, func() error {
		t := newTable()
		if len(plan.Compactions) > 0 {
			t.addRow("VOLUME", "SERVER", "SIZE", "GARBAGE")
		}
		for _, job := range plan.Compactions {
			t.addRow(job.Volume, job.Server, humanize.IBytes(job.SizeBytes), humanize.IBytes(job.GarbageBytes))
		}
		t.addRow(fmt.Sprintf("Replicas to compact: %d (%s of garbage).", plan.RemainingCount, humanize.IBytes(plan.GarbageBytes)))
		return t.Flush()
	})
}

func printObstacles(obstacles []string) {
	obstacles = slices.Compact(slices.Sorted(slices.Values(obstacles)))
	for _, obstacle := range obstacles[:min(len(obstacles), maxPrintedReplicaCount)] {
		fmt.Fprintln(os.Stderr, obstacle)
	}
}

func (c *compactCommand) reportCompaction(s *adminSession, summary inspectionSummary, indexObstacle string) error {
	if indexObstacle != "" && c.MinGarbage > 0 { // The command is asked for space, and not for an erasure.
		fmt.Fprintln(os.Stderr, indexObstacle)
	} else if indexObstacle != "" {
		summary.obstacles = append(summary.obstacles, indexObstacle)
	}
	for _, replica := range summary.due {
		summary.obstacles = append(summary.obstacles, fmt.Sprintf(`volume %d at %s: no compaction was granted; see "smalti status"`, replica.Volume, replica.Server))
	}
	switch {
	case len(summary.obstacles) > 0:
		printObstacles(summary.obstacles)
		return rpc.Errorf(rpc.Conflict, "bytes of deleted files may remain, for the reasons above; remove the causes, and run the command again")
	case len(summary.skipped) > 0:
		fmt.Fprintf(os.Stderr, "Replicas skipped for --min-garbage: %d. They keep %s of garbage, which may include deleted files.\n",
			len(summary.skipped), humanize.IBytes(sumGarbageBytes(summary.skipped)))
		return nil
	case indexObstacle != "":
		return nil
	}
	return s.printCompletion()
}
