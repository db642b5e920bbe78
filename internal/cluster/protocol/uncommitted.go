package protocol

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

var (
	// ListUncommittedFiles is ListFiles for the files that replicas of sealed volumes store without a commit.
	ListUncommittedFiles = rpc.Declare[ListFilesRequest, ListFilesResponse](170, "ListUncommittedFiles", rpc.RoleAdmin)
	// ListUncommittedCopies is a volume server's part of it.
	ListUncommittedCopies = rpc.Declare[ListFilesRequest, UncommittedCopies](171, "ListUncommittedCopies", rpc.RoleNode)
	// ListAcknowledgedKeys is a procedure of a volume server, with which another proves that such a file was never saved.
	ListAcknowledgedKeys = rpc.Declare[ListAcknowledgedKeysRequest, AcknowledgedKeys](172, "ListAcknowledgedKeys", rpc.RoleNode)
)

// UncommittedPageLength is the number of files in each page but the last.
const UncommittedPageLength = 4096

// TakeUncommittedPage sorts files, and returns the first page of the distinct ones.
func TakeUncommittedPage(files []uint64) []uint64 {
	slices.Sort(files)
	files = slices.Compact(files)
	return files[:min(len(files), UncommittedPageLength)]
}
