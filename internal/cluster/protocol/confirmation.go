package protocol

import "github.com/mosaic-lens/smalti/internal/net/rpc"

// MaxRetainedKeyCount bounds ClearVoterRequest.RetainedKeys, which every metadata node keeps in memory.
const MaxRetainedKeyCount = 4096

var (
	// ConfirmVolume is a procedure of a metadata node. It succeeds once enough replicas have confirmed the volume.
	ConfirmVolume = rpc.Declare[ConfirmRequest, ConfirmResponse](180, "ConfirmVolume", rpc.RoleNode)
	// ConfirmReplica is a procedure of a volume server. It succeeds once ReplicaStatus.RestartCount has reached that of the request.
	ConfirmReplica = rpc.Declare[ConfirmRequest, ConfirmResponse](181, "ConfirmReplica", rpc.RoleNode)
	// ClearVoter tells a metadata node that a removed initial voter has no uncommitted copy except those listed. It needs cluster version 4.
	ClearVoter = rpc.Declare[ClearVoterRequest, Empty](183, "ClearVoter", rpc.RoleNode)
)
