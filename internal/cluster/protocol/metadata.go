package protocol

import (
	"math"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// The procedures of a metadata node, numbered 1 to 39.
var (
	Assign  = rpc.Declare[AssignRequest, AssignResponse](1, "Assign", rpc.RoleAssigner)
	Lookup  = rpc.Declare[LookupRequest, LookupResponse](2, "Lookup", rpc.RoleAnonymous)
	Members = rpc.Declare[Empty, MembersResponse](3, "Members", rpc.RoleAnonymous)

	Register      = rpc.Declare[RegisterRequest, RegisterResponse](10, "Register", rpc.RoleNode)
	Heartbeat     = rpc.Declare[HeartbeatRequest, HeartbeatResponse](11, "Heartbeat", rpc.RoleNode)
	Sync          = rpc.Declare[SyncRequest, SyncResponse](12, "Sync", rpc.RoleNode)
	ListVolumes   = rpc.Declare[ListVolumesRequest, ListVolumesResponse](13, "ListVolumes", rpc.RoleNode)
	Commit        = rpc.Declare[CommitRequest, CommitResponse](14, "Commit", rpc.RoleNode)
	Delete        = rpc.Declare[DeleteRequest, DeleteResponse](15, "Delete", rpc.RoleNode)
	ReportHeld    = rpc.Declare[ReportHeldRequest, Empty](16, "ReportHeld", rpc.RoleNode)
	LookupFiles   = rpc.Declare[LookupFilesRequest, LookupFilesResponse](17, "LookupFiles", rpc.RoleNode)
	GetFileStates = rpc.Declare[GetFileStatesRequest, GetFileStatesResponse](18, "GetFileStates", rpc.RoleNode)
	// ReportDelay has no response, and any report may be lost.
	ReportDelay = rpc.Declare[ReportDelayRequest, Empty](150, "ReportDelay", rpc.RoleNode)
)

// UnknownMissingCount is the ReplicaStatus.MissingCount of a replica that has not been compared
// with the metadata since its server started. It is neither intact nor known to lack files.
const UnknownMissingCount = math.MaxUint32
