package controller

import (
	"context"
	"errors"
	"fmt"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// failingAttemptCount is the number of consecutive attempts from which the encoding of a volume counts as failing.
const failingAttemptCount = 4

var errNoCode = errors.New("the cluster has too few hosts for any code: it needs 7 in one rack, or 12 over three or more racks or zones; see docs/erasure-coding.md")

func (c *Controller) encodeVolumes(ctx context.Context, request *protocol.EncodeVolumesRequest) (*protocol.EncodeVolumesResponse, error) {
	if len(request.Volumes) > protocol.MaxEncodeVolumeCount {
		return nil, rpc.Errorf(rpc.TooLarge, "request has %d volumes, above the limit of %d", len(request.Volumes), protocol.MaxEncodeVolumeCount)
	}
	if err := c.catchUp(ctx); err != nil {
		return nil, err
	}
	layout := scheduler.GetLayout(c.state, c.state.Servers())
	if err := c.state.CheckFinalized(); err != nil {
		return nil, rpc.Errorf(rpc.Conflict, "encode: %w", err)
	} else if !layout.HasCode() {
		return nil, rpc.Errorf(rpc.Conflict, "%w", errNoCode)
	} else if c.state.Settings().EncodingPaused && !request.DryRun {
		return nil, rpc.Errorf(rpc.Conflict, `encoding is paused; run "smalti admin resume encoding" first`)
	}
	response := &protocol.EncodeVolumesResponse{Code: layout.Code.String()}
	var changes []*metadata.VolumeChange
	for _, id := range request.Volumes {
		status, found := c.state.GetVolumeStatus(id)
		if !found {
			_, err := c.state.LookUpVolume(id)
			response.Skipped = append(response.Skipped, &protocol.SkippedVolume{Volume: id, Reason: fmt.Sprint(err)})
			continue
		}
		if err := scheduler.CheckEncodable(c.state, status); err != nil {
			response.Skipped = append(response.Skipped, &protocol.SkippedVolume{Volume: id, Reason: err.Error()})
			continue
		}
		if status.Stripe != nil && !status.Stripe.IsRetiring && len(status.Replicas)-status.CountIndexReplicas() <= 1 {
			continue
		}
		response.RemainingVolumes, response.RemainingBytes = append(response.RemainingVolumes, id), response.RemainingBytes+status.SizeBytes()
		response.IsActive = response.IsActive || status.PendingStripe != nil
		if (status.Stripe == nil || status.Stripe.IsRetiring) && !request.DryRun {
			changes = appendEncodingRequest(changes, status.Volume)
		}
	}
	for _, err := range c.proposeChanges(ctx, &metadata.ChangeVolumes{Changes: changes}, false) {
		if err != nil && !errors.Is(err, metadata.ErrVolumeDropped) {
			return nil, classifyError(err) // After a lost race the caller tries the next node, which repeats only the remaining requests.
		}
	}
	return response, nil
}

func appendEncodingRequest(changes []*metadata.VolumeChange, volume *metadata.Volume) []*metadata.VolumeChange {
	if volume.IsEncodingRequested {
		return changes
	}
	return append(changes, &metadata.VolumeChange{Action: metadata.VolumeChange_REQUEST_ENCODING, Volume: volume.ID, Epoch: volume.Epoch})
}

// addStripeCompaction lists in response an active stripe that is due in the pass of target. Its garbage goes only with another encoding, or with its retirement.
func (c *Controller) addStripeCompaction(response *protocol.CompactResponse, status metadata.VolumeStatus, target *protocol.CompactionTarget, minRatio float64) (isDue bool) {
	stripe, garbageBytes := status.Stripe, scheduler.GetStripeGarbageBytes(status)
	if garbageBytes == 0 || stripe.Number >= target.NextStripe || float64(garbageBytes) < minRatio*float64(stripe.GetImageBytes()) ||
		scheduler.CheckEncodable(c.state, status) != nil {
		return false
	}
	response.GarbageBytes += garbageBytes
	if response.RemainingCount++; response.RemainingCount <= maxPlanLength {
		response.Compactions = append(response.Compactions, &protocol.Compaction{
			Volume: status.ID, Server: c.getAddress(stripe.Group.Members[0].Server), SizeBytes: stripe.GetImageBytes(), GarbageBytes: garbageBytes,
		})
	}
	return true
}
