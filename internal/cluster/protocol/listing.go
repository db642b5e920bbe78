package protocol

import "github.com/mosaic-lens/smalti/internal/net/rpc"

// ListFiles is a procedure of a metadata node. It needs the admin scope, because an id permits reading its file.
var ListFiles = rpc.Declare[ListFilesRequest, ListFilesResponse](161, "ListFiles", rpc.RoleAdmin)

var (
	// FindCopies is a procedure of a metadata node. It fails with Conflict unless every replica of the file
	// whose disk is not declared lost has answered FindOwnCopy.
	FindCopies = rpc.Declare[FindCopiesRequest, FindCopiesResponse](670, "FindCopies", rpc.RoleAdmin)
	// FindOwnCopy is a procedure of a volume server.
	FindOwnCopy = rpc.Declare[FindCopiesRequest, FindCopiesResponse](671, "FindOwnCopy", rpc.RoleNode)
)
