package protocol

import "github.com/mosaic-lens/smalti/internal/net/rpc"

// The procedures between volume servers.
var (
	Replicate = rpc.Declare[ReplicateRequest, ReplicateResponse](80, "Replicate", rpc.RoleNode)
	Notify    = rpc.Declare[NotifyRequest, Empty](81, "Notify", rpc.RoleNode)
	ReadCopy  = rpc.Declare[ReadCopyRequest, ReadCopyResponse](82, "ReadCopy", rpc.RoleNode)
	// ReadUpload returns the content.
	ReadUpload = rpc.Declare[ReadUploadRequest, rpc.Bytes](130, "ReadUpload", rpc.RoleNode)
)

// ReplicateStream is Replicate for content above MaxInlineSize.
const ReplicateStream rpc.Stream = "replicate/1"
