package protocol

import (
	"fmt"
	"slices"
	"strings"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// The procedures of a declaration of loss.
var (
	// PlanLoss changes nothing.
	PlanLoss = rpc.Declare[PlanLossRequest, LossPlan](230, "PlanLoss", rpc.RoleAdmin)
	// ApplyLoss fences every disk that is not in service, permanently. After an error it may be repeated.
	ApplyLoss = rpc.Declare[ApplyLossRequest, Empty](231, "ApplyLoss", rpc.RoleAdmin)
	// PersistLossEpoch is served by volume servers.
	PersistLossEpoch = rpc.Declare[PersistLossEpochRequest, Empty](232, "PersistLossEpoch", rpc.RoleNode)
)

// The values of FenceReason.
const (
	NotFenced     = FenceReason_FENCE_REASON_NONE
	MissedRebuild = FenceReason_FENCE_REASON_MISSED_REBUILD
	DeclaredLost  = FenceReason_FENCE_REASON_DECLARED_LOST
)

// Explain returns why a disk is fenced, and the remedy.
func (x FenceReason) Explain() string {
	const reuse = "stop its server, export any files that you need with smalti salvage, and empty its directory"
	if x == MissedRebuild {
		return "fenced, since it was absent from the last rebuild of the metadata. To keep its files and deletes, " +
			"rebuild again with it (smalti admin recover; see docs/loss.md). To give them up, " + reuse
	}
	return "fenced permanently, since it was absent from a declaration of loss, or is an earlier backup. To reuse it, " + reuse
}

// ListDiskIDs returns the ids of the absent disks, ascending.
func (x *LossPlan) ListDiskIDs() (ids []uint64) {
	for _, disk := range x.Disks {
		ids = append(ids, disk.Disk)
	}
	slices.Sort(ids)
	return ids
}

// CheckReturningServers fails with Conflict if a disk has MayReturn. namedAddresses is PlanLossRequest.AbsentServers.
func (x *LossPlan) CheckReturningServers(namedAddresses []string) error {
	if !slices.ContainsFunc(x.Disks, (*AbsentDisk).GetMayReturn) {
		return nil
	}
	var addresses []string
	for _, disk := range x.Disks {
		if disk.MayReturn || slices.Contains(namedAddresses, disk.Address) {
			addresses = append(addresses, disk.Address)
		}
	}
	return rpc.Errorf(rpc.Conflict, "nothing was changed, since some disks have not been seen absent for repair-grace-period, and their servers may only be restarting. "+
		"Wait for them or, if they are lost, run: smalti admin recover --declare-loss --yes --absent %s", strings.Join(slices.Compact(addresses), ","))
}

// CheckKeptVolumes fails with Conflict unless keptVolumes includes x.PossiblyDroppedVolumes.
func (x *LossPlan) CheckKeptVolumes(keptVolumes []uint32) error {
	if !slices.ContainsFunc(x.PossiblyDroppedVolumes, func(id uint32) bool { return !slices.Contains(keptVolumes, id) }) {
		return nil
	}
	var ids []string
	for _, id := range x.PossiblyDroppedVolumes {
		ids = append(ids, fmt.Sprint(id))
	}
	return rpc.Errorf(rpc.Conflict, "nothing was changed, since only the absent disks may have recorded that release 0.2.0 dropped these volumes. Start their servers. "+
		"If they are lost, repeat your application's deletes in the volumes, and serve the other files by adding: --keep-volumes %s", strings.Join(ids, ","))
}
