package indexrpc

import "github.com/mosaic-lens/smalti/internal/net/rpc"

// ExportCheckpoint returns one page of a checkpoint that only the called node has. It fails with Gone if that has expired.
var ExportCheckpoint = rpc.Declare[ExportRequest, ExportResponse](305, "IndexExportCheckpoint", rpc.RoleAdmin)
