package protocol

import (
	"strings"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// PersistEarlyDeletes is served by volume servers. It adds the tombstones and the drops of the volumes from before cluster
// version 3 to the catalogs of the disks, and syncs those. A call that runs out of time leaves its progress to the next.
var PersistEarlyDeletes = rpc.Declare[PersistEarlyDeletesRequest, PersistEarlyDeletesResponse](240, "PersistEarlyDeletes", rpc.RoleNode)

const migrationMarker = "the cluster serves no client until its migration from cluster version 1 or 2 is complete"

// The errors of a cluster that is not migrated yet.
var (
	ErrMigrationRequired   = rpc.Errorf(rpc.Unavailable, migrationMarker+"; stop it, upgrade every node, and start smalti metadata --migrate")
	ErrMigrationUnfinished = rpc.Errorf(rpc.Unavailable, migrationMarker+"; start every volume server, and run smalti admin finalize")
)

// IsMigrationError reports whether err has the text of ErrMigrationRequired or ErrMigrationUnfinished. Only an operator ends those.
func IsMigrationError(err error) bool {
	return err != nil && strings.Contains(err.Error(), migrationMarker)
}
