package metadata

import (
	"bytes"
	"fmt"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

func (x *FinishStripe) wrap() isCommand_Kind { return &Command_FinishStripe{x} }

// changeEncoding applies the actions that change Volume.Encoding.
func (t transition) changeEncoding(volume *Volume, change *VolumeChange) error {
	if t.version.Get() < version.Cluster4 || volume.State != Sealed {
		return newInvalidError("volume %d cannot be encoded before it is sealed and the cluster version is 4", volume.ID)
	}
	switch change.Action {
	case VolumeChange_START_COOLING:
		volume.CoolingStartUnix = change.Stripe.GetTimeUnix()
	case VolumeChange_REQUEST_ENCODING:
		volume.IsEncodingRequested = true
	case VolumeChange_BEGIN_STRIPE:
		return t.beginStripe(volume, change.Stripe)
	case VolumeChange_RETIRE_STRIPE:
		if volume.Stripe == nil {
			return newInvalidError("volume %d has no active stripe to retire", volume.ID)
		}
		retiring := *volume.Stripe
		retiring.IsRetiring = true
		volume.Encoding = Encoding{Stripe: &retiring, NextStripe: volume.NextStripe, CoolingStartUnix: change.Stripe.GetTimeUnix()}
	case VolumeChange_REMOVE_STRIPE:
		return volume.removeStripe(change.Stripe.GetId())
	}
	return nil
}

func (t transition) beginStripe(volume *Volume, request *StripeChange) error {
	switch {
	case len(request.GetId()) != protocol.StripeIDSize || volume.Stripe.hasID(request.Id):
		return newInvalidError("stripe id %x is not a new one of %d bytes", request.GetId(), protocol.StripeIDSize)
	case !volume.HasFinalFiles():
		return newInvalidError("the files of volume %d are not final", volume.ID)
	case volume.PendingStripe != nil || volume.Stripe != nil && volume.Stripe.IsRetiring || len(volume.Replicas) != replicaset.VoterCount:
		return newInvalidError("volume %d has a pending stripe, a retiring stripe or a move", volume.ID)
	case request.EncoderReplica == request.VerifierReplica || volume.FindReplica(request.EncoderReplica) == nil || volume.FindReplica(request.VerifierReplica) == nil:
		return newInvalidError("encoder %d and verifier %d are not two replicas of volume %d", request.EncoderReplica, request.VerifierReplica, volume.ID)
	}
	group, err := t.resolveGroup(request)
	if err != nil {
		return err
	}
	number := max(volume.NextStripe, 1)
	volume.NextStripe, volume.AttemptCount, volume.AttemptTimeUnix = number+1, volume.AttemptCount+1, request.TimeUnix
	volume.PendingStripe = &Stripe{
		ID: [protocol.StripeIDSize]byte(request.Id), Number: number, Group: group, ShardBytes: request.ShardBytes, Slot: t.slot,
		EncoderReplica: request.EncoderReplica, VerifierReplica: request.VerifierReplica,
	}
	return nil
}

func (v *Volume) removeStripe(id []byte) error {
	switch {
	case v.PendingStripe.hasID(id):
		v.PendingStripe = nil
	case !v.Stripe.hasID(id):
		return newInvalidError("volume %d has no stripe %x", v.ID, id)
	case !v.Stripe.IsRetiring || v.CountIndexReplicas() > 0:
		return newInvalidError("stripe %x of volume %d is not retiring, or has an index replica", id, v.ID)
	default:
		v.Stripe = nil
	}
	return nil
}

// hasID is false if s is nil.
func (s *Stripe) hasID(id []byte) bool { return s != nil && bytes.Equal(s.ID[:], id) }

// finishStripe compares the stripe's id instead of the volume's epoch, which its caller does not control.
func (t transition) finishStripe(command *FinishStripe) error {
	previous, _, err := t.lookUpVolume(command.Volume)
	if err != nil {
		return err
	}
	if !previous.PendingStripe.hasID(command.Id) {
		if command.IsAborted || previous.Stripe.hasID(command.Id) && bytes.Equal(previous.Stripe.DescriptorDigest[:], command.DescriptorDigest) {
			return nil
		}
		return fmt.Errorf("%w: stripe %x of volume %d is not pending", ErrConflict, command.Id, previous.ID)
	}
	volume := previous.cloneNextEpoch()
	volume.PendingStripe = nil
	if !command.IsAborted {
		if len(command.DescriptorDigest) != protocol.DescriptorDigestSize {
			return newInvalidError("descriptor digest has %d bytes, expected %d", len(command.DescriptorDigest), protocol.DescriptorDigestSize)
		}
		if err := t.checkPendingStripe(previous); err != nil {
			return err
		}
		pending := previous.PendingStripe
		volume.IsEncodingRequested, volume.AttemptCount, volume.AttemptTimeUnix = false, 0, 0
		volume.Stripe = &Stripe{
			ID: pending.ID, Number: pending.Number, Group: pending.Group, ShardBytes: command.ShardBytes, Slot: t.slot, TimeUnix: command.TimeUnix,
			DescriptorDigest: [protocol.DescriptorDigestSize]byte(command.DescriptorDigest),
		}
	}
	t.publishVolume(previous, volume)
	return nil
}
