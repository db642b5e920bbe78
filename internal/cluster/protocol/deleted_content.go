package protocol

import "github.com/mosaic-lens/smalti/internal/net/rpc"

// FindDeletedContent makes a volume server apply the committed deletes and remove its journals. It returns where bytes of deleted files remain.
var FindDeletedContent = rpc.Declare[FindDeletedContentRequest, FindDeletedContentResponse](162, "FindDeletedContent", rpc.RoleAdmin)
