package protocol

import "github.com/mosaic-lens/smalti/internal/rpc"

// The procedures between volume servers, numbered 80 to 99.
var (
	Replicate = rpc.Declare[ReplicateRequest, ReplicateResponse](80, "Replicate", rpc.RoleNode)
	Notify    = rpc.Declare[NotifyRequest, Empty](81, "Notify", rpc.RoleNode)
	ReadCopy  = rpc.Declare[ReadCopyRequest, ReadCopyResponse](82, "ReadCopy", rpc.RoleNode)
)

// ReplicateStream is Replicate for content above MaxInlineSize.
const ReplicateStream rpc.Stream = "replicate/1"
