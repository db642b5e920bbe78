package protocol

import "github.com/mosaic-lens/smalti/internal/net/rpc"

// CheckBootstrap is a procedure of a metadata node. It fails with Conflict if its log shows that the given node has run. It needs no majority.
var CheckBootstrap = rpc.Declare[CheckBootstrapRequest, Empty](163, "CheckBootstrap", rpc.RoleNode)
