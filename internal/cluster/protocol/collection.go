package protocol

import (
	"strconv"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// The reserved collections. They are private, and exist in every cluster from version 4 on.
const (
	// ObjectCollection has S3 objects and their parts.
	ObjectCollection = ".objects"
	// UploadCollection has the content of unfinished resumable uploads.
	UploadCollection = ".uploads"
	// IndexCollection has the archives of the name index.
	IndexCollection = ".index"
)

const (
	// ReservedCollectionHeader is FileID.ReservedCollection in an HTTP read.
	ReservedCollectionHeader = "Smalti-Reserved-Collection"
	// ScanHeader, with the value "true", is GetRequest.IsScan in an HTTP read.
	ScanHeader = "Smalti-Scan"
	// CollectionCacheHeader is FileInfo.CacheControl in the reply to an HTTP read.
	CollectionCacheHeader = "Smalti-Collection-Cache"
)

// QuotaMarker ends the message of an assign that fails because of a quota.
const QuotaMarker = "the quota is exhausted"

// The procedures of a metadata node for collections, numbered 430 to 439.
var (
	ConfigureCollection = rpc.Declare[ConfigureCollectionRequest, Collection](430, "ConfigureCollection", rpc.RoleAdmin)
	GetCollection       = rpc.Declare[CollectionName, Collection](431, "GetCollection", rpc.RoleAdmin)
	ListCollections     = rpc.Declare[Empty, ListCollectionsResponse](432, "ListCollections", rpc.RoleAdmin)
	IssueReadToken      = rpc.Declare[IssueReadTokenRequest, IssueReadTokenResponse](433, "IssueReadToken", rpc.RoleLimitedClient)
	ReadClock           = rpc.Declare[Empty, ClockReading](434, "ReadClock", rpc.RoleNode)
	ExpireFile          = rpc.Declare[ExpireFileRequest, Empty](435, "ExpireFile", rpc.RoleNode)
	ReadClockBounds     = rpc.Declare[Empty, ClockBounds](436, "ReadClockBounds", rpc.RoleNode)
	ListNamedTokens     = rpc.Declare[ListNamedTokensRequest, ListNamedTokensResponse](438, "ListNamedTokens", rpc.RoleAdmin)
	ChangeNamedTokens   = rpc.Declare[NamedTokenChange, Empty](439, "ChangeNamedTokens", rpc.RoleAdmin)
)

// PersistExpiry is served by volume servers.
var PersistExpiry = rpc.Declare[PersistExpiryRequest, Empty](437, "PersistExpiry", rpc.RoleNode)

// RequiresLog reports whether the files of the volume are private or expire. Only a
// majority of the metadata nodes can tell whether such a file may still be read.
func (x *Volume) RequiresLog() bool {
	return x.GetClass().GetIsPrivate() || x.GetClass().GetTtlSeconds() > 0 || len(x.GetExpiryMarks()) > 0
}

// cacheLimitDirective extends a Cache-Control header between nodes. A cache ignores it.
const cacheLimitDirective = ", smalti-limit="

// AppendCacheLimit marks cacheControl as following from one node's setting. The node that
// replies to the user replaces it with its own setting, but at most limit.
func AppendCacheLimit(cacheControl string, limit time.Duration) string {
	return cacheControl + cacheLimitDirective + strconv.FormatInt(int64(limit/time.Second), 10)
}

// FindCacheLimit returns the limit of AppendCacheLimit.
func FindCacheLimit(cacheControl string) (limit time.Duration, found bool) {
	_, text, found := strings.Cut(cacheControl, cacheLimitDirective)
	if !found {
		return 0, false
	}
	seconds, _ := strconv.ParseInt(text, 10, 64) // A malformed limit permits no caching.
	return time.Duration(seconds) * time.Second, true
}
