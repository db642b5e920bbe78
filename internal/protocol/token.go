package protocol

import "github.com/mosaic-lens/smalti/internal/rpc"

// The procedures of a metadata node for gateways, numbered 140 to 149.
var (
	VerifyToken      = rpc.Declare[VerifyTokenRequest, VerifyTokenResponse](140, "VerifyToken", rpc.RoleAnonymous)
	IssueUploadToken = rpc.Declare[UploadTarget, IssueUploadTokenResponse](141, "IssueUploadToken", rpc.RoleClient)
)
