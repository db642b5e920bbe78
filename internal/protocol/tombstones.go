package protocol

import "github.com/mosaic-lens/smalti/internal/rpc"

// PersistTombstones is a procedure of a volume server. It succeeds once the metadata nodes have told that server of
// the deletes, and the catalogs of its replicas have synced them. Releases before 0.3.0 lack it.
// It fails with NotFound if the only tombstones that it lacks are of files that a full disk has never stored.
var PersistTombstones = rpc.Declare[DeleteRequest, Empty](175, "PersistTombstones", rpc.RoleNode)

// PersistAllTombstones is PersistTombstones for every file of a sealed volume, and precedes its drop.
// Only the request's volume and replica are set. Releases before 0.3.0 lack it.
var PersistAllTombstones = rpc.Declare[GetFileStatesRequest, Empty](176, "PersistAllTombstones", rpc.RoleNode)
