package protocol

import "github.com/mosaic-lens/smalti/internal/net/rpc"

// The procedures of a metadata node for gateways, numbered 140 to 149.
var (
	VerifyToken      = rpc.Declare[VerifyTokenRequest, VerifyTokenResponse](140, "VerifyToken", rpc.RoleAnonymous)
	IssueUploadToken = rpc.Declare[UploadTarget, IssueUploadTokenResponse](141, "IssueUploadToken", rpc.RoleLimitedClient)
	// RenewUploadToken replaces an upload token that has expired since its request started.
	RenewUploadToken = rpc.Declare[VerifyTokenRequest, IssueUploadTokenResponse](142, "RenewUploadToken", rpc.RoleAssigner)
)

// Abandon is Remove for a caller that may not delete other files. Volume servers serve it.
var Abandon = rpc.Declare[AbandonRequest, RemoveResponse](63, "Abandon", rpc.RoleAssigner)

// StatAbandoned returns the size and the checksum of a file that the request permits to Abandon. Volume servers serve it from release 0.4.1 on.
var StatAbandoned = rpc.Declare[AbandonRequest, FileInfo](65, "StatAbandoned", rpc.RoleAssigner)

// IDsPerAbandonToken is the number of consecutive ids that one of AssignedRun.AbandonTokens covers.
const IDsPerAbandonToken = 255
