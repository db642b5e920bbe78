package protocol

import "github.com/mosaic-lens/smalti/internal/net/rpc"

var (
	// ConfirmVolume is a procedure of a metadata node. It succeeds once enough replicas have confirmed the volume.
	ConfirmVolume = rpc.Declare[ConfirmRequest, ConfirmResponse](180, "ConfirmVolume", rpc.RoleNode)
	// ConfirmReplica is a procedure of a volume server. It succeeds once ReplicaStatus.RestartCount has reached that of the request.
	ConfirmReplica = rpc.Declare[ConfirmRequest, ConfirmResponse](181, "ConfirmReplica", rpc.RoleNode)
)

// ErrCommitMayBeLost is the error for a key without a commit for which ConfirmResponse.MayBeSaved is set.
var ErrCommitMayBeLost = rpc.Errorf(rpc.Unavailable, "a replica has this file, and the metadata nodes may have lost its commit in their restart; "+
	"the replicas repeat the upload until the volume is sealed, and after that smalti admin recover includes it")
