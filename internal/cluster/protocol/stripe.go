package protocol

import (
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// The procedures of a metadata node for encoded volumes.
var (
	ListShardGroups = rpc.Declare[ListShardGroupsRequest, ListShardGroupsResponse](540, "ListShardGroups", rpc.RoleNode)
	ActivateStripe  = rpc.Declare[ActivateStripeRequest, Empty](541, "ActivateStripe", rpc.RoleNode)
	AbortStripe     = rpc.Declare[AbortStripeRequest, Empty](542, "AbortStripe", rpc.RoleNode)
)

const (
	// StripeIDSize is the length of Stripe.Id.
	StripeIDSize = 16
	// DescriptorDigestSize is the length of Stripe.DescriptorDigest.
	DescriptorDigestSize = 16
	// MaxReportedShardCount is the greatest length of IncompleteMember.Volumes.
	MaxReportedShardCount = 16
)

// HasRemovedStripe reports whether v says explicitly that its stripe with the given number was aborted, replaced or retired.
// It is false of a number that v has not issued, as when a restore has lost the stripe. v must not be a dropped volume.
func (v *Volume) HasRemovedStripe(number uint32) bool {
	return number != 0 && number < v.GetNextStripe() && number != v.GetStripe().GetNumber() && number != v.GetPendingStripe().GetNumber()
}

// SetSeenHistory implements WitnessRequest.
func (x *ListShardGroupsRequest) SetSeenHistory(positions []*history.Position) {
	x.SeenHistory = positions
}

// SetSeenHistory implements WitnessRequest.
func (x *ActivateStripeRequest) SetSeenHistory(positions []*history.Position) {
	x.SeenHistory = positions
}

// SetSeenHistory implements WitnessRequest.
func (x *AbortStripeRequest) SetSeenHistory(positions []*history.Position) { x.SeenHistory = positions }
