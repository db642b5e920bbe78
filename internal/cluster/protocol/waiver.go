package protocol

import "github.com/mosaic-lens/smalti/internal/net/rpc"

// AcceptLoss is a procedure of a metadata node. It waives the promises for volumes whose disks are declared lost.
var AcceptLoss = rpc.Declare[AcceptLossRequest, WaiverPlan](182, "AcceptLoss", rpc.RoleAdmin)

// MaxWaiverVolumeCount bounds the volumes of one AcceptLoss call.
const MaxWaiverVolumeCount = 1024

// CheckAccepted returns a Conflict error for the first volume that the plan refuses.
func (x *WaiverPlan) CheckAccepted() error {
	for _, waiver := range x.Volumes {
		if waiver.Action == VolumeWaiver_REFUSE {
			return rpc.Errorf(rpc.Conflict, "volume %d: %s", waiver.Volume, waiver.Refusal)
		}
	}
	return nil
}
