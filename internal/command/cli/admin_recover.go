package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// maxListedVolumeCount bounds the volume ids in the text of a recovery plan.
const maxListedVolumeCount = 20

type recoverCommand struct {
	Yes         bool `env:"-" help:"Replace the metadata. Without it, the command prints what it found and changes nothing."`
	AcceptLoss  bool `env:"-" help:"Go on although saved files or deletes may be only on absent disks."`
	DeclareLoss bool `env:"-" help:"Rebuild nothing. Declare that no absent disk will return, so that the ids which earlier rebuilds could not see get 404 instead of 503."`
}

func (*recoverCommand) Help() string {
	return `Use it when no majority of the metadata nodes has an intact disk, or when they have halted. Start every metadata node, the lost ones on empty directories, and every volume server that you can.

Examples:

    smalti admin recover
    smalti admin recover --yes`
}

func (c *recoverCommand) Run(ctx context.Context, s *adminSession) error {
	if c.DeclareLoss {
		_, err := callProcedure(ctx, s.session, protocol.DeclareLoss, &protocol.Empty{})
		return err
	}
	// The calls have no timeout, since their time grows with the cluster.
	coordinator := s.pool.Client(s.addresses[s.current])
	fmt.Fprintln(os.Stderr, "Reading the volumes of all servers...")
	plan, err := protocol.PlanRecovery.Call(ctx, coordinator, new(protocol.PlanRecoveryRequest))
	if err != nil {
		return err
	}
	if err := s.printResult(plan, func() error { return printRecoveryPlan(plan) }); err != nil {
		return err
	}
	if !c.Yes {
		fmt.Fprintln(os.Stderr, "Nothing was changed. Add --yes to rebuild the metadata from this.")
		return nil
	}
	mayUndoForwardedDeletes := plan.MayLackParts && version.Cluster(plan.ClusterVersion) < version.Cluster3
	if (len(plan.IncompleteVolumes) > 0 || mayUndoForwardedDeletes) && !c.AcceptLoss {
		return errors.New("saved files or deletes may be only on absent disks; start their servers, or add --accept-loss if they are permanently lost")
	}
	if plan.DisputedFileCount > 0 && version.Cluster(plan.ClusterVersion) < version.Cluster3 && !c.AcceptLoss {
		return errors.New("saved files would be deleted; stop the volume servers and empty the metadata nodes of the history that deleted them, or add --accept-loss")
	}
	if len(plan.DivergedImports) > 0 && !c.AcceptLoss {
		return errors.New("volumes were imported again while their switch was on absent disks, so files that only their first import has would be lost; add --accept-loss")
	}
	if _, err := protocol.ApplyRecovery.Call(ctx, coordinator, &protocol.ApplyRecoveryRequest{Plan: plan.Id}); err != nil {
		return err
	}
	if err := s.waitForMetadata(ctx); err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, `The metadata is rebuilt. Compaction is paused: check your files, then run "smalti admin resume compaction".`)
	return nil
}

func printRecoveryPlan(plan *protocol.RecoveryPlan) error {
	text := fmt.Sprintf("Found\n  Metadata nodes with a log  %d\n", len(plan.SurvivingNodes))
	if plan.RecoveringNodeCount > 0 {
		text += fmt.Sprintf("  Emptied or restored nodes  %d, whose logs are used too if they have any\n", plan.RecoveringNodeCount)
	}
	text += fmt.Sprintf("  Volume servers             %d, with %d disks\n"+
		"  Volumes                    %d\n  Files                      %d live, %d deleted\n",
		plan.ServerCount, plan.DiskCount, plan.VolumeCount, plan.LiveFileCount, plan.DeletedFileCount)
	unseenStatus, disputedOutcome := 503, `served; repeat the deletes that were meant for them with "smalti rm"`
	if version.Cluster(plan.ClusterVersion) < version.Cluster3 {
		unseenStatus, disputedOutcome = 404, "deleted"
	}
	var missing []string
	if plan.AbsentDiskCount > 0 {
		missing = append(missing, fmt.Sprintf("Disks that do not answer: %d, last at %s.", plan.AbsentDiskCount, strings.Join(plan.AbsentServers, ", ")))
	}
	if ids := plan.IncompleteVolumes; len(ids) > 0 {
		missing = append(missing, fmt.Sprintf("Volumes with two absent replicas: %d, such as %v. Deletes that only those have would be undone, and such files would get %d.",
			len(ids), ids[:min(len(ids), maxListedVolumeCount)], unseenStatus))
	}
	if plan.UndecidedFileCount > 0 {
		missing = append(missing, fmt.Sprintf("Files whose saved content is not proven: %d. They would get 503, and keep every copy.", plan.UndecidedFileCount))
		for _, id := range plan.UndecidedIds {
			missing = append(missing, "  "+id)
		}
	}
	if plan.DisputedFileCount > 0 {
		missing = append(missing, fmt.Sprintf("Saved files whose ids a diverged history deleted: %d. They would be %s.", plan.DisputedFileCount, disputedOutcome))
		for _, id := range plan.DisputedIds {
			missing = append(missing, "  "+id)
		}
	}
	if plan.UnknownVolumeCount > 0 {
		missing = append(missing, fmt.Sprintf("Volume ids that no source knows: %d. They were dropped or skipped, or all their replicas are absent. They would get 503.",
			plan.UnknownVolumeCount))
	}
	if plan.MayLackParts && version.Cluster(plan.ClusterVersion) < version.Cluster3 {
		missing = append(missing, "Volumes of SeaweedFS that have no part here, whose deletes may be on absent disks. Those that SeaweedFS lacks would be undone.")
	} else if plan.MayLackParts {
		missing = append(missing, `Volumes of SeaweedFS that have no part here or are not switched, whose deletes may be on absent disks. They would get 503, and `+
			`no volume would be imported, until you rebuild with those disks, or run "smalti admin recover --declare-loss".`)
	}
	if ids := plan.DivergedImports; len(ids) > 0 {
		missing = append(missing, fmt.Sprintf("Volumes of SeaweedFS that were imported again while their switch was on absent disks: %d, such as %v. "+
			"The second import would stay, and lack the deletes that followed that switch until those disks' servers have repeated them.", len(ids), ids[:min(len(ids), maxListedVolumeCount)]))
	}
	if ids := plan.AmbiguousVolumes; len(ids) > 0 {
		missing = append(missing, fmt.Sprintf("Volumes that have files, and a drop that may be that of another volume with their id: %d, such as %v. "+
			"Their files would get 503, and stay on the disks.", len(ids), ids[:min(len(ids), maxListedVolumeCount)]))
	}
	if len(missing) == 0 {
		missing = []string{"Nothing."}
	}
	_, err := fmt.Printf("%sMissing\n  %s\n", text, strings.Join(missing, "\n  "))
	return err
}

// waitForMetadata returns once a metadata node answers a linearizable request.
func (s *adminSession) waitForMetadata(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, idleTimeout)
	defer cancel()
	for {
		_, err := callProcedure(ctx, s.session, protocol.ListVolumeDetails, &protocol.ListVolumeDetailsRequest{})
		if err == nil {
			return nil
		}
		if !async.Sleep(ctx, pollInterval) {
			return fmt.Errorf("the metadata nodes have not restarted on the rebuilt metadata: %w", err)
		}
	}
}
