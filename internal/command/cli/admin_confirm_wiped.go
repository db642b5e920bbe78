package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// wipeNotice goes to stderr, so that --json also prints it.
const wipeNotice = `The removed disks may still hold deleted files. Wipe or destroy them, and then run "` + protocol.ConfirmWipedCommand + `".`

type confirmWipedCommand struct {
	Disks []string `arg:"" optional:"" help:"The ids of the disks that are wiped or destroyed. Without one, the command only lists the removed disks."`
}

// Help returns the details for --help.
func (*confirmWipedCommand) Help() string {
	return `A disk that has left the cluster may still hold deleted files. Until you confirm that it is wiped or destroyed, the status reports no erasure, and it fails after the reclaim deadline.

The command prints the removed disks that remain.

Examples:

    smalti admin confirm-wiped
    smalti admin confirm-wiped 5f0e3a9c41d27b86`
}

func (c *confirmWipedCommand) Run(ctx context.Context, s *adminSession) error {
	request := new(protocol.ConfirmWipedRequest)
	for _, text := range c.Disks {
		id, err := strconv.ParseUint(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(text)), "0x"), 16, 64)
		if err != nil {
			return fmt.Errorf("the disk id %.64q is not a hexadecimal number of up to 16 digits", text)
		}
		request.Disks = append(request.Disks, id)
	}
	status, err := s.getClusterStatus(ctx)
	if err != nil {
		return err
	}
	removed := status.Reclaim.GetRemovedDisks()
	for _, id := range request.Disks {
		if !slices.ContainsFunc(removed, func(disk *protocol.RemovedDisk) bool { return disk.Id == id }) {
			return fmt.Errorf("disk %016x is in service, unknown or already confirmed; %q lists the removed disks", id, protocol.ConfirmWipedCommand)
		}
	}
	if len(request.Disks) > 0 {
		if _, err := callProcedure(ctx, s.session, protocol.ConfirmWiped, request); err != nil {
			return err
		}
	}
	remaining := slices.DeleteFunc(removed, func(disk *protocol.RemovedDisk) bool { return slices.Contains(request.Disks, disk.Id) })
	return s.printResult(&protocol.RemovedDisks{Disks: remaining}, func() error {
		if len(remaining) == 0 {
			_, err := fmt.Println("No removed disk waits for its wipe.")
			return err
		}
		t := newTable("DISK", "LAST SERVER")
		for _, disk := range remaining {
			t.addRow(fmt.Sprintf("%016x", disk.Id), disk.Address)
		}
		return t.Flush()
	})
}
