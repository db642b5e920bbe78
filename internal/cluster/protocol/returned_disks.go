package protocol

import "github.com/mosaic-lens/smalti/internal/net/rpc"

// Release 0.3.0 admitted disks that had missed a rebuild. A volume server fails these calls, and names the remedy,
// while one of its disks has deletes that the metadata lacks.
var (
	// CheckMissedImports concerns import volumes.
	CheckMissedImports = rpc.Declare[Empty, Empty](196, "CheckMissedImports", rpc.RoleNode)
	// CheckAnonymousDrops concerns the volumes of ReportAnonymousDrop.
	CheckAnonymousDrops = rpc.Declare[Empty, Empty](197, "CheckAnonymousDrops", rpc.RoleNode)
)
