package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// maxListedVolumeCount bounds the volume ids in the text of a recovery plan.
const maxListedVolumeCount = 20

const waiverHint = `or run "smalti admin recover --declare-loss --yes" and "smalti admin accept-loss VOLUME..."`

type recoverCommand struct {
	Yes         bool     `env:"-" help:"Replace the metadata, or declare the loss. Without it, the command prints what it found and changes nothing."`
	Inventory   string   `env:"-" placeholder:"FILE" help:"A list with the HOST:PORT of every volume server of the cluster, or - for standard input. A rebuild needs it if a server is absent or lacks a disk, or if no log survives and all servers have restarted."`
	Absent      []string `env:"-" placeholder:"HOST:PORT" help:"The volume servers that are absent or lack a disk. Without it, a rebuild accepts only one, and --declare-loss none that may be restarting."`
	Unused      []string `env:"-" placeholder:"HOST:PORT" help:"Addresses that this or an earlier inventory named, and that stand for no absent disk: mistyped ones, and those of new servers. The rebuild no longer waits for them."`
	DeclareLoss bool     `env:"-" help:"Rebuild nothing. List the disks that are not in service and, with --yes, give them up permanently."`
	KeepVolumes []uint32 `env:"-" placeholder:"VOLUME" help:"With --declare-loss: serve these volumes, although release 0.2.0 may have dropped them. The refusal lists them."`
}

func (*recoverCommand) Help() string {
	return `Use it when no majority of the metadata nodes has an intact disk, or when they have halted. Start every metadata node, the lost ones on empty directories, and every volume server that you can.

Examples:

    smalti admin recover
    smalti admin recover --yes
    smalti admin recover --yes --inventory servers.txt
    smalti admin recover --yes --inventory servers.txt --absent v7:8080,v9:8080
    smalti admin recover --declare-loss --yes`
}

func parseServerAddresses(flagName string, values []string) (all []string, _ error) {
	for _, text := range values {
		addresses := extractServerAddresses(text)
		if len(addresses) == 0 {
			return nil, fmt.Errorf("%s: expected the HOST:PORT of a volume server, got %q", flagName, text)
		}
		all = append(all, addresses...)
	}
	return all, nil
}

func (c *recoverCommand) Run(ctx context.Context, s *adminSession) error {
	absent, absentErr := parseServerAddresses("--absent", c.Absent)
	unused, unusedErr := parseServerAddresses("--unused", c.Unused)
	if err := errors.Join(absentErr, unusedErr); err != nil {
		return err
	}
	request := &protocol.PlanRecoveryRequest{AbsentServers: absent, UnusedAddresses: unused}
	if c.DeclareLoss && len(unused) > 0 {
		return errors.New("--unused applies to a rebuild, and cannot be combined with --declare-loss")
	} else if c.DeclareLoss {
		return s.declareLoss(ctx, c.Yes, request.AbsentServers, c.KeepVolumes)
	}
	if c.Inventory != "" {
		var err error
		if request.Inventory, err = readInventoryFile(c.Inventory); err != nil {
			return err
		}
	}
	// The calls have no timeout, since their time grows with the cluster.
	coordinator := s.pool.Client(s.addresses[s.current])
	fmt.Fprintln(os.Stderr, "Reading the volumes of all servers...")
	plan, err := protocol.PlanRecovery.Call(ctx, coordinator, request)
	if err != nil {
		return err
	}
	if err := s.printResult(plan, func() error { return printRecoveryPlan(plan) }); err != nil {
		return err
	}
	switch {
	case c.Yes:
	case plan.Refusal != "":
		fmt.Fprintln(os.Stderr, "Nothing was changed. --yes would be refused:", plan.Refusal)
		return nil
	default:
		fmt.Fprintln(os.Stderr, "Nothing was changed. Add --yes to rebuild the metadata from this.")
		return nil
	}
	if _, err := protocol.ApplyRecovery.Call(ctx, coordinator, &protocol.ApplyRecoveryRequest{Plan: plan.Id}); err != nil {
		return err
	}
	if err := s.waitForMetadata(ctx); err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, `The metadata is rebuilt. Compaction is paused: check your files, then run "smalti admin resume compaction".`)
	fmt.Fprintln(os.Stderr, `Ids without a volume get 503. Once no other disk will return, run "smalti admin recover --declare-loss".`)
	return nil
}

func printRecoveryPlan(plan *protocol.RecoveryPlan) error {
	text := fmt.Sprintf("Found\n  Metadata nodes with a log  %d\n", len(plan.SurvivingNodes))
	if nodes := plan.RestoredNodes; len(nodes) > 0 {
		text += fmt.Sprintf("  Restored or damaged nodes  %d, whose logs are used too: %s\n", len(nodes), strings.Join(nodes, ", "))
	}
	if nodes := plan.EmptiedNodes; len(nodes) > 0 {
		text += fmt.Sprintf("  Emptied nodes              %d: %s\n", len(nodes), strings.Join(nodes, ", "))
	}
	text += fmt.Sprintf("  Volume servers             %d, with %d disks\n"+
		"  Volumes                    %d\n  Files                      %d live, %d deleted\n",
		plan.ServerCount, plan.DiskCount, plan.VolumeCount, plan.LiveFileCount, plan.DeletedFileCount)
	if plan.EncodedVolumeCount > 0 {
		text += fmt.Sprintf("  Encoded volumes            %d\n", plan.EncodedVolumeCount)
	}
	var missing []string
	if servers := plan.AbsentServers; len(servers) > 0 {
		missing = append(missing, fmt.Sprintf("Volume servers that are absent or lack a disk: %d, last at %s.", len(servers), strings.Join(servers, ", ")))
	}
	if servers := plan.InventoryOnlyServers; len(servers) > 0 {
		missing = append(missing, fmt.Sprintf("Only inventories have named %s, and no disk from before that has answered there. "+
			"If an address is mistyped, or has had only a new server, name it with --unused.", strings.Join(servers, ", ")))
	}
	if sources := plan.ExcludedSources; len(sources) > 0 {
		missing = append(missing, fmt.Sprintf("Sources that are not used, since their loss was declared: %s.", strings.Join(sources, ", ")))
	}
	if plan.UnprovenVolumeCount > 0 {
		missing = append(missing, fmt.Sprintf("Volumes whose deletes may be only on absent servers: %d. They would get 503 until you rebuild with all servers but one, %s.",
			plan.UnprovenVolumeCount, waiverHint))
	}
	if ids := plan.IncompleteVolumes; len(ids) > 0 {
		missing = append(missing, fmt.Sprintf("Volumes with fewer than two replicas: %d, such as %v. They would get 503 until you rebuild with a second replica, %s.",
			len(ids), ids[:min(len(ids), maxListedVolumeCount)], waiverHint))
	}
	if ids := plan.UndecodableVolumes; len(ids) > 0 {
		missing = append(missing, fmt.Sprintf("Encoded volumes with too few shards to decode: %d, such as %v. The files of the absent shards would get 503 until you rebuild with more shards.",
			len(ids), ids[:min(len(ids), maxListedVolumeCount)]))
	}
	if plan.PartialVolumeCount > 0 {
		missing = append(missing, fmt.Sprintf("Volumes of which a current or former disk is absent: %d. Their ids without a file would get 503 instead of 404 until you rebuild with that disk, %s.",
			plan.PartialVolumeCount, waiverHint))
	}
	if plan.UndecidedFileCount > 0 {
		missing = append(missing, fmt.Sprintf("Files whose saved content is not proven: %d. They would get 503, and keep every copy.", plan.UndecidedFileCount))
		for _, id := range plan.UndecidedIds {
			missing = append(missing, "  "+id)
		}
	}
	if plan.DisputedFileCount > 0 {
		missing = append(missing, fmt.Sprintf("Saved files whose ids a diverged history deleted: %d. They would get 503 until you delete them again, %s.", plan.DisputedFileCount, waiverHint))
		for _, id := range plan.DisputedIds {
			missing = append(missing, "  "+id)
		}
	}
	if plan.UnknownVolumeCount > 0 {
		missing = append(missing, fmt.Sprintf("Volume ids that no source knows: %d. They were dropped or skipped, or all their replicas are absent. "+
			`They would get 503 until you rebuild with such a replica, or run "smalti admin recover --declare-loss --yes".`, plan.UnknownVolumeCount))
	}
	if plan.ReplacesCredentials {
		missing = append(missing, "Only the absent servers may know of a revocation, so every read key would be replaced, and every named token revoked.")
	}
	if plan.MayLackParts {
		missing = append(missing, "The import from SeaweedFS would be suspended, so reserved volumes that are not switched would get 503. To resume it: "+importphase.Remedy+".")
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
