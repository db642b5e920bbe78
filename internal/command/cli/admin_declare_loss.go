package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// declareLoss is "smalti admin recover --declare-loss".
func (s *adminSession) declareLoss(ctx context.Context, isConfirmed bool, absentServers []string, keptVolumes []uint32) error {
	request := &protocol.PlanLossRequest{AbsentServers: absentServers}
	plan, err := callProcedure(ctx, s.session, protocol.PlanLoss, request)
	if err != nil {
		return err
	}
	if err := s.printResult(plan, func() error { return printLossPlan(plan) }); err != nil {
		return err
	}
	for _, address := range absentServers {
		// This is no error, so that the same command can be repeated.
		if !slices.ContainsFunc(plan.Disks, func(disk *protocol.AbsentDisk) bool { return disk.Address == address }) {
			fmt.Fprintf(os.Stderr, "--absent %s has no effect: that server is unknown, has all its disks, or is already declared lost.\n", quoteText(address))
		}
	}
	if !isConfirmed {
		// An exit status of 0 would tell a script that the loss is declared.
		return cmp.Or(plan.CheckReturningServers(absentServers), plan.CheckKeptVolumes(keptVolumes), errors.New("nothing was changed. Add --yes to declare this loss, which cannot be undone"))
	}
	// The call has no timeout, since the node bounds each step.
	apply := &protocol.ApplyLossRequest{Plan: request, ExpectedDisks: plan.ListDiskIDs(), KeptVolumes: keptVolumes}
	if _, err := protocol.ApplyLoss.Call(ctx, s.pool.Client(s.addresses[s.current]), apply); err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, `The loss is declared. "smalti admin accept-loss" lists the volumes that still get 503.`)
	fmt.Fprintln(os.Stderr, wipeNotice)
	return nil
}

func printLossPlan(plan *protocol.LossPlan) error {
	fmt.Printf("Disks in service: %d. Every other disk, and every earlier backup of a disk, is refused permanently after the declaration.\n", plan.SurvivingDiskCount)
	fmt.Printf("Absent disks that the metadata knows: %d.\n", len(plan.Disks))
	if len(plan.Disks) > 0 {
		t := newTable("DISK", "LAST SERVER", "DIRECTORY", "REPLICAS", "SHARDS", "STATE")
		for _, disk := range plan.Disks {
			state := "absent"
			if disk.MayReturn {
				state = "may be restarting"
			}
			t.addRow(fmt.Sprintf("0x%016x", disk.Disk), disk.Address, cmp.Or(disk.Path, "unknown"), disk.ReplicaCount, disk.ShardCount, state)
		}
		if err := t.Flush(); err != nil {
			return err
		}
	}
	for _, location := range plan.UnregisteredLocations {
		fmt.Printf("Also out of service, and given up: %s. \"smalti status\" has the reason.\n", quoteText(location))
	}
	printVolumes := func(description string, ids []uint32) {
		if len(ids) > 0 {
			fmt.Printf("%s: %d, such as %v.\n", description, len(ids), ids[:min(len(ids), maxListedVolumeCount)])
		}
	}
	printVolumes("Volumes that keep only one replica", plan.SingleReplicaVolumes)
	printVolumes("Volumes that keep no replica", plan.LostVolumes)
	printVolumes("Encoded volumes that keep too few shards to decode", plan.UndecodableVolumes)
	if plan.UnknownVolumeCount > 0 {
		fmt.Printf("Skipped or unknown volume ids that get 404 instead of 503: %d.\n", plan.UnknownVolumeCount)
	}
	if plan.RaisesVersion {
		fmt.Println("The declaration also finalizes the upgrade, so no node can be rolled back afterwards.")
	}
	return nil
}
