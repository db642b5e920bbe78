package protocol

import "github.com/mosaic-lens/smalti/internal/net/rpc"

// The procedures of a metadata node for backups and restores, numbered 560 to 569.
var (
	DescribeCluster   = rpc.Declare[DescribeClusterRequest, ClusterDescription](560, "DescribeCluster", rpc.RoleAdmin)
	GetClusterLoad    = rpc.Declare[Empty, ClusterLoad](561, "GetClusterLoad", rpc.RoleAdmin)
	ListVolumeDigests = rpc.Declare[ListVolumeDigestsRequest, ListVolumeDigestsResponse](562, "ListVolumeDigests", rpc.RoleAdmin)
	ExportVolume      = rpc.Declare[ExportVolumeRequest, VolumeExport](563, "ExportVolume", rpc.RoleAdmin)
	RecordBackup      = rpc.Declare[BackupRecord, Empty](564, "RecordBackup", rpc.RoleAdmin)
	ChangeRestore     = rpc.Declare[ChangeRestoreRequest, Empty](565, "ChangeRestore", rpc.RoleAdmin)
	IssueRestoreToken = rpc.Declare[IssueRestoreTokenRequest, IssueUploadTokenResponse](566, "IssueRestoreToken", rpc.RoleAdmin)
)

// RestoreMarker is in the text of an Unavailable error that lasts until a restore has reached the id.
const RestoreMarker = `"smalti restore" has not restored it yet`

// IsBackedUp is false of unfinished uploads, which end with the cluster, and of the index's archive, which a backup saves by name.
func IsBackedUp(collection string) bool {
	return collection != UploadCollection && collection != IndexCollection
}

// MayLackTargets reports whether a backup has completed in a target that TargetHashes may lack. The receiver may be nil.
func (x *BackupRecord) MayLackTargets() bool {
	return x.GetHasUnlistedTargets() || x.GetStartTimeUnix() != 0 && len(x.TargetHashes) == 0
}

// Contains reports whether the range has id.
func (x *VolumeIDRange) Contains(id uint32) bool { return x.GetFirst() <= id && id <= x.GetLast() }

// RestoreTokenPrefix starts the token of a restore's upload, also in a cluster without credentials. From cluster version 5 on.
const RestoreTokenPrefix = "restore-"

// IsBeingRestored reports whether a restore still uploads files to the volume. A rebuild, which also sets MayLackFiles, seals every volume.
func (x *Volume) IsBeingRestored() bool {
	return x.GetMayLackFiles() && x.GetState() == VolumeState_VOLUME_STATE_DRAINING
}
