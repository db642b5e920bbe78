package protocol

import "github.com/mosaic-lens/smalti/internal/rpc"

// PersistTombstones is a procedure of a volume server. It succeeds once the metadata nodes have told that server of
// the deletes, and the catalogs of its replicas have synced them. Releases before 0.3.0 lack it.
var PersistTombstones = rpc.Declare[DeleteRequest, Empty](175, "PersistTombstones", rpc.RoleNode)
