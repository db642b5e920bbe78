package cli

import (
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

type encodeCommand struct {
	Volumes []uint32 `arg:"" optional:"" name:"volume" help:"Ids of sealed volumes. Default: all sealed volumes."`
	jobFlags
}

// Help returns the details for --help.
func (*encodeCommand) Help() string {
	return `It returns once each volume has its shards and at most one full replica, which stays for --encode-after, but at most 24 hours.

Examples:

    smalti admin encode --dry-run
    smalti admin seal 7 --immediate && smalti admin encode 7`
}

func (c *encodeCommand) Run(ctx context.Context, s *adminSession) error {
	volumes, err := c.listVolumes(ctx, s)
	if err != nil {
		return err
	}
	plan, err := s.encodeVolumes(ctx, volumes, true)
	if err != nil {
		return err
	}
	if len(c.Volumes) > 0 && len(plan.Skipped) > 0 {
		return rpc.Errorf(rpc.Conflict, "nothing was changed, since volume %d cannot be encoded: %s", plan.Skipped[0].Volume, plan.Skipped[0].Reason)
	}
	if !c.DryRun {
		if _, err := s.encodeVolumes(ctx, plan.RemainingVolumes, false); err != nil {
			return err
		}
	}
	for _, skipped := range plan.Skipped {
		fmt.Fprintf(os.Stderr, "Skipped volume %d: %s.\n", skipped.Volume, skipped.Reason)
	}
	err = s.printResult(plan, func() error {
		_, err := fmt.Printf("Volumes to encode with %s: %d (%s).\n", plan.Code, len(plan.RemainingVolumes), humanize.IBytes(plan.RemainingBytes))
		return err
	})
	if err != nil || !c.isWaiting() {
		return err
	}
	remaining := plan.RemainingVolumes
	if err := waitForCompletion(ctx, func() (progress, error) {
		response, err := s.encodeVolumes(ctx, remaining, false)
		if err != nil {
			return progress{}, err
		}
		remaining = response.RemainingVolumes
		return progress{
			remainingCount: len(remaining), description: humanize.IBytes(response.RemainingBytes) + " to encode", isIdle: !response.IsActive,
			stallFormat: "%d volumes have not been encoded for %s, because a server is absent, repair is paused, or too few disks have space; the request stays in effect",
		}, nil
	}); err != nil {
		return err
	}
	return s.printCompletion()
}

func (c *encodeCommand) listVolumes(ctx context.Context, s *adminSession) (ids []uint32, err error) {
	if len(c.Volumes) > 0 {
		return slices.Compact(slices.Sorted(slices.Values(c.Volumes))), nil
	}
	volumes, err := s.listVolumes(ctx, new(protocol.ListVolumeDetailsRequest))
	for _, volume := range volumes {
		if volume.State == protocol.VolumeState_VOLUME_STATE_SEALED && volume.LiveFileCount > 0 {
			ids = append(ids, volume.Id)
		}
	}
	return ids, err
}

// encodeVolumes returns the sum of the responses for volumes. It sends one request even if there are none, which checks the cluster.
func (s *adminSession) encodeVolumes(ctx context.Context, volumes []uint32, isDryRun bool) (*protocol.EncodeVolumesResponse, error) {
	sum := new(protocol.EncodeVolumesResponse)
	for sum.Code == "" || len(volumes) > 0 {
		request := &protocol.EncodeVolumesRequest{Volumes: volumes[:min(len(volumes), protocol.MaxEncodeVolumeCount)], DryRun: isDryRun}
		response, err := callProcedure(ctx, s.session, protocol.EncodeVolumes, request)
		if err != nil {
			return nil, err
		}
		volumes, sum.Code, sum.IsActive = volumes[len(request.Volumes):], response.Code, sum.IsActive || response.IsActive
		sum.RemainingVolumes, sum.Skipped = append(sum.RemainingVolumes, response.RemainingVolumes...), append(sum.Skipped, response.Skipped...)
		sum.RemainingBytes += response.RemainingBytes
	}
	return sum, nil
}

// describeStripe returns the code of a volume with the shards that it lacks, or "-".
func describeStripe(volume *protocol.VolumeDetail) string {
	stripe := volume.Stripe
	if stripe == nil {
		if volume.IsBeingEncoded {
			return "encoding"
		}
		return "-"
	}
	code := fmt.Sprintf("RS(%d,%d)", stripe.DataCount, stripe.ParityCount)
	if stripe.IsRetiring {
		return code + "(retiring)"
	}
	return code
}

// printShards prints nothing for a volume without a stripe.
func printShards(volume *protocol.VolumeDetail) error {
	if volume.Stripe == nil {
		return nil
	}
	fmt.Println()
	t := newTable("SHARD", "SERVER", "DISK", "SIZE", "STATE")
	for _, shard := range volume.Stripe.Shards {
		state := "ready"
		if shard.IsLearner {
			state = "copying"
		} else if !shard.Available {
			state = "unavailable"
		}
		t.addRow(shard.Index, shard.Address, fmt.Sprintf("0x%016x", shard.Disk), humanize.IBytes(volume.Stripe.ShardBytes), state)
	}
	return t.Flush()
}

// printEncoding prints nothing in a cluster without an encoded volume.
func printEncoding(encoding *protocol.EncodingStatus) {
	if encoding.GetEncodedVolumeCount()+encoding.GetPendingVolumeCount() == 0 {
		return
	}
	fmt.Printf("Encoded  %d volumes in %s of shards, %d of them with a full replica; %d being encoded\n",
		encoding.EncodedVolumeCount, humanize.IBytes(encoding.ShardBytes), encoding.ConvertingVolumeCount, encoding.PendingVolumeCount)
	fmt.Printf("         volumes by the further failures that they survive: %s\n", encoding.FormatTolerances())
}

// formatMoveSubject returns the volume or the group of move.
func formatMoveSubject(move *protocol.Move) string {
	if move.Group != 0 {
		return fmt.Sprintf("group %d", move.Group)
	}
	return fmt.Sprint(move.Volume)
}
