package protocol

import (
	"strconv"
	"strings"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// The operator's procedures on a metadata node, numbered 40 to 59.
var (
	GetClusterStatus  = rpc.Declare[Empty, ClusterStatus](40, "GetClusterStatus", rpc.RoleAdmin)
	ListVolumeDetails = rpc.Declare[ListVolumeDetailsRequest, ListVolumeDetailsResponse](41, "ListVolumeDetails", rpc.RoleAdmin)
	MoveReplica       = rpc.Declare[MoveReplicaRequest, Plan](42, "MoveReplica", rpc.RoleAdmin)
	DrainServer       = rpc.Declare[DrainServerRequest, Plan](43, "DrainServer", rpc.RoleAdmin)
	RemoveServer      = rpc.Declare[RemoveServerRequest, Empty](44, "RemoveServer", rpc.RoleAdmin)
	Rebalance         = rpc.Declare[RebalanceRequest, Plan](45, "Rebalance", rpc.RoleAdmin)
	SealVolume        = rpc.Declare[SealVolumeRequest, Empty](46, "SealVolume", rpc.RoleAdmin)
	Compact           = rpc.Declare[CompactRequest, CompactResponse](47, "Compact", rpc.RoleAdmin)
	Pause             = rpc.Declare[PauseRequest, Empty](48, "Pause", rpc.RoleAdmin)
	// CheckStop fails with Conflict unless the cluster can do without the servers.
	CheckStop      = rpc.Declare[ServerSelector, SelectedServers](58, "CheckStop", rpc.RoleAdmin)
	SetMaintenance = rpc.Declare[MaintenanceRequest, SelectedServers](59, "SetMaintenance", rpc.RoleAdmin)
)

// IsServerNamed reports whether name, as an operator types it, is the id or an address of a volume server.
func IsServerNamed(name string, id uint32, location *Location) bool {
	name = strings.TrimSpace(name)
	return name == strconv.FormatUint(uint64(id), 10) || strings.EqualFold(name, location.GetAddress()) ||
		name != "" && strings.EqualFold(name, location.GetPublicAddress())
}
