package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

type acceptLossCommand struct {
	Volumes []string `arg:"" optional:"" name:"volume" help:"Volume ids. Without any, the command prints the plan for every volume that waits."`
	Imports bool     `env:"-" help:"Resume the import from SeaweedFS after a rebuild of the metadata or finish-import --undo."`
	Yes     bool     `env:"-" help:"Accept the loss, which cannot be undone. Without it, the command prints its plan and changes nothing."`
}

func (*acceptLossCommand) Help() string {
	return `A volume answers 503 where only absent disks could tell whether a file is saved or deleted. If those disks are lost, declare that with "smalti admin recover --declare-loss", repeat your application's recent deletes, and run this command. Afterwards, a file that only lost disks had gets 404, and a file whose delete only they had is served again. A volume that has no disk left is dropped.

Examples:

    smalti admin accept-loss
    smalti admin accept-loss 7 12 --yes
    smalti admin accept-loss --imports --yes`
}

func (c *acceptLossCommand) Run(ctx context.Context, s *adminSession) error {
	ids, err := parseVolumeIDs(c.Volumes)
	if err != nil {
		return MarkUsageError(err)
	}
	if !c.Imports {
		return c.waiveVolumes(ctx, s, ids)
	} else if len(ids) > 0 {
		return MarkUsageError(errors.New("accept the loss of the volumes first, and use --imports by itself: a dropped import volume loses the deletes that you have repeated"))
	}
	return s.resumeImport(ctx, c.Yes)
}

func (c *acceptLossCommand) waiveVolumes(ctx context.Context, s *adminSession, ids []uint32) (err error) {
	if len(ids) == 0 && c.Yes {
		return MarkUsageError(errors.New("--yes needs --imports or the ids of the volumes; without --yes, the command lists those that wait"))
	}
	var plan *protocol.WaiverPlan
	if len(ids) == 0 {
		plan, err = s.planAllWaivers(ctx)
	} else {
		plan, err = s.callAcceptLoss(ctx, ids, false)
	}
	if err != nil {
		return err
	}
	if err := s.printResult(plan, func() error { return printWaiverPlan(plan) }); err != nil || len(ids) == 0 {
		return err
	}
	if err := plan.CheckAccepted(); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	if !c.Yes {
		fmt.Fprintln(os.Stderr, "Nothing was changed. Repeat your application's recent deletes, and then add --yes.")
		return nil
	}
	if _, err := s.callAcceptLoss(ctx, ids, true); err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, "The loss is accepted.")
	return nil
}

// parseVolumeIDs returns the distinct ids in arguments, ascending. Commas and white space separate ids.
func parseVolumeIDs(arguments []string) (ids []uint32, err error) {
	for field := range strings.FieldsFuncSeq(strings.Join(arguments, " "), func(r rune) bool { return r == ',' || r == '\ufeff' || unicode.IsSpace(r) }) {
		id, err := strconv.ParseUint(field, 10, 32)
		if err != nil || id == 0 {
			return nil, fmt.Errorf("%.64q is not a volume id", field)
		}
		ids = append(ids, uint32(id))
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

func (s *adminSession) callAcceptLoss(ctx context.Context, ids []uint32, isConfirmed bool) (*protocol.WaiverPlan, error) {
	plan := new(protocol.WaiverPlan)
	for chunk := range slices.Chunk(ids, protocol.MaxWaiverVolumeCount) {
		page, err := callProcedure(ctx, s.session, protocol.AcceptLoss, &protocol.AcceptLossRequest{Volumes: chunk, IsConfirmed: isConfirmed})
		if err != nil {
			return nil, err
		}
		plan.Volumes = append(plan.Volumes, page.Volumes...)
	}
	return plan, nil
}

func (s *adminSession) planAllWaivers(ctx context.Context) (*protocol.WaiverPlan, error) {
	plan, request := new(protocol.WaiverPlan), new(protocol.AcceptLossRequest)
	for {
		page, err := callProcedure(ctx, s.session, protocol.AcceptLoss, request)
		if err != nil {
			return nil, err
		}
		if plan.Volumes = append(plan.Volumes, page.Volumes...); len(page.Volumes) < protocol.MaxWaiverVolumeCount {
			return plan, nil
		}
		request.AfterVolume = plan.Volumes[len(plan.Volumes)-1].Volume
	}
}

func printWaiverPlan(plan *protocol.WaiverPlan) error {
	if len(plan.Volumes) == 0 {
		_, err := fmt.Println("No volume waits.")
		return err
	}
	t := newTable("VOLUME", "STATE", "FILES", "LOST REPLICAS", "PLAN")
	for _, waiver := range plan.Volumes {
		t.addRow(waiver.Volume, waiver.State, waiver.LiveFileCount, len(waiver.LostReplicas), describeWaiver(waiver))
	}
	return t.Flush()
}

func describeWaiver(waiver *protocol.VolumeWaiver) (text string) {
	switch waiver.Action {
	case protocol.VolumeWaiver_NONE:
		text = "no change"
	case protocol.VolumeWaiver_REFUSE:
		text = "refused: " + waiver.Refusal
	case protocol.VolumeWaiver_WAIVE:
		if text = "give up the uploads and deletes that only lost disks had"; waiver.DisputedFileCount > 0 {
			text += fmt.Sprintf("; serve the disputed files: %d", waiver.DisputedFileCount)
		}
		if waiver.RetiresStripe {
			text += "; give up the lost shards, and copy the files that remain readable to full replicas"
		}
		if waiver.IsImported {
			text += "; it is an import volume, so the import is suspended if the map of a cutover is lost"
		}
	case protocol.VolumeWaiver_DROP:
		if text = "drop the volume, so that all its files get 404"; waiver.IsImported {
			text += "; it is an import volume, so the import is suspended if recorded deletes go with it"
			if waiver.IsUnconfirmed {
				text += "; no pass can copy its files again after the cutover, since the metadata may lack their deletes, so keep them at SeaweedFS"
			} else {
				text += `; if SeaweedFS still has its files, run "smalti import" first, which cannot copy them afterwards`
			}
		}
	}
	return text
}
