package protocol

import (
	"fmt"
	"slices"
	"strings"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// EncodeVolumes is an operator's procedure on a metadata node.
var EncodeVolumes = rpc.Declare[EncodeVolumesRequest, EncodeVolumesResponse](543, "EncodeVolumes", rpc.RoleAdmin)

// MaxEncodeVolumeCount is the greatest length of EncodeVolumesRequest.Volumes.
const MaxEncodeVolumeCount = 4096

// FormatTolerances returns VolumeCountsByTolerance as "30 survive 4, 6 survive 2".
func (x *EncodingStatus) FormatTolerances() string {
	var parts []string
	for failureCount, volumeCount := range slices.Backward(x.GetVolumeCountsByTolerance()) {
		if volumeCount > 0 {
			parts = append(parts, fmt.Sprintf("%d survive %d", volumeCount, failureCount))
		}
	}
	return strings.Join(parts, ", ")
}

// IsEmpty reports whether the disk has neither a replica nor a shard.
func (x *DiskDetail) IsEmpty() bool { return x.ReplicaCount == 0 && x.ShardCount == 0 }
