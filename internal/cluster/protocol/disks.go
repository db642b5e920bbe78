package protocol

import "github.com/mosaic-lens/smalti/internal/net/rpc"

// GetLastDisks is a procedure of a metadata node. With it, a volume server tells an empty mount point from a new disk.
var GetLastDisks = rpc.Declare[GetLastDisksRequest, GetLastDisksResponse](120, "GetLastDisks", rpc.RoleNode)

// DiskOpeningReason is the DiskStatus.Reason of a disk that is out of service only because its start-up has not finished.
const DiskOpeningReason = "the disk is still being opened"

// IsFaultShared reports whether a fault of affectedCount out of diskCount disks has a cause outside
// the disks, such as a controller or an overload. Volume servers and metadata nodes use the same rule.
func IsFaultShared(affectedCount, diskCount int) bool {
	return affectedCount >= 2 && affectedCount > diskCount/4
}
