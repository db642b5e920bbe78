package protocol

import "github.com/mosaic-lens/smalti/internal/net/rpc"

// ListFiles is a procedure of a metadata node. It needs the admin scope, because an id permits reading its file.
var ListFiles = rpc.Declare[ListFilesRequest, ListFilesResponse](161, "ListFiles", rpc.RoleAdmin)
