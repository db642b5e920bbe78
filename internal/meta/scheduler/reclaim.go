package scheduler

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// The volume servers know the age of their garbage, and their heartbeats ask for the rewrites that Config.ReclaimDeadline needs.

// listReclaimRequests returns those of the disks' last reports that name the volume.
func (v *volumePlanner) listReclaimRequests() []*protocol.ReclaimRequest {
	if v.reclaimRequests == nil {
		v.reclaimRequests = make(map[uint32][]*protocol.ReclaimRequest)
		for _, server := range v.state.Servers() {
			for _, status := range v.state.LastHeartbeat(server.ID).GetDisks() {
				for _, request := range status.Reclaim.GetRequests() {
					v.reclaimRequests[request.Volume] = append(v.reclaimRequests[request.Volume], request)
				}
			}
		}
	}
	return v.reclaimRequests[v.ID]
}

func (v *volumePlanner) isReplicaReclaimDue(replicaID uint32, report metadata.ReplicaReport) bool {
	return slices.ContainsFunc(v.listReclaimRequests(), func(request *protocol.ReclaimRequest) bool {
		return request.Replica == replicaID && report.FinishedCompactionGrant <= request.FinishedGrant && report.GarbageBytes > 0
	})
}

// isStripeReclaimDue requires an active stripe.
func (v *volumePlanner) isStripeReclaimDue() bool {
	return slices.ContainsFunc(v.listReclaimRequests(), func(request *protocol.ReclaimRequest) bool {
		return request.Replica == 0 && request.StripeNumber == v.Stripe.Number
	})
}
