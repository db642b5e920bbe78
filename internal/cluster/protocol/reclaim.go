package protocol

import (
	"cmp"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// ConfirmWiped records an operator's statement that removed disks are wiped or destroyed.
var ConfirmWiped = rpc.Declare[ConfirmWipedRequest, Empty](630, "ConfirmWiped", rpc.RoleAdmin)

// ConfirmWipedCommand is in the status while a removed disk may have deleted files.
const ConfirmWipedCommand = "smalti admin confirm-wiped"

// GetStartTime returns the Unix milliseconds from which the disk's deadline counts, or 0. r may be nil.
func (r *ReclaimReport) GetStartTime() int64 {
	return cmp.Or(r.GetErasedBeforeUnixMilli(), r.GetTrackedSinceUnixMilli())
}
